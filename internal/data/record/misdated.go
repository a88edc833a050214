package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Misdating is what an island learns when a merge drops its clock. Stamps cannot be mended, since states must
// join alike everywhere. But a value that has lost only by that clock's error can be restored.
type Misdating struct {
	Records frontier.Frontier // that were stamped by the dropped clock
	Lead    int64             // of that clock; negative if it was behind
	// SureLead is the part of that which every stamp of those records has.
	SureLead int64
}

// Append appends the encoding of m.
func (m Misdating) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(m.Records.Append(b), m.Lead), m.SureLead)
}

// ReadMisdating is the reverse of Append.
func ReadMisdating(r *wire.Reader) Misdating { return Misdating{frontier.Read(r), r.Int(), r.Int()} }

// sureBy is more than an uncertain write can be stamped after its session's next, under the default timeout.
const sureBy = 2000

// stampOf is that of the base of s, less a lead if the dropped clock gave it.
func (m *Misdating) stampOf(s *Sibling, lead int64) int64 {
	if m.Records.Has(s.base.dot) {
		return s.base.stamp - lead
	}
	return s.base.stamp
}

// Reorder gives the op that restores the latest Set or Del of a key or member, with its increments, if that has lost and nobody
// has written the key since. It leaves a key with a pin, a collection's head, or a stamp that neither clock explains.
func (m *Misdating) Reorder(s State, key func() []byte, now int64) (_ Op, ok bool) {
	sure := func(a *Sibling) int64 { return m.stampOf(a, m.SureLead) }
	if !s.Forked() || slices.ContainsFunc(s.siblings, func(a Sibling) bool {
		return a.isOpaque() || a.base.isStock() || len(a.life.orNone().pins) > 0 || sure(&a) > now
	}) {
		return Op{}, false
	}
	winner := s.winner()
	latest := slices.MaxFunc(s.siblings, func(a, b Sibling) int { return cmp.Compare(sure(&a), sure(&b)) })
	if sure(&latest) <= sure(winner)+sureBy || latest.base.compare(&winner.base) >= 0 || latest.life.isArchived() || isOfStream(key()) {
		return Op{}, false
	}
	op := RestoreIfOp(key(), []byte(s.Version()), nil)
	op.Delta = m.stampOf(&latest, m.Lead)<<restoreBits | reorders
	for _, g := range group(s.Losing()) {
		if g.base.id() == latest.base.id() {
			op.Match = []byte(g.version())
		}
	}
	return op, op.Match != nil || winner.exists() && !IsRow(op.Key) // a member that has expired leaves its rival to show
}

func isOfStream(key []byte) bool {
	if !IsRow(key) {
		return false
	}
	t, _, _ := SplitRowKey(key)
	return t == TypeStream
}

// Dated is the stamp for op, on a host whose clock reads now. A restore from Reorder has the true time of
// its value, so that it beats no later write of an island that is still away.
func (op *Op) Dated(now int64) int64 {
	if stamp := op.Delta >> restoreBits; op.reorders() && stamp > 0 {
		return min(now, stamp)
	}
	return now
}

// keepDeadline gives next, which has restored a loser of s, the deadline that the loser had. That moves as far as op has moved its stamp.
func (s State) keepDeadline(op *Op, loser *base, next *Sibling) {
	for _, c := range s.view().cells {
		if kept := c.life.timer; c.base.id() == loser.id() && c.runs() && kept.deadline != 0 {
			if stamp := op.Delta >> restoreBits; stamp > 0 {
				kept.deadline = max(kept.deadline+stamp-loser.stamp, 1)
			}
			next.life = timedLife(firstTimer(next.Dot, kept.deadline, kept.setting))
		}
	}
}

// Opened puts an Open before each op on a row.
func Opened(ops []Op) (all []Op) {
	for _, op := range ops {
		if IsRow(op.Key) {
			t, key, _ := SplitRowKey(op.Key)
			all = append(all, OpenOp(t, key, 1))
		}
		all = append(all, op)
	}
	return all
}
