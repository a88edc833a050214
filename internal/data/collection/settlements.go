package collection

import (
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

func (s Settlement) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(wire.AppendFixed(s.Try.Append(b), s.Epoch), s.Handed), s.Once)
}

func readSettlement(r *wire.Reader) Settlement {
	return Settlement{record.ReadTryName(r), r.Fixed(), r.Bool(), r.Bytes()}
}
