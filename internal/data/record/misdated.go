package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
)

// A Misdating is what an island learns when a merge drops its clock. Stamps cannot be mended, since states must
// join alike everywhere. But a value that has lost only by that clock's error can be restored.
type Misdating struct {
	Records frontier.Frontier // that were stamped by the dropped clock
	Lead    int64             // of that clock; negative if it was behind
	Now     int64             // by the other clock
	// Whole says that no island is still away. A restore is stamped now, and could beat a later write of one.
	Whole bool
}

// sureBy is more than an uncertain write can be stamped after its session's next, under the default timeout.
const sureBy = 2000

// trueStamp is that of the base of s, by the other clock.
func (m *Misdating) trueStamp(s *Sibling) int64 {
	if m.Records.Has(s.base.dot) {
		return s.base.stamp - m.Lead
	}
	return s.base.stamp
}

// Reorder gives the op that restores the latest Set or Del of a key, if that has lost, and nobody has written the key since.
// It leaves a loser that is a counter or has a deadline by the dropped clock, and any key with a stamp that neither clock explains.
func (m *Misdating) Reorder(s State, key func() []byte) (_ Op, ok bool) {
	if !s.Forked() || slices.ContainsFunc(s.siblings, func(a Sibling) bool {
		return a.isOpaque() || len(a.life.orNone().pins) > 0 || m.trueStamp(&a) > m.Now
	}) {
		return Op{}, false
	}
	groups := group(s.siblings)
	winner := &groups[0]
	latest := slices.MaxFunc(groups, func(a, b Sibling) int { return cmp.Compare(m.trueStamp(&a), m.trueStamp(&b)) })
	switch {
	case m.trueStamp(&latest) <= m.trueStamp(winner)+sureBy, !m.Whole && winner.base.stamp < m.Now, IsRow(key()),
		len(latest.tallies) > 0, latest.life.isMarked(), latest.life.did(expired), latest.deadline() != 0 && m.Records.Has(latest.Dot):
		return Op{}, false
	}
	op := RestoreIfOp(key(), []byte(s.Version()), []byte(latest.version()))
	op.Delta = reorders
	return op, true
}

// keepDeadline gives next, which has restored a loser of s, the deadline that the loser had.
func (s State) keepDeadline(loser *base, next *Sibling) {
	for _, c := range s.view().cells {
		if kept := c.life.timer; c.base.id() == loser.id() && kept.deadline != 0 {
			next.life = timedLife(firstTimer(next.Dot, kept.deadline, kept.setting))
		}
	}
}
