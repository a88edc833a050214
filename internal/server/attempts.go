package server

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/disk"
)

const (
	resendWindow = 15 * time.Second // longer than stock clients wait between attempts
	maxStarts    = 512              // of a connection
	maxAbandoned = 16 << 10         // starts, of all connections

	// A kill leaves so many of a connection's starts, and of its firsts.
	savedStarts, savedFirsts = 28, 4
	savedUnread              = 16 // see mayBeUnread
	ackPoll                  = 50 * time.Millisecond
)

// An extent is a stretch of a connection's input. Its sum is of its increments' digests,
// so it does not depend on how TCP cuts the bytes.
type extent struct {
	bytes, increments int64
	sum               uint64
}

func (e extent) minus(f extent) extent {
	return extent{e.bytes - f.bytes, e.increments - f.increments, e.sum - f.sum}
}

// An outset is a place where a pipeline may have started: the connection owed no reply.
type outset struct {
	extent        // that came before; in an attempt, that came after
	key    uint64 // of the client's address, and the first increment
	at     time.Duration
	rested time.Duration // the connection's rests until then
}

// A trail is what a connection would leave behind for a resend.
type trail struct {
	sock      *socket
	starts    []outset
	counted   extent // the input when an increment last may have taken effect
	owed      bool   // a reply has not been sent
	repliedAt time.Duration
	ended     bool          // that reply was prompt, and to a burst that was small or had no increment
	endsBy    time.Duration // until then, the reply that is being sent would count as such a one
	claimed   *attempt      // the one that it is resending, until it has sent as much
	mayReset  bool          // its client has hung up just after a late reply
	left      *attempt
	// A library resends whenever its connection breaks, and never closes only its side. A script may just not wait.
	resendsAtOnce atomic.Bool // it is a library, and an increment's reply has yet to be worded
	lead          *lead
	led           bool     // that came before its first increment
	resent        *attempt // the last that it was taken to resend
	refused       int64    // its increments up to the end of that
	// unconfirmed is what claimed was taken from before all of it had come. A real resend may yet want it.
	unconfirmed *attempt

	cutOff

	firsts   []firstUnanswered // oldest first
	overlaps bool              // see mayBeUnread
	sent     int64             // reply bytes, at the least
	slots    []slot            // of what a kill would leave
	due      bool              // those will be looked at again
	// ackWait is for a client on this machine, which surely has a reply whose ack it has only put off.
	ackWait time.Duration
}

// An attempt is a pipeline that a client has abandoned.
type attempt struct {
	starts []outset
	slots  []slot
	lead   uint64 // a write that its resend must have; see lead
	until  time.Duration
	open   *trail // of a connection that has not ended; see cutOff
}

// attempts has the abandoned pipelines, and the trails of the connections that may yet leave one.
// A resend can run ahead of the goroutine of the connection that it replaces, above all after a
// stall. So whoever looks for an attempt first asks the kernel which clients have left.
type attempts struct {
	now          func() time.Duration
	leastTimeout time.Duration

	mu        sync.Mutex // guards the trails' fields too
	hangUps   int        // an epoll descriptor, while the server has a listener
	trails    map[int64]*trail
	byKey     map[uint64][]*attempt
	abandoned int // starts
	file      attemptFile
}

// open must come before any connection is followed, and close after all.
func (t *attempts) open(folder disk.FS, stop <-chan struct{}) (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.trails, t.byKey = map[int64]*trail{}, map[uint64][]*attempt{}
	for _, a := range t.file.open(folder, stop) {
		t.add(a)
	}
	t.hangUps, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return err
}

func (t *attempts) close() {
	t.file.flush()
	_ = unix.Close(t.hangUps)
}

func (t *attempts) update(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

// follow gives a connection its trail.
func (t *attempts) follow(id int64, sock *socket, lead *lead) *trail {
	tr := &trail{sock: sock, owed: true, lead: lead, led: lead.unanswered() != noLead}
	if machineOf(sock.tcp.RemoteAddr()) == machineOf(sock.tcp.LocalAddr()) {
		tr.ackWait = nextPartWait
	}
	t.update(func() { t.trails[id] = tr })
	t.listen(id, sock, unix.EPOLL_CTL_ADD, unix.EPOLLRDHUP)
	return tr
}

// listen asks for word of these events, or of a reset, once.
func (t *attempts) listen(id int64, sock *socket, op int, events uint32) {
	_ = sock.raw.Control(func(fd uintptr) { // after an error, only the connection itself sees its client leave
		_ = unix.EpollCtl(t.hangUps, op, int(fd), &unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: int32(id), Pad: int32(id >> 32)})
	})
}

// forget comes before a connection is closed.
func (t *attempts) forget(id int64) {
	for end := t.now() + t.leastTimeout/4; t.awaitsReset(id) && t.now() < end; {
		time.Sleep(farewellPoll)
	}
	t.update(func() {
		if tr := t.trails[id]; tr != nil {
			t.file.put(&tr.slots, nil)
			t.unstrand(tr)
		}
		delete(t.trails, id)
	})
}

