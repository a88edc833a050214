// Package guard keeps a client that has lost its connection from undoing or repeating its own writes.
//
// A resent increment and a new one are the same bytes. So with no fault every increment runs, as in Redis. Resends doubts
// some only after a fault that this node has seen itself: its stall, kill, stop or power cut, its island's stall, or packets
// lost on that client's connection. They get UNCERTAIN, which is true of a resend and also of a new one that only looks like it.
package guard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/storage/disk"
)

const (
	// Window is how long increments stay in doubt. It is longer than stock clients wait between attempts.
	Window = 15 * time.Second
	// LeastResend is about how soon TCP sends a lost packet again.
	LeastResend = 190 * time.Millisecond

	leastTimeout = 600 * time.Millisecond // of a client
	sweepEvery   = 45 * time.Millisecond
)

// Resends has the increments that clients may send again.
type Resends struct {
	Saving  Saving
	pulse   *Pulse
	sweepAt atomic.Int64 // 0 while there is nothing to sweep
	alert   atomic.Bool  // some trail is suspect or abandoned, or the machine has just lost power

	mu        sync.Mutex // guards the trails' shared fields too
	lastID    uint32
	trails    map[*Trail]struct{} // those with increments
	suspects  byDigest            // open ones that have met a fault
	abandoned byDigest
	sweptAt   time.Duration
	log       log
	peaks     peaks
}

// NewResends makes one that has no files yet.
func NewResends(pulse *Pulse) *Resends {
	return &Resends{pulse: pulse, trails: map[*Trail]struct{}{}, suspects: byDigest{}, abandoned: byDigest{}}
}

// Open takes up what the last process left in the folder, which may be nil. Boot tells one start of the machine from another.
func (r *Resends) Open(folder disk.FS, boot string, now time.Duration) {
	if folder == nil {
		return
	}
	left, whole := readLog(folder, boot)
	most := readPeaks(folder)
	r.mu.Lock()
	defer r.unlock()
	if r.peaks.saved = most; (!whole || boot == "") && most != (counts{}) { // with no ID, it may have been a kill or a power cut
		if r.peaks.doubt(now + Window); !whole {
			left = nil
		}
	}
	for _, t := range left {
		r.lastID++
		t.id, t.until = r.lastID, now+Window
		r.trails[t] = struct{}{}
		r.abandon(t)
	}
	r.sweepAt.Store(int64(now))
	r.startLog(folder, boot, whole && len(left) > 0 || most != counts{})
}

// unlock brings the flags that are read without the lock up to date.
func (r *Resends) unlock() {
	r.alert.Store(len(r.suspects)+len(r.abandoned) > 0 || r.peaks.doubtUntil != 0)
	r.mu.Unlock()
}

// Tick must come every 50 ms or sooner. It never blocks.
func (r *Resends) Tick(now time.Duration) {
	if due := time.Duration(r.sweepAt.Load()); due != 0 && now >= due {
		r.mu.Lock()
		defer r.unlock()
		r.sweep(now)
	}
}

func (r *Resends) sweep(now time.Duration) {
	if r.log.relieved {
		r.log.signal()
	}
	r.log.sweeping = true
	defer func() { r.log.sweeping = false }()
	node, island := r.stalledSinceSweep(now)
	for t := range r.trails {
		switch {
		case t.sock == nil && now >= t.until:
			r.forget(t)
		case t.sock != nil:
			if node || island && !t.hasty {
				r.suspect(t)
			}
			r.tidy(t, now)
		}
	}
	if r.sweptAt = now; r.peaks.age(now) {
		r.log.signal()
	}
	if r.sweepAt.Store(int64(now + sweepEvery)); len(r.trails) == 0 && !r.log.relieved && r.peaks.doubtUntil == 0 {
		r.sweepAt.Store(int64(now + peakSpan))
	}
}

func (r *Resends) stalledSinceSweep(now time.Duration) (node, island bool) {
	_, woke := r.pulse.LastStall(now)
	return woke > r.sweptAt, r.Saving.lastStall(now) > r.sweptAt
}

// suspect says that a fault has met all of a trail's increments so far.
func (r *Resends) suspect(t *Trail) {
	if t.faultTo = t.started; t.acked < t.started && !t.suspect {
		t.suspect = true
		r.suspects.add(t, t.digests)
	}
}

// acquit undoes that. Until then, the trail must drop no digest.
func (r *Resends) acquit(t *Trail) {
	if t.suspect {
		t.suspect = false
		r.suspects.remove(t, t.digests)
	}
}

