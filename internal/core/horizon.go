package core

import (
	"slices"
	"time"

	"atoll/internal/fresh"
	"atoll/internal/order"
	"atoll/internal/record"
	"atoll/internal/view"
	"atoll/internal/wire"
)

// The horizon is a stamp, but a stamp does not prove an age: a clock may have leapt since, or
// a cut-off island's may be far behind. So each node times stamps on its own boot clock. It
// takes one, and waits until it has seen every known node in its island. No write can be given
// an earlier stamp after that, so all that have one are at least as old as that moment.

// Each move of the horizon makes every keeper rewrite its history, so it moves by this share of the age.
const horizonSteps = 8

// A milestone says that every write with an earlier stamp was made before the node had run for so long.
type milestone struct {
	stamp int64
	ran   time.Duration
}

func (m milestone) append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(b, m.stamp), m.ran.Milliseconds())
}

func readMilestone(r *wire.Reader) milestone {
	return milestone{r.Int(), time.Duration(r.Int()) * time.Millisecond}
}

// ageing is a node's own measure of how old stamps are.
type ageing struct {
	startedAt  time.Duration // the boot time at which it would have started, had it never stopped
	milestones []milestone   // oldest first

	stamp    int64           // of the next milestone; 0 for none
	seen     map[string]bool // since that stamp
	lastView *view.View
}

// noteMilestone is called about once a second, while the clock runs.
func (n *Node) noteMilestone(now time.Duration) {
	a, stamp := &n.ageing, n.clock.Now(now)
	a.milestones = slices.DeleteFunc(a.milestones, func(m milestone) bool { return m.stamp > stamp })
	a.stamp = min(a.stamp, stamp)
	last := a.lastView
	if a.lastView = nil; !n.elector.Open() {
		return
	}
	if a.lastView = n.view; last != nil {
		for _, m := range n.view.Members {
			if last.Member(m.ID) != nil { // it has had time to take the island's clock
				a.seen[m.ID] = true
			}
		}
	}
	if a.stamp != 0 {
		if slices.ContainsFunc(n.mesh.Known(), func(id string) bool { return !a.seen[id] }) {
			return
		}
		a.add(milestone{a.stamp, now - a.startedAt})
	}
	a.stamp = stamp
	clear(a.seen)
}

// add thins out the older milestones, so that about 150 cover years.
func (a *ageing) add(latest milestone) {
	all := append(a.milestones, latest)
	a.milestones = all[:1]
	for i := 1; i < len(all); i++ {
		if i == len(all)-1 || all[i+1].ran-a.milestones[len(a.milestones)-1].ran > (latest.ran-all[i+1].ran)/horizonSteps {
			a.milestones = append(a.milestones, all[i])
		}
	}
}

// horizon is a stamp before which every write is older than age, or 0.
func (a *ageing) horizon(now, age time.Duration) int64 {
	for _, m := range slices.Backward(a.milestones) {
		if m.ran <= now-a.startedAt-age {
			// A node that was seen may yet restart from the clock that it last saved.
			return m.stamp - min(age/horizonSteps, 2*fresh.SaveEvery).Milliseconds()
		}
	}
	return 0
}

// moveHorizon has a host remove the history that is past Config.HistoryAge.
func (n *Node) moveHorizon(now time.Duration) {
	n.noteMilestone(now)
	age := n.cfg.HistoryAge
	if _, hosting := n.duty.(*order.Host); age <= 0 || !hosting || !n.whole() || n.duty.Sealed() {
		return
	}
	if horizon := n.ageing.horizon(now, age); horizon-n.replica.Store().Horizon() >= age.Milliseconds()/horizonSteps {
		// If it fails, the horizon is still behind at the next call.
		n.front.Write(now, &order.Request{Ops: []record.Op{{Kind: record.Expire, Key: record.OfHorizon.Key(), Delta: horizon}},
			Deadline: now + expireEvery, Done: func(order.Outcome) {}})
	}
}