func (t *attempts) awaitsReset(id int64) (waits bool) {
	t.update(func() {
		if tr := t.trails[id]; tr != nil && tr.mayReset {
			t.endLocked(id)
			waits = t.trails[id] != nil
		}
	})
	return waits
}

// record changes a trail, and returns once the file has the attempt that a kill would now leave.
func (t *attempts) record(id int64, change func()) {
	var written <-chan struct{}
	t.update(func() {
		change()
		written = t.save(id)
	})
	t.file.await(written)
}

// save puts that attempt in the file, and comes back to it while time or an ack may change it.
func (t *attempts) save(id int64) (written <-chan struct{}) {
	tr := t.trails[id]
	if tr == nil { // it has ended
		return nil
	}
	t.watchCutOff(tr)
	var room [savedStarts + savedFirsts + savedUnread]outset
	starts, settled := t.ifCut(room[:0], tr, savedStarts, tr.ackWait)
	for _, f := range t.mayBeUnread(tr) {
		if f.repliedAt != 0 && f.increments < tr.counted.increments {
			starts, settled = append(starts, tr.since(f.outset)), false
		}
	}
	if !settled && !tr.due {
		tr.due = true
		time.AfterFunc(ackPoll, func() {
			t.update(func() {
				tr.due = false
				t.save(id)
			})
		})
	}
	return t.file.put(&tr.slots, starts)
}

// ifCut appends what the client may resend if this process ends now: its pipeline, while that lacks a reply or may
// go on, and the increments whose replies it has not acked after ackWait. Of many starts it gives the first and the last.
func (t *attempts) ifCut(starts []outset, tr *trail, most int, ackWait time.Duration) (_ []outset, settled bool) {
	add := func(s outset) {
		if s.increments < tr.counted.increments {
			starts = append(starts, tr.since(s))
		}
	}
	now, firsts := t.now(), tr.firsts
	if len(firsts) > 0 && firsts[0].repliedAt != 0 {
		firsts = t.untaken(tr, false)
	}
	goesOn := !tr.ended && now-tr.repliedAt < nextPartWait
	open := tr.owed || goesOn
	for i, f := range firsts {
		if (i == 0 || i > len(firsts)-savedFirsts) && (f.repliedAt == 0 || now-f.repliedAt >= ackWait) {
			open = true
			add(f.outset)
		}
	}
	for i, s := range tr.starts {
		if open && (i == 0 || i > len(tr.starts)-most) {
			add(s)
		}
	}
	return starts, !goesOn && (len(firsts) == 0 || firsts[0].repliedAt == 0)
}

// since is what a resend from s would repeat.
func (tr *trail) since(s outset) outset {
	return outset{extent: tr.counted.minus(s.extent), key: s.key}
}

// addStart reports whether some attempt began alike.
func (t *attempts) addStart(tr *trail, s outset) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(tr.starts) == maxStarts {
		tr.starts = slices.Delete(tr.starts, 1, maxStarts/4)
	}
	tr.starts = append(tr.starts, s)
	t.recheckCutOff(s.key) // first, since a reset also ends the retransmissions
	var room [16]unix.EpollEvent
	for events := room[:]; len(events) == len(room); {
		events = epollNow(t.hangUps, room[:])
		for _, event := range events {
			if id := int64(uint32(event.Fd)) | int64(event.Pad)<<32; t.trails[id] != nil {
				t.endLocked(id)
			}
		}
	}
	return len(t.byKey[s.key]) > 0
}

// end comes when a client has hung up, and before its socket is closed. Any goroutine may call it.
func (t *attempts) end(id int64) { t.update(func() { t.endLocked(id) }) }

func (t *attempts) endLocked(id int64) {
	tr := t.trails[id]
	if tr == nil {
		return
	}
	wasReset := tr.sock.reset()
	if tr.left = tr.claimed; tr.left == nil {
		if tr.left = t.attemptOf(tr, t.leastTimeout); tr.resendsAtOnce.Load() {
			t.addQuickBreak(tr)
		}
	} else if tr.unconfirmed != nil { // the next resend gets its own time
		tr.left.starts = append(tr.left.starts, tr.unconfirmed.starts...)
		t.remove(tr.unconfirmed)
	}
	// A client that shuts its side first acks a reply that it has not read. Only its close then tells.
	if tr.mayReset = len(tr.left.starts) == 0 && !wasReset && len(t.untaken(tr, true)) > len(t.untaken(tr, false)); tr.mayReset {
		t.listen(id, tr.sock, unix.EPOLL_CTL_MOD, 0)
		return
	}
	delete(t.trails, id)
	t.unstrand(tr)
	t.add(tr.left)
	t.file.put(&tr.slots, nil)
}

