package node

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/api/wait"
	"atoll/internal/role/member"
	"atoll/internal/storage/replica"
)

// MaxDrain bounds the packets taken in before a Step, so a flood cannot starve timers.
const MaxDrain = 1024

// lastJobsWait is what is left of a stop's 5 s, after the handover and the last HTTP answers and log lines.
const lastJobsWait = 200 * time.Millisecond

// A loop is the one goroutine that drives the core. While the process has one thread, it drives the apps' connections too.
type loop struct {
	node  *member.Node
	waits *wait.Loop
	apps  *server.Poller // nil with no app port
	udp   *udpSocket
	alarm *alarm
	rest  Rester
	inbox *mailbox[event]
	lanes [replica.Lanes]*mailbox[func()]
	work  sync.WaitGroup
	pacer Pacer
	idle  idleMeter
	rand  rand.ChaCha8

	addresses, seeds []netip.AddrPort      // at boot
	seedErr          atomic.Pointer[error] // of the last lookup
	closed           atomic.Bool
	drained          bool // the app port has closed, and answered its last command

	wakeForApps         func()
	udpMuted, appsMuted bool
	asleep              bool // since the last pass
}

func newLoop(listen string, log *slog.Logger) (l *loop, err error) {
	l = &loop{inbox: newMailbox[event]()}
	reseed(&l.rand)
	if l.waits, err = wait.NewLoop(); err != nil {
		return nil, err
	}
	l.inbox.ring = l.waits.Ring
	if l.udp, err = listenUDP(listen, log); err != nil {
		l.waits.Close()
		return nil, fmt.Errorf("open the mesh port: %w", err)
	}
	if l.alarm, err = newAlarm(); err != nil {
		l.waits.Close()
		l.udp.close()
		return nil, err
	}
	for i := range l.lanes {
		l.lanes[i] = newMailbox[func()]()
		l.work.Go(func() { l.runLane(l.lanes[i]) })
	}
	if err := errors.Join(l.waits.Add(l.udp.fd), l.waits.Add(l.alarm.fd)); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// serve lets the loop drive the apps' connections.
func (l *loop) serve(apps *server.Poller) error {
	l.apps, l.wakeForApps = apps, l.inbox.ringQuietly
	return l.waits.Add(apps.File())
}

// run drives the core until it is stopped or fails. It calls stepped after each Step.
func (l *loop) run(stepped func(now time.Duration)) (err error) {
	l.waits.Run(func() (more bool) {
		more, err = l.pass(stepped)
		return more && err == nil
	})
	if l.apps != nil {
		l.apps.GiveBack()
	}
	return err
}

// pass does all that is due, and plans the next. It reports false once the node has stopped.
func (l *loop) pass(stepped func(now time.Duration)) (more bool, _ error) {
	now := bootTime()
	due := now
	if l.asleep {
		l.rest.Woke(now, l.alarm.due)
		due = min(now, l.alarm.due)
	}
	reseed(&l.rand)
	// Packets first: after a pause, peers must be heard before they are judged.
	taken := l.receive()
	// With more threads, a long pass need not hold up the reads of a keeper's own apps.
	drivesApps := l.apps != nil && runtime.GOMAXPROCS(0) == 1
	if drivesApps {
		l.apps.Borrow(now, &l.wakeForApps)
	} else if l.apps != nil {
		l.apps.GiveBack()
	}
	l.pacer.Lock()
	if taken < MaxDrain {
		l.waits.Heard()
	}
	events := l.inbox.take()
	now = bootTime()
	for _, event := range events {
		event.run(l.node, now)
	}
	next := l.node.Step(now)
	l.node.Left(bootTime())
	l.pacer.Unlock()
	l.udp.flush()
	if err := l.node.Err(); err != nil {
		return false, err
	}
	if stepped(now); drivesApps && l.apps.Finish() {
		l.waits.Ring()
	}
	if l.node.Relieved(now) && l.drained {
		l.node.SayGoodbye(now)
		l.udp.flush()
		return false, nil
	}
	took := bootTime() - due
	if l.pacer.NotePass(now, took); l.node.Store() != nil {
		l.idle.step(now, took, &l.pacer)
	}
	arrivals, awaited := l.node.Beat(now, taken)
	if l.node.Store() != nil && drivesApps { // a keeper's reads are not among the events
		arrivals += l.apps.TakeTurns()
	}
	resting := l.rest.Step(now, arrivals+len(events), awaited) > 0
	return true, l.planRest(now, next, resting, drivesApps)
}

// receive gives the waiting packets to the core, and counts them.
func (l *loop) receive() (taken int) {
	for taken < MaxDrain {
		packets := l.udp.receive()
		if len(packets) == 0 {
			return taken
		}
		now := bootTime()
		for _, p := range packets {
			l.node.Receive(now, p.waited, p.addr, p.data)
		}
		if taken += len(packets); len(packets) < batchPackets && taken < MaxDrain {
			return taken
		}
	}
	l.waits.Ring()
	return taken
}

// planRest sets what may wake the loop, and when it will look by itself.
func (l *loop) planRest(now, next time.Duration, resting, drivesApps bool) error {
	l.inbox.hush(resting)
	if l.mute(l.udp.fd, &l.udpMuted, resting); l.apps != nil {
		l.mute(l.apps.File(), &l.appsMuted, resting || !drivesApps)
	}
	if next = l.rest.Until(now, next); next <= now {
		l.waits.Ring()
	}
	if l.asleep = !l.waits.Rung(); !l.asleep {
		return nil
	}
	return l.alarm.set(now, next)
}

func (l *loop) mute(fd uintptr, muted *bool, want bool) {
	if *muted != want {
		*muted = want
		l.waits.Mute(fd, want)
	}
}

// post runs do on the loop, in order with the other events.
func (l *loop) post(do func(now time.Duration)) { l.inbox.put(event{do: do}) }

// command is post for an app's read or write, which waits for the end of a rest.
func (l *loop) command(e event) { l.inbox.putQuietly(e) }

// Run implements replica.Runner.
func (l *loop) Run(lane replica.Lane, job func(), done func(now time.Duration)) {
	if lane == replica.BulkLane {
		l.pacer.LongJobs.Add(1)
	}
	l.lanes[lane].put(func() {
		l.pacer.Began(bootTime(), lane)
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
	l.alarm.close()
	l.waits.Close()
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
