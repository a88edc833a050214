package record

import (
	"bytes"
	"slices"
)

// A host runs a request's ops in order, into one batch, and each sees those before it. So a command
// of several steps, or a transaction, is only a list of ops. See journal/decisions/transactions.md.

// Group makes one command of ops. A Require among them that has no Delta yet comes to stand for all after it.
// Groups may be grouped again.
func Group(ops []Op) []Op {
	first := slices.IndexFunc(ops, func(op Op) bool { return op.Kind.ChangesValue() })
	several := slices.ContainsFunc(ops, func(op Op) bool { return op.Kind.ChangesValue() && !bytes.Equal(op.Key, ops[first].Key) })
	required := -1 // the last op that a Require stands for
	for i := range ops {
		op := &ops[i]
		if op.Kind == Require {
			if op.Delta == 0 {
				op.Delta = int64(len(ops) - i)
			}
			required = max(required, i+int(op.Delta)-1)
		}
		if i <= required {
			op.Derive()
		}
		op.Several = several && op.Kind.ChangesValue()
	}
	return ops
}

// Derive says that op rests on what its request has read.
func (op *Op) Derive() {
	if op.Cond == Always && (op.Kind == Set || op.Kind == Del || op.Kind == Copy) {
		op.Cond = Derived
	}
}