// check asks the kernel what has become of a trail's replies, and of its client.
func (r *Resends) check(t *Trail, now time.Duration) {
	state := t.sock.State()
	for ; t.verified < len(t.replies) && t.replies[t.verified].end <= state.Acked; t.verified++ {
		t.acked = t.replies[t.verified].upTo
	}
	t.taken = max(t.taken, t.acked)
	lost := state.Retransmits && t.verified < len(t.replies)
	if lost {
		t.taken = t.acked
		r.suspect(t)
	}
	// The close of a client whose network has dropped out waits for TCP's next try, so its resend can come first.
	stranded := lost && now-t.replies[t.verified].at > leastTimeout
	faulted := t.acked < t.faultTo && t.claimed < t.started
	if !faulted {
		r.acquit(t)
	}
	t.left = state.Left
	if wanted := faulted && (t.left || stranded); !wanted || len(t.resend) != len(t.digests) {
		if r.withdraw(t); wanted {
			r.abandon(t)
		}
	}
}

// abandon lets a resend find a trail.
func (r *Resends) abandon(t *Trail) {
	t.resend = t.digests
	r.abandoned.add(t, t.resend)
}

func (r *Resends) withdraw(t *Trail) {
	r.abandoned.remove(t, t.resend)
	t.resend = nil
}

// forget drops all of a trail's increments so far.
func (r *Resends) forget(t *Trail) {
	r.withdraw(t)
	r.acquit(t)
	t.digests, t.replies, t.verified, t.endless = nil, t.replies[:0], 0, false
	t.claimed, t.acked, t.taken = t.started, t.started, t.started
	delete(r.trails, t)
	r.note(t, 0)
}

// suspected reports whether an increment may begin a resend. That can run ahead of the goroutine
// of the connection that it replaces, so the kernel is asked which clients have left.
func (r *Resends) suspected(digest uint64, now time.Duration) bool {
	stalled := r.pulse.HeldUp(now, now) || r.Saving.lastStall(now) > now-Stall
	if !stalled && !r.alert.Load() {
		return false
	}
	r.mu.Lock()
	defer r.unlock()
	if node, island := r.stalledSinceSweep(now); node || island {
		r.sweep(now)
	}
	for _, t := range slices.Clone(r.suspects[digest]) {
		r.check(t, now)
	}
	return len(r.abandoned[digest]) > 0
}

// claim finds the trail whose last increments are the first that another holds, the more the better, and gives those.
// If they could yet grow into a longer such stretch, it claims nothing while the caller can wait, and
// claims that stretch if more is surely coming.
func (r *Resends) claim(by *Trail, now time.Duration, canWait, moreComing bool) (resent []uint64, longer bool) {
	r.mu.Lock()
	defer r.unlock()
	var owner *Trail
	var goesOn bool // by has matched the owner without a pause, and may only be counting steadily
	got := by.held
	for _, t := range r.abandoned[got[0]] {
		// A connection that has been counting beside one that is still open has only come back sooner.
		if t == by || t.sock != nil && !t.left && by.started > 0 {
			continue
		}
		ends, within := overlap(t.resend, got)
		steady := by.claimedFrom == t.id && now-by.matchedAt < 2*longestHold && ends == len(got) && within > ends
		if steady && now >= by.expectedUntil { // no pipeline takes so long
			by.matchedAt = now
			continue
		}
		if within > ends {
			if longer = true; moreComing {
				ends = within
			}
		}
		if ends > len(resent) && ends >= t.leastResent() {
			owner, resent, goesOn = t, t.resend[len(t.resend)-ends:], steady
		}
	}
	if owner == nil || longer && canWait {
		return nil, longer
	}
	if !goesOn {
		by.claimedFrom, by.expectedUntil = owner.id, now+longestPipeline
	}
	if by.hastyBefore = owner.hastyBefore; owner.hasty {
		by.hastyBefore++
	}
	if len(resent) > len(got) { // it stays until all has come, in case this is another client
		by.repeated = owner
		return resent, longer
	}
	if owner.sock != nil || len(resent) >= owner.owed() {
		r.forget(owner)
		return resent, longer
	}
	// This may be another client's, so the rest stays for the real resend.
	r.withdraw(owner)
	owner.digests, owner.started = owner.digests[:len(owner.digests)-len(resent)], owner.started-int64(len(resent))
	owner.until = min(owner.until, now+longestPipeline)
	r.abandon(owner)
	r.log.rewrite()
	return resent, longer
}

// confirm says that all of a trail's resend has come.
func (r *Resends) confirm(t *Trail) {
	r.mu.Lock()
	defer r.unlock()
	if t.resend != nil {
		r.forget(t)
	}
}

// overlap gives the length of the longest end of list that got starts with, and of the longest that starts with got.
// It is the search of Knuth, Morris and Pratt.
func overlap(list, got []uint64) (ends, within int) {
	back := make([]int, len(got)+1)
	step := func(matched int, next uint64) int {
		for matched > 0 && (matched == len(got) || got[matched] != next) {
			matched = back[matched]
		}
		if got[matched] == next {
			matched++
		}
		return matched
	}
	for i := 1; i < len(got); i++ {
		back[i+1] = step(back[i], got[i])
	}
	for i, digest := range list {
		if ends = step(ends, digest); ends == len(got) && within == 0 {
			within = len(list) - i - 1 + ends
		}
	}
	return ends, within
}
