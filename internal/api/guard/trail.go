package guard

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// longestPipeline is more than stock clients allow for sending one.
	longestPipeline = 4 * time.Second
	// unreadFor is how long a busy app may leave a reply in its kernel.
	unreadFor = 250 * time.Millisecond
	// longestHold is how long increments wait for the rest of a resend. Their client must not time out again.
	longestHold = leastTimeout * 3 / 4
	// A client that closes within haste of its increments wants no reply. One doubt outlasts only so many of those.
	haste, mostHasty = 50 * time.Millisecond, 3
)

// A Socket is a client's connection. Any goroutine may ask for its state.
type Socket interface{ State() State }

// A State is what the kernel knows of a connection.
type State struct {
	Acked       int64 // bytes
	Left        bool  // the client has closed or reset it
	Retransmits bool  // the wait for an ack has run out, and none has come since
}

// A Trail is a connection's latest increments: those with no reply, and those whose replies may be unread,
// since a client resends a whole pipeline. Increments are numbered from 1 as they come.
// Its methods are for the connection's goroutine, apart from End.
type Trail struct {
	all     *Resends
	machine uint64

	// Only that goroutine uses these.
	parsed, answered, replied int64
	unstarted                 []uint64      // the last digests up to parsed
	held                      []uint64      // the same, while they wait to be judged
	askedAt                   time.Duration // of the first that is unanswered
	heldAt, addedAt           time.Duration
	owingSince                time.Duration // when it first sent replies and owed more, or 0
	patientAt                 time.Duration // a wait that found no resend is not repeated until then
	expected                  []uint64      // the rest of a resend
	expectedUntil             time.Duration // when that has had all its time
	claimedFrom               uint32        // the ID of the trail whose increments it was last taken to resend
	matchedAt                 time.Duration // when one last looked like those
	repeated                  *Trail        // whose increments are expected
	written                   <-chan struct{}

	// These are under the lock of all.
	id          uint32
	sock        Socket // nil once it has ended
	digests     []uint64
	started     int64 // the number of the last digest. Those up to it may have taken effect.
	acked       int64
	taken       int64 // those too that the client seems to have gone on from
	faultTo     int64
	claimed     int64
	replies     []reply
	verified    int  // replies that are acked
	overlaps    bool // it sends while it waits for a reply
	endless     bool // it has counted for longer than a pipeline lasts
	left        bool
	suspect     bool     // it is among the suspects
	hasty       bool     // see haste
	hastyBefore int      // so many such have handed its doubt on
	resend      []uint64 // the digests, while it is abandoned
	until       time.Duration
	logged      entry

	counted     []uint64 // the digests that the peaks take to be owed
	countedFrom int64
}

type reply struct {
	upTo, end int64 // increments, and bytes
	at        time.Duration
	midway    bool // the rest of its pipeline was still owed
}

// pastFor reports whether the reply's whole pipeline has been answered for so long. A resend would start with its first increment.
func (r reply) pastFor(wait, now time.Duration) bool {
	return now-r.at > wait && (!r.midway || now-r.at > longestPipeline)
}

// Follow gives the trail of a connection from a machine.
func (r *Resends) Follow(sock Socket, machine uint64) *Trail {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastID++
	return &Trail{all: r, sock: sock, machine: machine, id: r.lastID}
}

func (t *Trail) owed() int { return int(t.started - t.taken) }

// leastResent spares a client that waits for each reply, and has had it.
func (t *Trail) leastResent() int {
	if t.owed() > 0 || t.overlaps {
		return 1
	}
	return 2
}

// Add takes an increment's arguments as it is parsed. It gives its number, and reports whether it is in doubt.
// If it is not, it still must not start while Holds reports true.
func (t *Trail) Add(args [][]byte, now time.Duration) (number int64, doubted bool) {
	digest := t.machine
	for _, arg := range args {
		digest = (digest + xxh3.Hash(arg)) * t.machine
	}
	first := t.answered == t.parsed
	if first {
		t.askedAt = now
	}
	t.parsed++
	t.unstarted = append(t.unstarted, digest)
	if len(t.expected) > 0 && t.expected[0] == digest && now < t.expectedUntil {
		if t.expected = t.expected[1:]; len(t.expected) == 0 {
			t.all.confirm(t.repeated)
		}
		t.doubt(t.parsed, now)
		return t.parsed, true
	}
	t.expected, t.repeated, t.addedAt = nil, nil, now
	switch {
	case t.held != nil:
		t.held = append(t.held, digest)
	case t.replied == 0 && t.all.doubtsBlindly(digest):
		return t.parsed, true
	case first && t.all.suspected(digest, now):
		t.held, t.heldAt = []uint64{digest}, now
	}
	return t.parsed, false
}

// Holds reports whether the increment with a number waits for Judge.
func (t *Trail) Holds(number int64) bool { return t != nil && number > t.parsed-int64(len(t.held)) }

// Judge decides whether the increments that wait are a resend, and gives the number of the last that is in doubt.
// If it needs more input it decides nothing yet, unless it must. unparsed says that there is some.
func (t *Trail) Judge(now time.Duration, unparsed, must bool) (doubtedTo int64) {
	canWait := !must && now < t.heldAt+longestHold && (unparsed || now >= t.patientAt)
	resent, longer := t.all.claim(t, now, canWait, unparsed && now-t.addedAt < unreadFor)
	if longer && canWait {
		return 0
	}
	if longer && len(resent) == 0 {
		t.patientAt = now + Window
	}
	n := min(len(resent), len(t.held))
	doubtedTo = t.parsed - int64(len(t.held)-n)
	t.held, t.expected = nil, resent[n:]
	if n == 0 {
		return 0
	}
	t.doubt(doubtedTo, now)
	return doubtedTo
}

