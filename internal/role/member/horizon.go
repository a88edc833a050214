package member

import (
	"cmp"
	"math"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/replica"
)

// No stamp says when a value lost, and clocks leap. But if one copy held both a value and the
// write that beat it, it had lost by then. So each node notes what it can show, waits until it
// has seen every known node in its island, and times that on its own boot clock.

// Each move of the horizon makes every keeper rewrite its history, so it moves once in this share of the age.
const horizonSteps = 8

// A milestone says that one copy held its records, with those of all earlier ones, before the node had run for so long.
type milestone struct {
	records frontier.Frontier
	ran     time.Duration
}

// hasRecords stands where a milestone had a stamp before disk format 5. Those count for nothing now.
const hasRecords = -1

func (m milestone) append(b []byte) []byte {
	return m.records.Append(wire.AppendInt(wire.AppendInt(b, hasRecords), m.ran.Milliseconds()))
}

func readMilestone(r *wire.Reader) (m milestone) {
	form := r.Int()
	if m.ran = time.Duration(r.Int()) * time.Millisecond; form == hasRecords {
		m.records = frontier.Read(r)
	}
	return m
}

// ageing is a node's own measure of how old records are.
type ageing struct {
	tellAt     time.Duration     // see view.Mesh.TellAge
	startedAt  time.Duration     // the boot time at which it would have started, had it never stopped
	milestones []milestone       // oldest first
	passed     frontier.Frontier // all of their records; nil after a start
	moveAt     time.Duration     // the horizon moves no sooner
	agreed     time.Duration     // asked, at the last milestone of this run; 0 before that

	next     frontier.Frontier // the records of the next milestone
	seen     map[string]bool   // since then
	asked    time.Duration     // the longest age that any of those asks for
	lastView *view.View

	rescue   rescue
	shedding shedding
}

// noteMilestone is called about once a second.
func (n *Node) noteMilestone(now time.Duration) {
	a := &n.ageing
	last := a.lastView
	if a.lastView = nil; !n.elector.Open() {
		return
	}
	if a.lastView = n.view; last != nil {
		for _, m := range n.view.Members {
			if last.Member(m.ID) != nil { // it has stayed for more than a moment
				a.seen[m.ID], a.asked = true, max(a.asked, ageAskedBy(m))
			}
		}
	}
	if len(a.next) > 0 {
		if slices.ContainsFunc(n.mesh.Known(), func(id string) bool { return !a.seen[id] }) {
			return
		}
		a.add(a.next, now-a.startedAt)
		a.agreed = a.asked
	}
	a.next, a.asked = n.front.Held(), 0
	clear(a.seen)
}

const forEver time.Duration = math.MaxInt64

func ageAskedBy(m *view.Advert) time.Duration { return cmp.Or(max(m.HistoryAge, 0), forEver) }

// add thins out the older milestones, so that about 150 cover years.
func (a *ageing) add(held frontier.Frontier, ran time.Duration) {
	if a.passed == nil || !held.Covers(a.passed) { // one copy must have held all of them together
		a.passed = nil
		for i := range a.milestones {
			m := &a.milestones[i]
			m.records = m.records.Intersect(held)
			a.passed = a.passed.Union(m.records)
		}
	}
	all := append(a.milestones, milestone{held.Minus(a.passed), ran})
	a.milestones, a.passed = all[:1], held
	for i := 1; i < len(all); i++ {
		if i == len(all)-1 || all[i+1].ran-a.milestones[len(a.milestones)-1].ran > (ran-all[i+1].ran)/horizonSteps {
			a.milestones = append(a.milestones, all[i])
		} else {
			all[i+1].records = all[i+1].records.Union(all[i].records)
		}
	}
}

// horizon is what one copy held, age or more ago.
func (a *ageing) horizon(now, age time.Duration) (held frontier.Frontier) {
	for _, m := range a.milestones {
		if m.ran <= now-a.startedAt-age {
			held = held.Union(m.records)
		}
	}
	return held
}

// moveHorizon has a host remove the history that is past every known node's Config.HistoryAge.
// Removal is final, so one node that is set wrongly must not decide it.
func (n *Node) moveHorizon(now time.Duration) {
	n.mesh.AnnounceHistoryAge(n.cfg.HistoryAge)
	n.noteMilestone(now)
	n.shareUpgrade(now)
	a := &n.ageing
	age := max(a.agreed, a.asked)
	if _, hosting := n.duty.(*order.Host); a.agreed == 0 || age == forEver || !hosting || !n.whole() || n.duty.Sealed() || now < a.moveAt || n.view.Absent > 0 {
		return
	}
	held := a.horizon(now, age)
	if len(held) == 0 || slices.ContainsFunc(n.replica.Store().Horizon().Held, func(f frontier.Frontier) bool { return f.Covers(held) }) {
		return
	}
	n.front.Write(now, &order.Request{Ops: []record.Op{record.PruneOp(held)}, Deadline: now + expireEvery, Done: func(o order.Outcome) {
		if o.Fate == order.Saved {
			a.moveAt = now + age/horizonSteps
		}
	}})
}

// noteUpgrade must come before the copy takes in anything. An old horizon has removed only the losers that the copy has now.
func (m *meta) noteUpgrade(r *replica.Replica) {
	if saved := r.Meta(); len(saved) > 0 && saved[0] <= lastOfFormat4 {
		m.upgrade = record.Upgrade{Held: r.Held(), Stamp: r.Store().Horizon().Stamp}
	}
}

// shareUpgrade has that saved for all keepers, so that they hide the same.
func (n *Node) shareUpgrade(now time.Duration) {
	switch u := n.meta.upgrade; {
	case u.Stamp == 0:
	case n.replica.Store().Horizon().Has(u) || !n.keeping.inFeed:
		n.meta.upgrade = record.Upgrade{}
	default:
		n.front.Write(now, &order.Request{Ops: []record.Op{u.Op()}, Deadline: now + expireEvery, Done: func(order.Outcome) {}})
	}
}
