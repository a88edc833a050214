package emulator

import (
	"container/heap"
	"time"

	"atoll/test/drill/cores"
	"atoll/test/drill/netmodel"
	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// A busy worker wakes no more often than this, plus the kernel's timer slack.
	shortestSleep = 50 * time.Microsecond
	// A worker that must wake within this time anyway is not woken by arrivals,
	// which spares the senders. The kernel's timestamps keep the delays exact.
	// In a crowd every sleep is that long, so a packet is about half of it late. It is never early.
	longestDeafSleep = 500 * time.Microsecond

	packetBytes  = 1500      // larger packets are rare, and grow their buffer
	maxHeldBytes = 256 << 20 // per worker
)

// packet is a packet in flight.
type packet struct {
	due      time.Duration
	order    uint64 // breaks ties, so that only jitter reorders packets
	crossing bool   // due at the far site's LAN, not yet at its node
	from, to *socket
	data     []byte
}

func (p *packet) route() netmodel.Route {
	return netmodel.Route{From: p.from.node, To: p.to.node, Link: p.to.link}
}

// worker carries the packets that are addressed to some of the nodes.
type worker struct {
	emulator *Emulator
	poller   *poller
	inbox    *inbox

	inFlight  schedule
	boarded   []*socket // those that have a train
	spare     []*packet
	heldBytes int // of all its packets, in flight or spare
	accepted  uint64

	counts   [netmodel.Fates]uint64
	lateness *hdrhistogram.Histogram // microseconds
}

func newWorker(e *Emulator) (*worker, error) {
	p, err := newPoller()
	return &worker{emulator: e, poller: p, inbox: newInbox(), lateness: newHistogram()}, err
}

func (w *worker) now() time.Duration { return time.Since(w.emulator.started) }

func (w *worker) run(turn int) {
	giveBack := cores.Borrow()
	defer giveBack()
	preferPromptWakeups()
	crowd := len(w.emulator.stations) > cores.Crowd
	if crowd {
		cores.Confine(turn)
	}
	for {
		e := w.emulator
		e.mu.RLock()
		if e.closed {
			e.mu.RUnlock()
			return
		}
		w.deliverDue()
		more := w.receive()
		deaf := min(e.network.ShortestDelay(), longestDeafSleep)
		e.mu.RUnlock()
		switch {
		case more:
		case crowd && deaf > shortestSleep && len(w.inFlight) > 0 && w.inFlight[0].due > w.now()-deaf:
			cores.Nap(deaf)
		default:
			w.sleep(deaf)
		}
	}
}

func (w *worker) sleep(deaf time.Duration) {
	if len(w.inFlight) == 0 {
		w.poller.wait(time.Hour)
		return
	}
	switch wait := w.inFlight[0].due - w.now(); {
	case wait <= 0:
	case wait <= max(deaf, shortestSleep):
		cores.Nap(max(wait, shortestSleep))
	default:
		w.poller.wait(wait)
	}
}

// receive reads a batch from each socket that has packets, and reports whether
// more are waiting.
func (w *worker) receive() bool {
	ready, more := w.poller.ready()
	for _, event := range ready {
		to := w.emulator.sockets[event.Fd]
		if to == nil {
			continue // the poller's interrupt
		}
		count := w.inbox.read(to.fd)
		more = more || count == batchSize
		wall := time.Now()
		now := wall.Sub(w.emulator.started)
		for i := range count {
			port, stamp, data, size := w.inbox.message(i)
			age := time.Duration(wall.UnixNano() - stamp)
			if age < 0 || age > time.Minute { // no stamp, or the wall clock stepped
				age = 0
			}
			for more := true; more; more = len(data) > 0 {
				size = min(size, len(data))
				if f := w.accept(now, age, port, to, data[:size]); f != netmodel.Passed {
					w.counts[f]++
				}
				data = data[size:]
			}
		}
	}
	return more
}

