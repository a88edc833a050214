package fresh

import (
	"slices"
	"strings"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

// A reminder is the lastEpoch of a node that left the view with a failed or stalled disk, or too soon to say, and so may not have saved it.
// Keepers save it and pass it on in their accounts, so it reaches the node's next run no later than the epoch's records do.
type reminder struct {
	node string
	boot uint64
	lastEpoch
	// hasty says that it left too soon to say, and perhaps was never in the epoch. It has then shown nothing unsaved,
	// since a node first has its bad disk in the view for long.
	hasty bool
}

// hastyMark comes before the node in the encoding of such a reminder.
const hastyMark = "\x01"

// maxEpochs keeps adverts small. Further reminders name only their node, which then excuses nothing without an alibi.
const maxEpochs = 8

// remindAfter is less than a node takes to restart and find out whether it is in a split.
const remindAfter = MaxAge / 2

// anyOf stands for the node in a reminder of a whole site. That lasts until no node is absent.
func anyOf(site string) string { return "\x00" + site }

func (m reminder) append(b []byte) []byte {
	if m.hasty {
		m.node = hastyMark + m.node
	}
	return m.lastEpoch.append(wire.AppendFixed(wire.AppendBytes(b, m.node), m.boot))
}

func readReminder(r *wire.Reader) reminder {
	node, hasty := strings.CutPrefix(r.Text(), hastyMark)
	return reminder{node, r.Fixed(), readLastEpoch(r), hasty}
}

func (m reminder) equal(other reminder) bool {
	return m.node == other.node && m.boot == other.boot && m.hasty == other.hasty && slices.Equal(m.records, other.records)
}

// reviewReminders takes a changed view, once its accounts have been read.
func (b *Barrier) reviewReminders(now time.Duration, last, v *view.View) {
	if v.Absent == 0 { // the others have been forgotten
		b.reminders = slices.DeleteFunc(b.reminders, func(m reminder) bool { return v.Member(m.node) == nil })
	}
	for _, m := range b.leftUnsaved(now, last, v) {
		m.lastEpoch = lastEpochOf(b.opening)
		b.keepReminder(v, m)
	}
	for _, p := range b.accounts.others {
		for _, m := range p.reminders {
			b.keepReminder(v, m)
			ofLastRun := m.node == b.self && m.boot != v.Self.Boot
			if ofLastRun || m.node == anyOf(v.Self.Site) {
				b.heed(m.lastEpoch)
			}
			if ofLastRun && !m.hasty {
				b.reminded = append(b.reminded, []string{m.host, m.standby})
			}
		}
	}
}

// TakeReminded gives the host and the standby of each epoch in which an earlier run may have shown what it could not save.
// Both are "" if the epoch is unknown.
func (b *Barrier) TakeReminded() (leaders [][]string) {
	leaders, b.reminded = b.reminded, nil
	return leaders
}

// remindersToSave adds one for each member that would need it if this node crashed, and so did not see it leave.
func (b *Barrier) remindersToSave() []reminder {
	all := slices.Clip(b.reminders)
	for _, m := range b.absent.view.Members {
		if m.MayNotSave() && m.ID != b.self && !b.opening.Epoch.None() {
			next := reminder{node: m.ID, boot: m.Boot}
			if len(all) < maxEpochs {
				next.lastEpoch = lastEpochOf(b.opening)
			}
			all = append(all, next)
		}
	}
	return all
}

// leftUnsaved picks the nodes that v has lost, and whose disks may not name the followed epoch.
func (b *Barrier) leftUnsaved(now time.Duration, last, v *view.View) (unsaved []reminder) {
	var hasty, sites []reminder // have at no time been in the epoch for long enough to report a stall
	for was := range last.NotIn(v) {
		if b.opening.Epoch.None() || v.Member(was.ID) != nil {
			continue
		}
		if a := b.absent.byNode[was.ID]; was.MayNotSave() {
			unsaved = append(unsaved, reminder{node: was.ID, boot: was.Boot})
		} else if dueAt := b.followedAt + MaxAge; a.leftAt < dueAt && now >= dueAt && a.backAt > max(b.followedAt, now-MaxAge) {
			hasty = append(hasty, reminder{node: was.ID, boot: was.Boot, hasty: true})
			if site := (reminder{node: anyOf(was.Site)}); !slices.ContainsFunc(sites, site.equal) {
				sites = append(sites, site)
			}
		}
	}
	if len(hasty) > maxEpochs { // if a link flaps, it has no room for a reminder of each node behind it
		return append(unsaved, sites...)
	}
	return append(unsaved, hasty...)
}

func (b *Barrier) keepReminder(v *view.View, m reminder) {
	if v.Absent == 0 || v.Member(m.node) != nil || slices.ContainsFunc(b.reminders, m.equal) {
		return
	}
	if len(b.reminders) >= maxEpochs {
		m.lastEpoch = lastEpoch{}
	}
	i := slices.IndexFunc(b.reminders, func(old reminder) bool { return old.node == m.node && old.unknown() && old.hasty == m.hasty })
	if i < 0 {
		b.reminders = append(b.reminders, m)
	} else if b.reminders[i].boot != m.boot { // one serves for all of a node's runs
		b.reminders[i].boot = 0
	}
}

// heed takes an epoch as if the last run had saved it.
func (b *Barrier) heed(e lastEpoch) {
	if x := &b.excuses; x.stranger(e.host) && x.stranger(e.standby) && !slices.ContainsFunc(x.earlier, e.within) {
		x.earlier, x.unearned = append(x.earlier, e), x.unearned.Union(e.among(b.exempt))
	}
}

// dueReminders drops those that their nodes have had time to hear, and gives a copy of those that this node must tell.
// The host's word will do while it is a member, since a node that returns gets its advert along with this one's.
// It sees the same nodes leave, so it has remindAfter to say so.
func (b *Barrier) dueReminders(now time.Duration) []reminder {
	b.reminders = slices.DeleteFunc(b.reminders, func(m reminder) bool {
		a := b.absent.byNode[m.node]
		return a.back && now-a.backAt > alibiLife
	})
	due := slices.Clone(b.reminders)
	i := slices.IndexFunc(b.accounts.others, func(p posted) bool { return p.by.ID == b.opening.Epoch.Host })
	if i < 0 {
		return due
	}
	due = slices.DeleteFunc(due, func(m reminder) bool { return slices.ContainsFunc(b.accounts.others[i].reminders, m.toldBy) })
	if len(due) == 0 {
		b.hostToldAt = now
	}
	if now-b.hostToldAt < remindAfter {
		return nil
	}
	return due
}

func (m reminder) toldBy(other reminder) bool {
	return m.node == other.node && (m.boot == other.boot || other.boot == 0) && (m.hasty || !other.hasty) && m.within(other.lastEpoch)
}
