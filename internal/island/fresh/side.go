package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A site that is cut off goes on without the due records that its keepers lacked, or it would serve nothing for
// the whole split. A cache that leaves its keepers for others has no such need: those serve their own apps.

// A company is the keepers that a node was last with, and the debt that it shared with them.
type company struct {
	keepers  []string
	shared   frontier.Frontier
	unmerged frontier.Frontier // were exempt in an earlier run
}

// Company encodes that, the last epochs and the reminders, for the node's next run. A keeper is always with itself, and needs no list.
func (b *Barrier) Company() []byte {
	c := b.side
	if slices.Contains(c.keepers, b.self) {
		c = company{}
	}
	saved := wire.AppendList(nil, c.keepers, func(id string, to []byte) []byte { return wire.AppendBytes(to, id) })
	saved = wire.AppendList(b.unmerged().Append(c.shared.Append(saved)), b.excuses.lastEpochs(b.opening), lastEpoch.append)
	return wire.AppendList(saved, b.remindersToSave(), reminder.append)
}

// ResumeCompany goes with Resume.
func (b *Barrier) ResumeCompany(saved []byte) {
	r := wire.NewReader(saved)
	c := company{wire.ReadList(r, (*wire.Reader).Text), frontier.Read(r), frontier.Read(r)}
	var earlier []lastEpoch
	if r.Len() > 0 { // an earlier release saved none
		earlier = wire.ReadList(r, readLastEpoch)
	}
	var reminders []reminder
	if r.Len() > 0 {
		reminders = wire.ReadList(r, readReminder)
	}
	if r.Done() == nil {
		b.side, b.excuses.earlier, b.reminders = c, earlier, reminders
	}
}

// unmerged is what merges of this run or an earlier one have named, and have yet to bring.
func (b *Barrier) unmerged() frontier.Frontier { return b.exempt.Union(b.side.unmerged.Minus(b.due)) }

// Reach is all that the members are known to have.
func (b *Barrier) Reach() frontier.Frontier { return b.reach }

// noteSide takes a view whose members have accounted for all that they hold.
func (b *Barrier) noteSide(now time.Duration) {
	if len(b.Unshared()) > 0 && !b.entire {
		return
	}
	v := b.absent.view
	b.side = company{b.side.keepers[:0], b.due.Minus(b.reach), b.side.unmerged}
	for _, m := range v.Whole {
		if m == v.Self || !b.absent.split(now, m.ID) {
			b.side.keepers = append(b.side.keepers, m.ID)
		}
	}
}

// shareStrays takes what an island with no keeper has waived. What is news to this node did not leave with its keepers:
// it is that island's debt, which shows only the keys that it has set since.
func (b *Barrier) shareStrays(waived frontier.Frontier) {
	if b.opening.Partial != nil {
		b.side.shared = b.side.shared.Union(waived.Minus(b.named))
	}
}

// Unshared is the records that were due here, and went out of reach with every keeper of this node's side.
// They may be waived, but a read of this node's apps must not miss them.
func (b *Barrier) Unshared() frontier.Frontier {
	inView := func(id string) bool { return b.absent.view.Member(id) != nil }
	if len(b.missing) == 0 || len(b.side.keepers) == 0 || slices.ContainsFunc(b.side.keepers, inView) {
		return nil
	}
	return b.due.Minus(b.reach).Minus(b.side.shared)
}
