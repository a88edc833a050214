package server

import (
	"bytes"
	"slices"
	"sync/atomic"

	"atoll/internal/api/guard"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// waves count the requests in flight, so that one can wait for those that started before it. The last takes new ones.
type waves []*atomic.Int64

// join counts a request. Its end must take 1 from the result.
func (w *waves) join() *atomic.Int64 {
	if len(*w) == 0 {
		w.cut()
	}
	last := (*w)[len(*w)-1]
	last.Add(1)
	return last
}

// cut gives the requests in flight so far.
func (w *waves) cut() waves {
	flying := slices.DeleteFunc(append(waves{}, *w...), func(n *atomic.Int64) bool { return n.Load() == 0 })
	*w = append(flying, new(atomic.Int64))
	return flying
}

func (w waves) landed() bool {
	return !slices.ContainsFunc(w, func(n *atomic.Int64) bool { return n.Load() > 0 })
}

// putInOrder puts the request of a client that has gone before its rivals. It reports false while it waits to learn how they end.
func (c *conn) putInOrder(f *flight) bool {
	if pending, changed := c.awaitsRivals(f); pending || !changed {
		return !pending
	}
	// A transfer or a RENAME leaves a key to its rival only if that is saved.
	if f.earlier == nil && slices.ContainsFunc(f.request.Ops, func(op record.Op) bool { return op.Several && (op.Kind.Counts() || op.Kind == record.Copy) }) {
		f.earlier = c.server.flying.cut()
	}
	if !f.earlier.landed() && c.now < f.request.Deadline-c.server.hold/2 {
		return false
	}
	c.sift(f, func(_ *call, ops []record.Op) []record.Op {
		kept := c.beneathRivals(f, slices.Clone(ops))
		c.giveWay(f, missing(ops, kept))
		return kept
	})
	return true
}

// beneathRivals gives the ops that leave a command's keys as if it had come first. If what it would have read is gone, it comes last, as in Redis.
// So it does if only a part would be left and that order may be impossible, since the part might fit no order at all.
// But if that could erase a rival, it is left out whole.
func (c *conn) beneathRivals(f *flight, ops []record.Op) (kept []record.Op) {
	rivals, since := &c.server.rivals, f.sent.quietSince
	moved := make([]int, 0, len(ops)+1) // where in kept each op's part starts
	var reordered, unsure, cut bool     // cut says that an op is left out for a rival that may not hide it
	erases := false
	sentAfter := f.sent.after()
	if ops[0].Kind == record.Open && int(ops[0].Delta) == len(ops) { // the members of one collection merge one by one in any case
		sentAfter = since
	}
	for i := range ops {
		if ops[i].Kind.ForStream() && c.undoesLater(f, &ops[i]) {
			ops[i].Value, _ = stream.WithoutTrim(ops[i].Value)
		}
	}
	var hidden []byte // a collection that a rival has replaced
	for _, op := range ops {
		moved = append(moved, len(kept))
		if op.Row && hidden != nil && bytes.Equal(record.Owner(op.Key), hidden) {
			continue
		}
		ahead, certainty := guard.Ahead{}, guard.Sure
		if may, _ := c.overtaken(f, &op); may {
			ahead, certainty = rivals.Recount(f.sent.Writer, &op, since)
		}
		if certainty == guard.Sure && ahead.Spares(&op) {
			kept = append(kept, op)
			continue
		}
		erases = erases || c.erasesRival(f, ops, &op)
		switch hides := f.earlier.landed() && rivals.Hides(f.sent.Writer, &op, sentAfter); {
		case hides && op.Kind == record.Open:
			hidden, kept, reordered = op.Key, append(kept, op), true
		case op.Kind == record.Require, op.Kind == record.Declare, op.Kind == record.Remove && (op.Delta > 0 || op.Several),
			op.Kind == record.Push && op.Cond == record.Derived:
			return c.lastOrNone(f, ops)
		case hides:
			reordered = true
		case rivals.Hides(f.sent.Writer, &op, since):
			if cut = true; op.Kind == record.Open {
				hidden, kept = op.Key, append(kept, op)
			}
		case op.Kind == record.Open, op.Kind == record.Copy, op.Kind == record.Remove, op.Kind == record.Gather, op.Kind.PicksRows(): // a RENAME without it would lose the value
			return c.lastOrNone(f, ops)
		case certainty != guard.Sure && op.Kind.Counts() && (len(ops) > 1 || !erases): // the rival may have failed, or built on the old count
			kept = append(kept, op)
		default:
			later, _ := rivals.Recount(f.sent.Writer, &op, sentAfter)
			beneath := ahead.Beneath(nil, op)
			unsure, cut = unsure || later != ahead, cut || certainty != guard.Sure || beneath == nil
			if reordered = true; certainty == guard.Sure {
				kept = append(kept, beneath...)
			}
		}
	}
	if (unsure || cut) && !erases && slices.ContainsFunc(kept, func(op record.Op) bool { return op.Kind.ChangesValue() && op.Kind != record.Open }) {
		return c.lastOrNone(f, ops)
	} else if cut {
		return nil
	}
	f.reordered = f.reordered || reordered
	moved = append(moved, len(kept))
	for i, op := range ops {
		if op.Kind == record.Require || op.Kind == record.Open {
			kept[moved[i]].Delta = int64(moved[i+int(op.Delta)] - moved[i])
		}
	}
	if ops[0].Kind == record.Guard && reordered {
		if len(kept) == 1 { // its rivals hide all of it, so its ID stays free for a retry
			return nil
		}
		kept[0].Delta, kept[0].Cond = int64(len(kept)-1), record.Derived
	}
	return kept
}

// lastOrNone is for a command that cannot be put before its rivals. It comes last, unless that could leave no trace of one.
func (c *conn) lastOrNone(f *flight, ops []record.Op) []record.Op {
	c.shieldRivals(f, ops)
	if slices.ContainsFunc(ops, func(op record.Op) bool { return c.undoesLater(f, &op) }) {
		return nil
	}
	return ops
}

// shieldRivals keeps scripts from undoing a SET or DEL that has got ahead of them.
func (c *conn) shieldRivals(f *flight, ops []record.Op) {
	f.shield(ops, func(op *record.Op) bool {
		return c.server.rivals.Hides(f.sent.Writer, op, f.sent.after()) || c.undoesLater(f, op)
	})
}

// shield lets scripts only read some of their keys. Only the host learns which keys a script writes, and it refuses one that writes those.
func (f *flight) shield(ops []record.Op, shields func(*record.Op) bool) {
	for i := range ops {
		if op := &ops[i]; op.Kind == record.Declare && shields(op) {
			op.Kind, f.shielded = record.Read, true
		}
	}
}

// undoesLater reports whether op could undo a write that was surely sent after it, and is not known to have failed.
func (c *conn) undoesLater(f *flight, op *record.Op) bool {
	if !c.server.rivals.Undoes(f.sent.Writer, op, f.sent.by) {
		return false
	}
	ahead, certainty := c.server.rivals.Recount(f.sent.Writer, op, f.sent.by)
	return certainty != guard.Sure || ahead != guard.Ahead{}
}

// erasesRival reports whether a command's op, if it came last, could undo a SET or DEL and leave no conflict.
// Only a value that is replaced leaves one; see spared.
func (c *conn) erasesRival(f *flight, ops []record.Op, op *record.Op) bool {
	set, deleted := c.server.rivals.Overwrote(f.sent.Writer, op, f.sent.quietSince)
	return deleted && op.Kind != record.Del || set && !slices.ContainsFunc(ops, func(own record.Op) bool {
		return (own.Kind == record.Set || own.Kind == record.Del || own.Kind == record.Copy || own.Kind == record.SetScore) && bytes.Equal(own.Key, op.Key)
	})
}