// accept puts in flight a packet that has waited in its socket for age.
func (w *worker) accept(now, age time.Duration, port uint16, to *socket, data []byte) netmodel.Fate {
	e := w.emulator
	sender, known := e.byPort[port]
	p := packet{from: e.stations[sender].sockets[to.link], to: to, crossing: to.link != netmodel.LAN}
	if !known || p.from == nil || !w.open(&p) {
		return netmodel.NoPath
	}
	queued, delay, f := e.network.Depart(now, p.route(), len(data))
	if f != netmodel.Passed {
		return f
	}
	held := w.hold(data)
	if held == nil {
		return netmodel.Overrun
	}
	to.lastLeft = max(to.lastLeft, now-age+queued)
	p.due, p.data = to.lastLeft+delay, held.data
	*held = p
	w.schedule(held)
	return netmodel.Passed
}

// open reports whether a packet's addresses are current and its route passes.
func (w *worker) open(p *packet) bool {
	e := w.emulator
	return p.from.generation == e.stations[p.from.node].generation &&
		p.to.generation == e.stations[p.to.node].generation && e.network.Open(p.route())
}

// hold copies data into a spare packet. It gives nil at the memory limit.
func (w *worker) hold(data []byte) *packet {
	if len(w.spare) == 0 {
		w.spare = append(w.spare, &packet{})
	}
	p := w.spare[len(w.spare)-1]
	if size := max(len(data), packetBytes); size > cap(p.data) {
		if w.heldBytes+size > maxHeldBytes {
			return nil
		}
		w.heldBytes += size - cap(p.data)
		p.data = make([]byte, size)
	}
	w.spare = w.spare[:len(w.spare)-1]
	p.data = append(p.data[:0], data...)
	return p
}

func (w *worker) schedule(p *packet) {
	w.accepted++
	p.order = w.accepted
	heap.Push(&w.inFlight, p)
}

// deliverDue stops after a while, so that a backlog cannot keep the sockets unread.
func (w *worker) deliverDue() {
	defer w.sendTrains()
	for range 4096 {
		now := w.now()
		if len(w.inFlight) == 0 || w.inFlight[0].due > now {
			return
		}
		p := heap.Pop(&w.inFlight).(*packet)
		f := netmodel.Passed
		switch {
		case !w.open(p):
			f = netmodel.NoPath
		case p.crossing:
			var queued time.Duration
			if queued, f = w.emulator.network.Arrive(now, p.route(), len(p.data)); f == netmodel.Passed {
				p.to.lastCrossed = max(p.to.lastCrossed, p.due+queued) // from when it was due, so it is late only once
				p.crossing, p.due = false, p.to.lastCrossed
				w.schedule(p)
				continue
			}
		default:
			w.board(p)
			continue
		}
		w.counts[f]++
		w.spare = append(w.spare, p)
	}
}

// board lets packets that are due together pass through the kernel as one message, as a network card would. Their order stays.
func (w *worker) board(p *packet) {
	if len(p.to.train) == 0 {
		w.boarded = append(w.boarded, p.to)
	} else if !joins(p.to.train, p) {
		w.sendTrain(p.to)
	}
	p.to.train = append(p.to.train, p)
}

func (w *worker) sendTrains() {
	for _, to := range w.boarded {
		w.sendTrain(to)
	}
	w.boarded = w.boarded[:0]
}

func (w *worker) sendTrain(to *socket) {
	now := w.now()
	sent := len(to.train) > 1 && sendTrain(to.train)
	for _, p := range to.train {
		if sent || send(p.from.fd, to.addr.Port(), p.data) {
			w.counts[netmodel.Passed]++
			_ = w.lateness.RecordValue(min(now-p.due, mostLateness).Microseconds()) // in range
		} else {
			w.counts[netmodel.Overrun]++
		}
	}
	w.spare, to.train = append(w.spare, to.train...), to.train[:0]
}

// schedule is a heap of packets, the earliest first.
type schedule []*packet

func (s schedule) Len() int      { return len(s) }
func (s schedule) Swap(i, j int) { s[i], s[j] = s[j], s[i] }
func (s schedule) Less(i, j int) bool {
	return s[i].due < s[j].due || s[i].due == s[j].due && s[i].order < s[j].order
}
func (s *schedule) Push(p any) { *s = append(*s, p.(*packet)) }
func (s *schedule) Pop() any {
	last := len(*s) - 1
	p := (*s)[last]
	*s = (*s)[:last]
	return p
}
