package load

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/cores"
)

const (
	tick          = time.Millisecond
	ticksPerBurst = 10 // of one node's reads
	redialPause   = 50 * time.Millisecond
	timeoutPause  = 100 * time.Millisecond
	receiptPause  = 200 * time.Millisecond
)

// worker offers the load of every count-th node, from one goroutine.
type worker struct {
	g            *Generator
	index, count int
	home         []int // the nodes whose load this is
	// schedule decides what falls due, and chance all that depends on answers,
	// so that a seed offers the same work however the nodes behave.
	schedule, chance         *rand.Rand
	writeCredit, surgeCredit float64
	valuesMade               int

	poller   *poller
	now      time.Duration
	nodes    []nodeState // all of them, since roamers go anywhere
	maxConns int         // for each node
	conns    map[int]*conn
	dirty    []*conn
	buffer   []byte

	roamers    []*roamer
	nextRoamer int
	retries    []task
	open       int // jobs that are due and have not ended

	log                   Log
	saved, served, failed atomic.Int64
	fatal, err            error
}

type nodeState struct {
	// conns[0] carries only reads,
	// so a read can always avoid waiting behind a write.
	conns      []*conn
	surgers    [surgersPerNode]*conn
	readCredit float64
	// lastWriter saved lastWritten, and reads it back if it is idle at the next burst.
	lastWriter  *conn
	lastWritten uint32
	readsOpen   int // on conns

	redialAt, receiptAt time.Duration
	dropped             bool // it has failed a connection, and done nothing since
}

func newWorker(g *Generator, index, count int) (*worker, error) {
	poller, err := newPoller()
	stream := uint64(2 * (g.Home[0]*mostWorkers + index))
	w := &worker{
		g: g, index: index, count: count, poller: poller,
		schedule: rand.New(rand.NewPCG(g.Seed, stream)),
		chance:   rand.New(rand.NewPCG(g.Seed, stream+1)),
		nodes:    make([]nodeState, len(g.Nodes)),
		maxConns: connectionsPerNode(len(g.Home), g.OtherConns),
		conns:    map[int]*conn{},
		buffer:   make([]byte, 64<<10),
		log:      Log{PromptReads: make([]Waits, g.Keys.sites)},
	}
	for i := index; i < len(g.Home); i += count {
		w.home = append(w.home, g.Home[i])
	}
	return w, err
}

func (w *worker) readClock() { w.now = time.Since(w.g.zero) }

func (w *worker) run() error {
	defer w.poller.close()
	defer w.abandonAll()
	w.readClock()
	crowd := len(w.g.Home) > cores.Crowd
	if !crowd {
		w.fatal = w.poller.startTicks(tick - w.now%tick)
	}
	ready := w.ready
	var lastOffer time.Duration
	for due := tick; w.fatal == nil; {
		if crowd {
			w.readClock()
			w.poller.look(due-w.now, ready)
		} else if err := w.poller.wait(ready); err != nil {
			return err
		}
		w.flush()
		w.readClock()
		state := w.g.state.Load()
		owed := func() bool { return state == offering || due <= time.Duration(w.g.end.Load()) }
		if state == aborted || !owed() && (w.open == 0 || w.now > lastOffer+w.g.GiveUp) {
			break
		}
		// When behind, catch up in short runs: replies must be read meanwhile.
		for run := 0; due <= w.now && run < 50; due, run = due+tick, run+1 {
			w.sendRetries()
			if w.g.Timeout > 0 && due%timeoutPause == 0 {
				w.loseSilent()
			}
			if owed() {
				w.offer(due)
				w.flush()
				w.readClock()
				w.log.Late.Add(w.now - due)
				lastOffer = due
			}
		}
		w.flush()
	}
	return w.fatal
}

// abandonAll ends every job that is still open.
func (w *worker) abandonAll() {
	for _, c := range w.conns {
		c.roamer = nil
		w.abandon(c)
	}
	for i := range w.retries {
		w.finishWrite(&w.retries[i], w.retries[i].Fate)
	}
}

// offer starts the work that falls due at one tick.
func (w *worker) offer(due time.Duration) {
	rate, keys := w.g.rateAt(due), w.g.Keys
	perNode := tick.Seconds() / float64(len(w.nodes))
	for w.writeCredit += rate.Writes * perNode * float64(len(w.home)); w.writeCredit >= 1; w.writeCredit-- {
		node := w.home[w.schedule.IntN(len(w.home))]
		t := w.newTask(due, node, keys.writes)
		t.kind = keys.nextWrite(t.key)
		w.attempt(&t)
	}
	w.offerSurge(due, rate.Surge*perNode*float64(len(w.home)))
	for i := int(due / tick % ticksPerBurst); i < len(w.home); i += ticksPerBurst {
		n := &w.nodes[w.home[i]]
		var c *conn
		for n.readCredit += rate.Reads * perNode * ticksPerBurst; n.readCredit >= 1; n.readCredit-- {
			t := w.newTask(due, w.home[i], keys.reads)
			if t.roamer != nil {
				w.read(t.roamer.conn, &t)
				continue
			}
			if c == nil {
				c = w.readerFor(&t)
			}
			w.read(c, &t)
		}
	}
}

// readerFor picks the connection for a burst of reads, of which t is the first.
// Now and then that is a session which has just saved a write, and t reads it
// back. Otherwise a session would seldom read a key that it wrote.
func (w *worker) readerFor(t *task) *conn {
	n := &w.nodes[t.Node]
	c := n.lastWriter
	n.lastWriter = nil
	if c != nil && c.fd >= 0 && c.waiting() == 0 && n.readsOpen == 0 {
		t.key = n.lastWritten
		return c
	}
	if len(n.conns) == 0 {
		return w.addConn(int(t.Node))
	}
	return n.conns[0]
}

// writerFor picks an idle connection, so that no write waits behind another
// command. Only when the node may have no more does it pick the least busy.
func (w *worker) writerFor(node int) *conn {
	n := &w.nodes[node]
	if len(n.conns) == 0 && w.addConn(node) == nil {
		return nil
	}
	var best *conn
	for _, c := range n.conns[1:] {
		if c.waiting() == 0 {
			return c
		}
		if best == nil || c.waiting() < best.waiting() {
			best = c
		}
	}
	if len(n.conns) < w.maxConns {
		return w.addConn(node)
	}
	return best
}

func (w *worker) addConn(node int) *conn {
	c := w.dial(node, nil)
	if c != nil {
		w.nodes[node].conns = append(w.nodes[node].conns, c)
	}
	return c
}

// newValue is an ID that no other attempt of any worker or generator has.
func (w *worker) newValue() check.Value {
	w.valuesMade++
	return check.FirstID + check.Value((w.valuesMade*w.count+w.index)*len(w.nodes)+w.g.Home[0])
}
