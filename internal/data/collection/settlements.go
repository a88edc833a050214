package collection

import (
	"cmp"
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A Settlement is a node's word on what became of the members that a try of a blocked pop has taken, or may have.
type Settlement struct {
	Try   record.TryName
	Epoch uint64 // that of its Waiter
	// Handed makes it a receipt: the client has them. Otherwise it is a release, and they go back.
	Handed bool
	Once   []byte // the key of the try's Guard, if it had one
}

// MaxSettlements bounds those of one op.
const MaxSettlements = 256

// SettleOp takes some to the host. A receipt goes to the key that has served its try, and a release to each key of the pop.
func SettleOp(t record.Type, key []byte, all []Settlement) record.Op {
	return Waiter{Errand: Settle, Settlements: all}.Op(t, key)
}

// Settled reports whether the ith of such an op is done for good. If not, it must be sent again: only another host may be able to tell.
func Settled(result record.Result, i int) bool {
	return result.Status == record.Applied && i < len(result.Old) && result.Old[i] != 0
}

// Op is the op of a Waiter that is no try.
func (w Waiter) Op(t record.Type, key []byte) record.Op {
	q := All(t, key)
	q.Limit = 0
	return record.Op{Kind: record.Select, Key: key, Value: w.Append(q.Append(nil)), Cond: record.Derived}
}

// Name is that of the try of w.
func (w Waiter) Name() record.TryName { return record.TryName{ID: w.ID, Call: w.Call} }

// Holder is that, or zero if w is nil or a move, whose members need no hold.
func (w *Waiter) Holder() record.TryName {
	if w == nil || w.Epoch == 0 {
		return record.TryName{}
	}
	return w.Name()
}

func (s Settlement) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(wire.AppendFixed(s.Try.Append(b), s.Epoch), s.Handed), s.Once)
}

func readSettlement(r *wire.Reader) Settlement {
	return Settlement{record.ReadTryName(r), r.Fixed(), r.Bool(), r.Bytes()}
}

// WaiterOf is nil unless op is a try of a pop that blocks.
func WaiterOf(op *record.Op) *Waiter {
	if op.Kind != record.Remove {
		return nil
	}
	r := wire.NewReader(op.Value)
	ReadQuery(r)
	return ReadWaiter(r)
}

// MarkPop completes the note that some ops leave under their ID, if they are a pop or a move.
func MarkPop(done *record.Note, ops int, op func(i int) *record.Op) {
	isMove := op(0).Kind == record.Select && ops > 2 && op(1).Kind == record.Push && op(1).Cond == record.Derived
	for i := range ops {
		if op(i).Kind != record.Remove && (!isMove || i > 1) {
			return
		}
	}
	done.OfPop, done.Try = true, WaiterOf(op(0)).Holder()
}

// HeldOp asks for a page of a key's held members, from the Next of the last one.
func HeldOp(key, from []byte) record.Op {
	return Waiter{Errand: ListHeld, From: from}.Op(record.TypeList, key)
}

// HeldMember is m as such a page has it. Its value is the item or the member's name, and its name says who holds it.
func HeldMember(t record.Type, m Member, by record.Write) Member {
	if t != record.TypeList {
		m.Value = []byte(m.Name)
	}
	return Member{Name: string(wire.AppendUint(wire.AppendInt(wire.AppendUint(nil, uint64(by.Writer)), by.Stamp), by.Dot.Seq)), Value: slices.Clone(m.Value)}
}

// HeldBy is the reverse of that, but for the origin.
func HeldBy(m Member) (by record.Write) {
	r := wire.NewReader([]byte(m.Name))
	by.Writer, by.Stamp, by.Dot.Seq = record.Writer(r.Uint()), r.Int(), r.Uint()
	return by
}

// NewestHeldFirst sorts those.
func NewestHeldFirst(a, b Member) int {
	x, y := HeldBy(a), HeldBy(b)
	return cmp.Or(cmp.Compare(y.Stamp, x.Stamp), cmp.Compare(y.Dot.Seq, x.Dot.Seq))
}
