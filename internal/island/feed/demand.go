package feed

import (
	"time"

	"atoll/internal/data/wire"
)

// A keeper that leaves the feed sends the commands of all nodes behind it over the link that was too narrow for the feed,
// and through one loop at each end. So offers carry the rate of commands up the tree, and word down it that leaving would not pay.

const (
	// commandBytes is about what a command with small values takes of a thin link, each way.
	commandBytes = 50
	// Fewer than leastDemand a second fit on the thinnest link, and are not told.
	leastDemand = 200
	// The rate of commands is sampled so often. It falls slowly, since apps that wait for a late feed send fewer.
	demandEvery, demandFade = time.Second, 7.0 / 8
)

// demand is the commands a second that depend on this node's copy.
type demand struct {
	rate  float64
	total uint64 // at the last sample
	at    time.Duration
}

func (f *Feed) sampleDemand(now time.Duration) {
	if d := &f.demand; now-d.at >= demandEvery {
		total := f.Commands()
		*d = demand{max(float64(total-d.total)/(now-d.at).Seconds(), d.rate*demandFade), total, now}
	}
}

// demandBelow adds that of all who get the feed through this node.
func (f *Feed) demandBelow() uint64 {
	sum := uint64(f.demand.rate)
	for _, e := range f.edges {
		if e.child && e.peer != f.parent {
			sum += e.demand
		}
	}
	return sum
}

// leavingPays reports whether those commands would leave at least half of the feed's bytes for catching up.
func (f *Feed) leavingPays() bool {
	return float64(f.demandBelow()*commandBytes) <= f.usualRate()*(1-f.saving)/2
}

// A stance is what a node does about a late feed. Those below it do the same: they would gain nothing by
// bringing their commands to a copy that is as late as their own, or by waiting for a feed that has stopped.
type stance byte

const (
	undecided stance = iota
	holdsOn
	hasLeft
)

func (f *Feed) chooseStance(now time.Duration) stance {
	switch parent := f.edge(f.parent); {
	case parent == nil:
	case f.reach.lost:
		return hasLeft
	case parent.stance == holdsOn, parent.stance != hasLeft && (f.reach.thin || f.narrowAbove(now)) && !f.leavingPays():
		return holdsOn
	}
	return undecided
}

// reviewStance tells the children of a change at once.
func (f *Feed) reviewStance(now time.Duration) {
	if next := f.chooseStance(now); next != f.reach.stance {
		f.reach.stance = next
		for peer := range f.Fed {
			f.addEdge(now, peer)
		}
	}
}

// appendDemand ends an offer with the commands for a parent, or the stance for a child. Most offers need neither.
func (f *Feed) appendDemand(msg []byte, to *edge) []byte {
	demand, stance := uint64(0), f.reach.stance
	if to.peer == f.parent {
		demand, stance = f.demandBelow(), undecided
	}
	if demand < leastDemand && stance == undecided {
		return msg
	}
	return append(wire.AppendUint(msg, demand), byte(stance))
}

func (e *edge) readDemand(r *wire.Reader) {
	if e.demand, e.stance = 0, undecided; r.Len() > 0 {
		e.demand, e.stance = r.Uint(), stance(r.Byte())
	}
}
