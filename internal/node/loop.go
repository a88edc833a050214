package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/role/member"
	"atoll/internal/storage/replica"
)

// MaxDrain bounds the packets taken in before a Step, so a flood cannot starve timers.
const MaxDrain = 1024

// lastJobsWait is what is left of a stop's 5 s, after the handover and the last HTTP answers and log lines.
const lastJobsWait = 200 * time.Millisecond

// A loop is the one goroutine that drives the core. Everything that it waits
// for goes through Go's poller and one channel, so it holds no thread while idle.
type loop struct {
	node  *member.Node
	udp   *udpSocket
	alarm *alarm
	rest  Rester
	inbox *mailbox[func(now time.Duration)]
	lanes [replica.Lanes]*mailbox[func()]
	work  sync.WaitGroup
	pacer Pacer
	rand  rand.ChaCha8

	addresses, seeds []netip.AddrPort      // at boot
	seedErr          atomic.Pointer[error] // of the last lookup
	closed           atomic.Bool
	drained          bool // the app port has closed, and answered its last command
}

func newLoop(listen string, log *slog.Logger) (l *loop, err error) {
	l = &loop{inbox: newMailbox[func(time.Duration)]()}
	reseed(&l.rand)
	if l.udp, err = listenUDP(listen, l.inbox.ring, log); err != nil {
		return nil, fmt.Errorf("open the mesh port: %w", err)
	}
	if l.alarm, err = newAlarm(l.inbox.ring); err != nil {
		l.udp.close()
		return nil, err
	}
	for i := range l.lanes {
		l.lanes[i] = newMailbox[func()]()
		l.work.Go(func() { l.runLane(l.lanes[i]) })
	}
	return l, nil
}

// run drives the core until it is stopped or fails. It calls stepped after each Step.
func (l *loop) run(stepped func(now time.Duration)) error {
	for {
		reseed(&l.rand)
		// Packets first: after a pause, peers must be heard before they are judged.
		taken := 0
		for {
			packets := l.udp.receive()
			if len(packets) == 0 {
				break
			}
			now := bootTime()
			for _, p := range packets {
				l.node.Receive(now, p.waited, p.addr, p.data)
			}
			if taken += len(packets); len(packets) < batchPackets {
				break
			} else if taken >= MaxDrain {
				l.inbox.ring()
				break
			}
		}
		l.pacer.Lock()
		events := l.inbox.take()
		now := bootTime()
		for _, event := range events {
			event(now)
		}
		next := l.node.Step(now)
		l.pacer.Unlock()
		l.udp.flush()
		if err := l.node.Err(); err != nil {
			return err
		}
		stepped(now)
		if l.node.Relieved(now) && l.drained {
			l.node.SayGoodbye(now)
			l.udp.flush()
			return nil
		}
		rest := l.rest.Step(now, taken, len(events))
		if err := l.sleep(now, l.planRest(now, next, rest)); err != nil {
			return err
		}
	}
}

// planRest sets what may wake the loop, and returns when it will look by itself.
func (l *loop) planRest(now, next, rest time.Duration) time.Duration {
	l.inbox.hush(l.rest.Dozing())
	next = l.rest.Until(now, next)
	// Out of files, the socket cannot be watched again, and so the rest goes on.
	if l.udp.watch(rest == 0) != nil || rest > 0 {
		next = min(next, now+max(rest, leastRest))
		l.pacer.NoteCrowded(now)
	}
	return next
}

// sleep waits for the bell, or until next.
func (l *loop) sleep(now, next time.Duration) error {
	if next <= now {
		l.inbox.ring()
	} else if err := l.alarm.set(now, next); err != nil {
		return err
	}
	asleep := len(l.inbox.bell) == 0
	<-l.inbox.bell
	if asleep {
		l.rest.Woke(bootTime(), l.alarm.due)
	}
	return nil
}

// post runs event on the loop, in order with the others.
func (l *loop) post(event func(now time.Duration)) { l.inbox.put(event) }

// command is post for an app's read or write, which waits for the end of a doze.
func (l *loop) command(event func(now time.Duration)) { l.inbox.putQuietly(event) }

// Run implements replica.Runner.
func (l *loop) Run(lane replica.Lane, job func(), done func(now time.Duration)) {
	if lane == replica.BulkLane {
		l.pacer.LongJobs.Add(1)
	}
	l.lanes[lane].put(func() {
		job()
		if lane == replica.BulkLane {
			l.pacer.LongJobs.Add(-1)
		}
		if done != nil {
			l.post(done)
		}
	})
	if lane == replica.LogLane {
		// Go holds the goroutine that was woken last for the waker's own thread, where
		// the sync would wait for the loop. This one takes that place.
		go func() {}()
	}
}

func (l *loop) runLane(jobs *mailbox[func()]) {
	for !l.closed.Load() {
		<-jobs.bell
		for _, job := range jobs.take() {
			if !l.closed.Load() {
				job()
			}
		}
	}
}

// close gives running jobs a moment to end. It need not wait for a long one or
// a hung disk, because the folder is built to survive a crash at any point.
func (l *loop) close() {
	l.closed.Store(true)
	l.udp.close()
	l.alarm.file.Close()
	for _, lane := range l.lanes {
		lane.ring()
	}
	idle := make(chan struct{})
	go func() { l.work.Wait(); close(idle) }()
	select {
	case <-idle:
	case <-time.After(lastJobsWait):
	}
}