// doubt keeps increments in doubt until their refusals are acked, since this connection may break too.
func (t *Trail) doubt(upTo int64, now time.Duration) {
	t.matchedAt = now
	t.start(upTo, now, true, nil)
}

// Start comes before the increments up to a number can take effect. They must then wait while AwaitsLog, and wake says when to ask again.
func (t *Trail) Start(upTo int64, now time.Duration, wake func()) {
	t.start(upTo, now, t.all.pulse.HeldUp(now, now), wake)
}

// AwaitsLog reports whether a kill might not yet leave the started increments in doubt, unless they have waited for LogWait.
func (t *Trail) AwaitsLog(waited time.Duration) bool {
	select {
	case <-t.written:
	default:
		if t.written == nil || waited < LogWait {
			return t.written != nil
		}
		t.all.noteStuck()
	}
	t.written = nil
	return false
}

func (t *Trail) start(upTo int64, now time.Duration, faulted bool, wake func()) {
	n := len(t.unstarted) - int(t.parsed-upTo)
	if n <= 0 {
		return
	}
	r := t.all
	r.mu.Lock()
	defer r.unlock()
	if t.sock == nil {
		return
	}
	t.overlaps = t.overlaps || t.replied < t.started
	t.digests, t.started = append(t.digests, t.unstarted[:n]...), t.started+int64(n)
	if t.suspect {
		r.suspects.add(t, t.unstarted[:n])
	} else {
		t.taken = max(t.taken, min(t.replied, t.started-int64(n)))
	}
	t.unstarted = slices.Delete(t.unstarted, 0, n)
	if r.trails[t] = struct{}{}; faulted {
		r.suspect(t)
	}
	if due := int64(now + sweepEvery); r.sweepAt.Load() == 0 || r.sweepAt.Load() > due {
		r.sweepAt.Store(due)
	}
	if r.note(t, n); wake != nil {
		t.written = r.log.await(wake)
	}
}

// Answered says that the increments up to a number have their replies in the connection's buffer.
func (t *Trail) Answered(upTo int64) { t.answered = upTo }

// Sent says that the buffer is empty, and how many bytes the connection has sent. If it owes
// other replies, its last increments stay unanswered, since their whole pipeline may yet be resent.
func (t *Trail) Sent(bytes int64, owesMore bool, now time.Duration) {
	if t.replied == t.answered || owesMore && t.answered == t.parsed {
		return
	}
	if t.replied, t.owingSince = t.answered, cmp.Or(t.owingSince, now); !owesMore {
		t.owingSince = 0
	}
	midway := owesMore && now-t.owingSince < longestPipeline // any longer, and it is a stream
	t.all.mu.Lock()
	defer t.all.mu.Unlock()
	if len(t.digests) > 0 {
		t.replies = append(t.replies, reply{min(t.replied, t.started), bytes, now, midway})
	} else { // all were refused
		t.unstarted = slices.Delete(t.unstarted, 0, max(0, len(t.unstarted)-int(t.parsed-t.replied)))
		t.started = max(t.started, t.replied)
		t.acked, t.taken = t.started, t.started
	}
}

// HungUp says that the client will send no more.
func (t *Trail) HungUp(now time.Duration) {
	t.all.mu.Lock()
	defer t.all.mu.Unlock()
	t.hasty = t.hasty || now-t.askedAt < haste && !t.all.pulse.HeldUp(now, now)
}

// End comes before the socket is closed. After a stop, a client sends what it has not finished to the next process.
func (t *Trail) End(now time.Duration, stopping bool) {
	r := t.all
	r.mu.Lock()
	defer r.unlock()
	if t.sock == nil {
		return
	}
	if node, island := r.stalledSinceSweep(now); node || island && !t.hasty {
		r.suspect(t)
	}
	if len(t.digests) > 0 {
		r.check(t, now)
	}
	suspect := t.suspect && !(t.hasty && t.hastyBefore >= mostHasty)
	r.acquit(t)
	if t.sock, t.until, t.taken = nil, now+Window, t.acked; !suspect && !stopping {
		r.forget(t)
		return
	}
	r.withdraw(t)
	r.abandon(t)
	r.note(t, 0)
}

// tidy drops the increments whose replies have surely been read.
func (r *Resends) tidy(t *Trail, now time.Duration) {
	// With no reply on its way, only the client's leaving is news, and suspected asks about that.
	if last := len(t.replies) - 1; t.verified <= last && (t.suspect || t.replies[last].upTo > t.taken || now-t.replies[t.verified].at > LeastResend) {
		r.check(t, now)
	}
	if !t.suspect && t.verified > 0 {
		if t.acked == t.started && t.replies[t.verified-1].pastFor(leastTimeout, now) {
			r.forget(t)
			return
		}
		t.endless = t.endless || now-t.replies[0].at > longestPipeline
		old := 0
		for i := 0; t.endless && i < t.verified-1 && now-t.replies[i].at > unreadFor; i++ {
			if t.replies[i].pastFor(unreadFor, now) {
				old = i + 1
			}
		}
		if old > 0 {
			t.digests = t.digests[max(0, len(t.digests)-int(t.started-t.replies[old-1].upTo)):]
			t.replies, t.verified = slices.Delete(t.replies, 0, old), t.verified-old
		}
	}
	r.note(t, 0)
}
