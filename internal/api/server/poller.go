package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/api/guard"
	"atoll/internal/api/wait"
)

const (
	inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	endEvents   = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	// longestRound is how long connections may keep the node's loop from its packets.
	longestRound = 2 * time.Millisecond
	// The clock is read after each so many turns. On a starved machine most of a round's time is other processes'.
	turnsPerLook = 32
)

// A Poller watches the sockets of all connections, and gives them turns in the order in which their input came.
//
// It has a goroutine of its own. But a node with one thread gains nothing from that, so its loop can borrow the
// job. A command then goes from its socket to the mesh, and its answer back, without the Go scheduler.
type Poller struct {
	set wait.Epoll
	own *wait.Loop

	borrower atomic.Pointer[func()] // wakes the loop that has the job, if one has
	reclaim  *time.Timer            // takes the job from a loop that is stuck
	renewAt  time.Duration          // the borrower's
	polledAt atomic.Int64           // a time before its last poll
	turns    int                    // the borrower's; see TakeTurns
	queued   atomic.Bool            // due may have entries
	logging  atomic.Int32           // connections that wait for the log of increments
	closed   atomic.Bool

	mu      sync.Mutex
	sockets []*socket // by their files' numbers
	due     []*socket // claimed for a turn, from next on
	next    int
	line    line
	events  [128]unix.EpollEvent
}

func newPoller() (*Poller, error) {
	own, err := wait.NewLoop()
	if err != nil {
		return nil, err
	}
	p := &Poller{own: own}
	p.reclaim = time.AfterFunc(guard.Stall, p.GiveBack)
	if p.set, err = wait.NewEpoll(); err == nil {
		err = own.Add(p.File())
	}
	if err != nil {
		p.close()
		return nil, err
	}
	go own.Run(func() bool {
		if p.borrower.Load() == nil {
			p.poll()
			p.spread()
		}
		return !p.closed.Load()
	})
	return p, nil
}

// close comes after the last connection's end.
func (p *Poller) close() {
	p.mu.Lock()
	p.closed.Store(true)
	p.mu.Unlock()
	p.own.Close()
	unix.Close(int(p.set))
}

// File has input whenever a socket has.
func (p *Poller) File() uintptr { return uintptr(p.set) }

// Borrow gives a turn to each connection that has work, on the caller's goroutine. Until GiveBack, the caller
// must call it again after input on File and after ring. If it fails to for long, the poller goes on by itself.
func (p *Poller) Borrow(now time.Duration, ring *func()) {
	if p.borrower.Load() == nil || now >= p.renewAt {
		p.renewAt = now + guard.Stall/2
		p.lend(ring)
		p.reclaim.Reset(guard.Stall)
	}
	p.poll()
	p.polledAt.Store(int64(now))
	more := p.Finish()
	// That log takes microseconds, and an increment that missed this pass could wait for a whole rest.
	for tries := 0; tries < 4 && !more && p.logging.Load() > 0; tries++ {
		runtime.Gosched()
		more = p.Finish()
	}
}

// GiveBack ends a Borrow, if there is one.
func (p *Poller) GiveBack() { p.lend(nil) }

func (p *Poller) lend(ring *func()) {
	if p.borrower.Load() == ring {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.borrower.Store(ring); !p.closed.Load() {
		p.own.Mute(p.File(), ring != nil)
		p.own.Ring()
	}
}

// Finish is Borrow for only those connections that have been woken, as by an answer.
// It reports whether some must wait for the next round.
func (p *Poller) Finish() (more bool) {
	var began time.Time
	for turns := 1; p.queued.Load(); turns++ {
		if s, _ := p.take(); s != nil {
			s.resume(true)
			p.turns++
		}
		if turns == turnsPerLook { // most rounds are shorter, and need no clock
			began = time.Now()
		} else if turns%turnsPerLook == 0 && time.Since(began) > longestRound {
			return p.queued.Load()
		}
	}
	return false
}

// TakeTurns counts the turns that the borrower has given since its last call.
func (p *Poller) TakeTurns() (turns int) {
	turns, p.turns = p.turns, 0
	return turns
}

// spread lets readers run side by side. Writers would only wait for each other; see place.
func (p *Poller) spread() {
	for s, last := p.take(); s != nil; s, last = p.take() {
		if last || s.wrote {
			s.resume(true)
		} else {
			go s.resumeApart()
		}
	}
}

func (p *Poller) take() (s *socket, last bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next < len(p.due) {
		s, p.due[p.next] = p.due[p.next], nil
		p.next++
	}
	if last = p.next == len(p.due); last {
		p.due, p.next = p.due[:0], 0
		p.queued.Store(false)
	}
	return s, last
}

// pollAfter makes sure that the poller has all news from before a time. One poll so serves a whole round of writes.
func (p *Poller) pollAfter(since, now time.Duration) {
	if time.Duration(p.polledAt.Load()) > since {
		return
	}
	p.poll()
	if p.polledAt.Store(int64(now)); p.queued.Load() {
		p.ring()
	}
}

// poll asks the kernel which sockets have news.
func (p *Poller) poll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.line.shorten()
	for full := !p.closed.Load(); full; {
		events := p.set.Ready(p.events[:])
		full = len(events) == len(p.events)
		for _, event := range events {
			s := p.sockets[event.Fd]
			if s == nil {
				continue
			}
			if event.Events&(unix.EPOLLOUT|endEvents) != 0 {
				s.noteRoom()
			}
			if event.Events&^unix.EPOLLOUT != 0 {
				if p.joinLine(s, event.Events&endEvents != 0); s.claim() {
					p.queueLocked(s)
				}
			}
		}
	}
}

func (p *Poller) queueLocked(s *socket) {
	p.due = append(p.due, s)
	p.queued.Store(true)
}

// schedule finds a goroutine for a socket that has been claimed.
func (p *Poller) schedule(s *socket) {
	if p.borrower.Load() == nil {
		go s.resumeApart()
		return
	}
	p.mu.Lock()
	p.queueLocked(s)
	p.mu.Unlock()
	p.ring()
}

func (p *Poller) ring() {
	if ring := p.borrower.Load(); ring != nil {
		(*ring)()
	} else {
		p.own.Ring()
	}
}

func (p *Poller) add(s *socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.poller = p
	_ = s.raw.Control(func(fd uintptr) { s.id = int32(fd) })
	for int(s.id) >= len(p.sockets) {
		p.sockets = append(p.sockets, nil)
	}
	err := p.watch(s, unix.EPOLL_CTL_ADD, inputEvents)
	if err == nil {
		p.sockets[s.id] = s
	}
	return err
}

func (p *Poller) watch(s *socket, op int, events uint32) (err error) {
	_ = s.raw.Control(func(fd uintptr) { err = p.set.Control(op, fd, events, s.id) }) // a closed one needs no watching
	return err
}

func (p *Poller) remove(s *socket) {
	p.mu.Lock()
	if p.sockets[s.id] == s { // its file is closed, so another may have the number
		p.sockets[s.id] = nil
	}
	p.mu.Unlock()
	s.leaveLine(s.inputs.Load())
}