// addQuickBreak widens what a library leaves. If it met no timeout, it may have been a script that did not wait.
// Such a one's refused increments are not remembered anew, or each script would have the next refused, without end.
func (t *attempts) addQuickBreak(tr *trail) {
	timedOut := len(tr.left.starts) > 0
	if tr.left = t.attemptOf(tr, 0); timedOut {
		return
	}
	if tr.led && (tr.resent == nil || tr.resent.lead != noLead) { // or else it keeps another's place
		tr.left.lead = tr.lead.unanswered()
	}
	if tr.resent != nil && tr.counted.increments <= tr.refused {
		tr.left.until = tr.resent.until
	}
}

// attemptOf has the starts since which the client waited for so long.
func (t *attempts) attemptOf(tr *trail, least time.Duration) *attempt {
	a, starts, waitedUntil := new(attempt), tr.starts, tr.repliedAt
	add := func(s outset, until time.Duration) {
		if s.increments < tr.counted.increments && until-s.at > least {
			a.starts = append(a.starts, tr.since(s))
		}
	}
	// A client that has read its replies acks them as it closes. One that has not resets the connection.
	if t.now() <= tr.endsBy {
		starts = nil
	} else if tr.owed || t.now()-tr.repliedAt > t.leastTimeout && tr.sock.queued(unix.SIOCOUTQ) > 0 {
		waitedUntil = t.now()
	} else if tr.ended || tr.sock.queued(unix.SIOCOUTQ) == 0 && !tr.sock.reset() {
		starts = nil
	}
	for _, s := range starts {
		add(s, waitedUntil)
	}
	for _, f := range slices.Backward(t.untaken(tr, tr.sock.reset())) {
		add(f.outset, t.now())
	}
	return a
}

// has reports whether a resend could claim a.
func (t *attempts) has(a *attempt) (has bool) {
	t.update(func() { has = len(a.starts) > 0 })
	return has
}

// withdraw is for a client that only closed its sending side.
func (t *attempts) withdraw(tr *trail) {
	t.update(func() {
		if tr.left != nil {
			t.remove(tr.left)
		}
	})
}

func (t *attempts) add(a *attempt) {
	if len(a.starts) == 0 {
		return
	}
	t.index(a)
	t.file.put(&a.slots, a.starts)
	a.until = cmp.Or(a.until, t.now()+resendWindow)
	time.AfterFunc(a.until-t.now(), func() { t.update(func() { t.remove(a) }) })
}

// index lets a resend find an attempt.
func (t *attempts) index(a *attempt) {
	if n := len(a.starts); t.abandoned > maxAbandoned && n > 2 {
		a.starts = []outset{a.starts[0], a.starts[n-1]} // a slow sender's, and any other client's
	}
	for _, s := range a.starts {
		if list := t.byKey[s.key]; len(list) == 0 || list[len(list)-1] != a {
			t.byKey[s.key] = append(list, a)
		}
	}
	t.abandoned += len(a.starts)
}

func (t *attempts) remove(a *attempt) {
	for _, s := range a.starts {
		if t.byKey[s.key] = slices.DeleteFunc(t.byKey[s.key], func(b *attempt) bool { return a == b }); len(t.byKey[s.key]) == 0 {
			delete(t.byKey, s.key)
		}
	}
	t.abandoned -= len(a.starts)
	a.starts = nil
	t.file.put(&a.slots, nil)
}

// claim takes the longest attempt that a pipeline repeats, and gives its extent. sums covers the part
// that is parsed, and an attempt that goes further counts if it has at most so many bytes. longer reports
// that more input could match one that does not. Unless the input has ended, nothing is taken then.
// A client that may not be present leaves the attempt to its next resend.
func (t *attempts) claim(tr *trail, began outset, sums []uint64, bytes int64, ended, present bool) (resent extent, longer bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var best outset
	var owner *attempt
	for _, a := range t.byKey[began.key] {
		if a.open == tr || !tr.lead.mayRepeat(a) {
			continue
		}
		for _, s := range a.starts {
			switch parsed := s.increments <= int64(len(sums)); {
			case s.key != began.key, parsed && sums[s.increments-1] != s.sum:
			case !parsed && max(s.bytes, 1) > bytes: // a start within a read lacks the rest of that
				longer = true
			case s.increments > best.increments:
				best, owner = s, a
			}
		}
	}
	if owner == nil || longer && !ended {
		return extent{}, longer
	}
	tr.resent, tr.refused = owner, began.increments+best.increments
	if tr.claimed, tr.unconfirmed = (&attempt{starts: []outset{best}}), owner; present && best.increments <= int64(len(sums)) {
		t.remove(owner)
	}
	return best.extent, longer
}

// confirm says that all of a claim has come, and was the same.
func (t *attempts) confirm(tr *trail) { t.update(func() { t.remove(tr.unconfirmed) }) }
