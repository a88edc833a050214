package fresh

import (
	"time"

	"atoll/internal/data/frontier"
)

// losses is the records that a copy's values rest on, and that no node had while the whole mesh was in reach.
// A later split cannot hide them, so it must not make those values parts of a write again.
type losses struct {
	records frontier.Frontier
	lacked  dated // by the copy, and not yet judged
}

// Lost is what is gone for good. It must outlast a restart.
func (b *Barrier) Lost() frontier.Frontier { return b.losses.records }

// ResumeLost takes the Lost of an earlier run.
func (b *Barrier) ResumeLost(records frontier.Frontier) { b.losses.records = records }

// reviewLosses takes the word of other members, since a new copy may never see the whole mesh.
func (b *Barrier) reviewLosses() {
	for _, p := range b.accounts.others {
		b.losses.records = b.losses.records.Union(p.Lost)
	}
	b.losses.records = b.losses.records.Minus(b.reach).Minus(b.carried) // a node that was written off may return, or its file
}

// NoteLacked takes the records that a copy's values rest on, and that it lacks. They exist by now or never will,
// so they are lost if a later proof finds the whole mesh without them. SetUnaccounted must be up to date.
func (b *Barrier) NoteLacked(now time.Duration, records frontier.Frontier) {
	l := &b.losses
	if len(l.lacked.records) > 0 {
		if b.sureAt <= l.lacked.at || b.parted() || b.doubts.unlisted {
			return
		}
		l.records = l.records.Union(l.lacked.records.Intersect(records).Minus(b.reach))
		b.changes++
	}
	l.lacked = dated{now, records.Minus(l.records).Minus(b.reach)}
}
