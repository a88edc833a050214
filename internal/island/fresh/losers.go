package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/wire"
)

// A merge leaves keepers with losers that others may not list, and backups and the freeing of keys wait until none has any.
// That word goes up the tree in asks and down in proofs, so it costs a link the same however many keepers there are.
// In each epoch a node says that there may be some until all its children have followed, since they may be about to merge.

// losersWord speaks for a node and all below it.
type losersWord struct {
	follows epoch.Tag
	some    bool
}

func (w losersWord) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendFixed(b, uint64(w.follows)), w.some)
}

func readLosersWord(r *wire.Reader) losersWord { return losersWord{epoch.ReadTag(r), r.Bool()} }

type losers struct {
	here, told losersWord
	heardIn    epoch.Tag // the last epoch that all children had followed
}

// SetLosers takes the epoch that this node follows, and whether it has such losers or may yet get some.
func (y *Relay) SetLosers(follows epoch.Tag, some bool) { y.here = losersWord{follows, some} }

// LosersBelow reports whether this node or one below it may have some.
func (y *Relay) LosersBelow(now time.Duration) bool {
	follows := y.here.follows
	if y.heardIn != follows {
		for _, c := range y.children {
			i := slices.IndexFunc(y.askers, func(a asker) bool { return a.peer == c.id && !a.early })
			if !c.leaf && (i < 0 || y.askers[i].losers.follows != follows && y.askers[i].losers.follows != 0) {
				return true
			}
		}
		y.heardIn = follows
	}
	return y.here.some || slices.ContainsFunc(y.askers, func(a asker) bool { return a.losers.some && y.speaksBelow(now, a) })
}

// Losers reports whether any member may have some. open says that the followed epoch is.
func (y *Relay) Losers(now time.Duration, open bool) bool {
	if open {
		return y.here.some || y.latest.Losers || y.latest.Epoch != y.here.follows
	}
	return y.here.some || y.latest.Losers && y.Current(now)
}

// Losers is Relay.Losers by the last tally.
func (s *Standstill) Losers(now time.Duration) bool {
	return s.losers && current(now, s.Barrier.still.at)
}
