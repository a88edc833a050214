package check

import (
	"fmt"
	"time"
)

// A Sequel is what a node said later of an uncertain write: the answer to ATOLL.OUTCOME,
// or to a retry under ATOLL.ONCE. A retry that repeats an answer says Saved. One that
// runs is a write of its own, and says that the earlier attempt was not saved.
//
// Only a Set or an Incr is sure to have changed its key if it is Saved.
type Sequel struct {
	Session    *Session
	Index      int           // of the write in its session
	Start, End time.Duration // of the later command
	Node       uint16
	Saved      bool
}

// gatherSequels keeps each write's first sequel, and reports those that contradict it.
func (a *audit) gatherSequels(found *findings) error {
	a.sequels = map[*Op]*Sequel{}
	for i := range a.Sequels {
		s := &a.Sequels[i]
		if s.Index < 0 || s.Index >= s.Session.Len() || int(s.Node) >= len(a.Nodes) {
			return fmt.Errorf("sequel %d has an unknown write or node", i)
		}
		op := s.Session.at(s.Index)
		if op.Kind == Get || op.Outcome != Uncertain || s.Start < op.Start {
			return fmt.Errorf("sequel %d does not follow an uncertain write: %+v", i, *op)
		}
		found.constrain(CountOnce)
		first := a.sequels[op]
		if first != nil && first.Saved != s.Saved {
			found.report(CountOnce, s.End, int(op.Key), func() string {
				return fmt.Sprintf("%+v was settled both ways: saved is %v on %s at %v, and %v on %s at %v",
					*op, first.Saved, a.Nodes[first.Node], first.End, s.Saved, a.Nodes[s.Node], s.End)
			})
		} else if first == nil || s.End < first.End {
			a.sequels[op] = s
		}
	}
	return nil
}

// ruledOut reports whether an uncertain write was settled as not saved. It then counts as refused.
func (a *audit) ruledOut(op *Op) bool {
	s := a.sequels[op]
	return s != nil && !s.Saved
}

// confirm treats a write that was settled as saved like one that was read there and then.
func (a *audit) confirm(op *Op, w *write) {
	if s := a.sequels[op]; s != nil && (op.Kind == Set || op.Kind == Incr) {
		w.end, w.heldFrom = s.End, s.End
		w.holder = a.cohortOf(&Op{Start: s.Start, End: s.End, Node: s.Node})
	}
}
