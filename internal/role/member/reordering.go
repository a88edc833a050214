package member

import (
	"bytes"
	"math"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
)

// When a merge drops an island's clock, its keepers know the error, and which records have it.
// So they restore the values that have lost by that error alone; see record.Misdating.
type reordering struct {
	followed fresh.Reading // at boot time zero
	timed    bool          // if not, that is from before a reboot, and only names the clock
	opening  *epoch.Opening
	stamping
	dueAt time.Duration
	row   int
	open  bool     // a request
	away  []string // as of the start of the pass
}

// stamping is the part of that which outlasts a restart.
type stamping struct {
	epochs frontier.Frontier // the logs of those that the node has followed on its clock
	work   record.Misdating  // of the clock before; it has no records once that is done
	// awaited has the nodes that were away in every pass so far, and so may bring more winners. It is nil before the first.
	awaited []string
}

func (s stamping) encode() []byte {
	return wire.AppendTexts(s.work.Append(s.epochs.Append(nil)), s.awaited)
}

// reorderAfter lets the merge that has dropped the clock show its backlog.
const reorderAfter = time.Second

func (n *Node) resumeReordering() {
	r := &n.expiry.reordering
	if in := wire.NewReader(n.meta.stamping); in.Len() > 0 {
		r.stamping = stamping{frontier.Read(in), record.ReadMisdating(in), in.Texts()}
	}
	if r.followed, r.timed = n.clock.Resumed(); !r.timed {
		r.followed = n.meta.clock.Reading
	}
}

// keepStamping gives it for the next meta, and reports whether that is news. It goes with the meta's clock.
func (n *Node) keepStamping(m *meta) (changed bool) {
	if r := &n.expiry.reordering; r.followed.SameClock(m.clock.Reading) {
		m.stamping = r.encode()
	} else {
		m.stamping = nil
	}
	return !bytes.Equal(m.stamping, n.meta.stamping)
}

func (n *Node) stepReordering(now time.Duration) (next time.Duration) {
	r := &n.expiry.reordering
	if !n.clock.Running() {
		return math.MaxInt64
	}
	n.noteStamping(now)
	if len(r.work.Records) == 0 || r.open || n.retiring {
		return math.MaxInt64
	} else if now < r.dueAt {
		return r.dueAt
	}
	_, away := n.census()
	if r.row == 0 && len(r.awaited) > 0 && len(among(r.awaited, away)) == len(r.awaited) || !n.hasMerged() || now-n.followedAt < reorderAfter {
		r.dueAt = now + reorderAfter/4
		return r.dueAt
	}
	if r.row == 0 {
		r.away = slices.Clone(away)
	}
	ops, row := n.replica.Store().Reorder(r.row, &r.work, n.clock.Now(now))
	if r.dueAt, r.open = now+expireGap, len(ops) > 0; !r.open {
		r.advance(row)
		return r.dueAt
	}
	clock := r.followed
	n.front.Write(now, &order.Request{Ops: record.Opened(ops), Deadline: now + expireEvery, Done: func(o order.Outcome) {
		if r.open = false; o.Fate == order.Saved && r.followed.SameClock(clock) {
			r.advance(row)
		}
	}})
	return r.dueAt
}

// among picks those of some IDs that a sorted list has.
func among(ids, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, found := slices.BinarySearch(sorted, id)
		return !found
	})
}

// advance takes the row at which the pass goes on, which is 0 at its end.
func (r *reordering) advance(row int) {
	if r.row = row; row > 0 {
		return
	}
	if len(r.awaited) > 0 {
		r.away = among(r.awaited, r.away)
	}
	if r.awaited = r.away; len(r.awaited) == 0 {
		r.work = record.Misdating{}
	}
}

// noteStamping keeps track of the records that the present clock stamps, and begins the work if that is dropped.
func (n *Node) noteStamping(now time.Duration) {
	r, clock := &n.expiry.reordering, n.clock.Read(0)
	if !r.followed.SameClock(clock) {
		var next stamping
		if sure := r.followed.StampsOver(clock); sure != 0 && r.timed && n.whole() {
			next.work = record.Misdating{Records: r.epochs.Intersect(n.replica.Held()), Lead: r.followed.Time - clock.Time, SureLead: sure}
		}
		r.stamping, r.opening, r.row, r.dueAt = next, nil, 0, now+reorderAfter
	}
	if o := n.elector.Following(); o != r.opening && n.barrier.Proved() && n.keeping.inFeed {
		r.opening, r.epochs = o, r.epochs.Union(o.Own())
	}
	r.followed, r.timed = clock, true
}
