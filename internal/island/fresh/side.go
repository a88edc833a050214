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
	arrivals []arrival // of some of those, oldest first
	shared   frontier.Frontier
	unmerged frontier.Frontier // were exempt in an earlier run
}

// An arrival is some keepers that have joined a company. They may be another side's, and may never get the records
// of this node's earlier epochs. So they share no debt of those.
type arrival struct {
	keepers []string
	before  frontier.Frontier // those records, less the earlier arrivals'
}

func (a arrival) append(b []byte) []byte { return a.before.Append(wire.AppendTexts(b, a.keepers)) }

func readArrival(r *wire.Reader) arrival { return arrival{r.Texts(), frontier.Read(r)} }

// arrivalsOf brings the arrivals up to date with the next keepers. before is the records that any new one shares no debt of.
func (c company) arrivalsOf(keepers []string, before frontier.Frontier) (arrivals []arrival) {
	var passed frontier.Frontier // of arrivals that have left
	for _, a := range c.arrivals {
		passed = passed.Union(a.before)
		if left := slices.DeleteFunc(a.keepers, func(id string) bool { return !slices.Contains(keepers, id) }); len(left) > 0 {
			arrivals, before, passed = append(arrivals, arrival{left, passed}), before.Minus(passed), nil
		}
	}
	come := slices.DeleteFunc(slices.Clone(keepers), func(id string) bool { return slices.Contains(c.keepers, id) })
	if len(come) > 0 && len(c.keepers) > 0 {
		arrivals = append(arrivals, arrival{come, before})
	}
	return arrivals
}

// unsharedWith is the part of a debt that none of the keepers in view shares.
func (c company) unsharedWith(inView func(id string) bool, debt frontier.Frontier) frontier.Frontier {
	isEarly := func(id string) bool {
		return inView(id) && !slices.ContainsFunc(c.arrivals, func(a arrival) bool { return slices.Contains(a.keepers, id) })
	}
	if slices.ContainsFunc(c.keepers, isEarly) {
		return nil
	}
	var before frontier.Frontier
	for _, a := range c.arrivals {
		if before = before.Union(a.before); slices.ContainsFunc(a.keepers, inView) {
			return debt.Intersect(before)
		}
	}
	return debt
}

// Company encodes that, the last epochs and the reminders, for the node's next run. A keeper is always with itself, and needs no list.
func (b *Barrier) Company() []byte {
	c := b.side
	if slices.Contains(c.keepers, b.self) {
		c = company{}
	}
	saved := wire.AppendList(nil, c.keepers, func(id string, to []byte) []byte { return wire.AppendBytes(to, id) })
	saved = wire.AppendList(b.unmerged().Append(c.shared.Append(saved)), b.excuses.lastEpochs(b.opening), lastEpoch.append)
	return wire.AppendList(wire.AppendList(saved, b.remindersToSave(), reminder.append), c.arrivals, arrival.append)
}

// ResumeCompany goes with Resume.
func (b *Barrier) ResumeCompany(saved []byte) {
	r := wire.NewReader(saved)
	c := company{keepers: r.Texts(), shared: frontier.Read(r), unmerged: frontier.Read(r)}
	var earlier []lastEpoch
	if r.Len() > 0 { // an earlier release saved none
		earlier = wire.ReadList(r, readLastEpoch)
	}
	var reminders []reminder
	if r.Len() > 0 {
		reminders = wire.ReadList(r, readReminder)
	}
	if r.Len() > 0 {
		c.arrivals = wire.ReadList(r, readArrival)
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
	b.side.shared = b.due.Minus(b.reach)
	keepers := make([]string, 0, len(v.Whole))
	for _, m := range v.Whole {
		if m == v.Self || !b.absent.split(now, m.ID) {
			keepers = append(keepers, m.ID)
		}
	}
	if !slices.Equal(keepers, b.side.keepers) {
		b.side.arrivals = b.side.arrivalsOf(keepers, b.named.Minus(b.exempt).Minus(b.opening.Own()))
		b.side.keepers = keepers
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
	if len(b.missing) == 0 || len(b.side.keepers) == 0 || slices.Contains(b.side.keepers, b.self) {
		return nil
	}
	return b.side.unsharedWith(inView, b.due.Minus(b.reach).Minus(b.side.shared))
}
