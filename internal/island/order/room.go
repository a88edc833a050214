package order

import (
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A Shortage says how short of room a full store is. Each refuses all that the ones before it do.
type Shortage uint8

// The shortages, by what they refuse.
const (
	Full        Shortage = iota // what makes the store larger
	Overfull                    // a stream's deliveries and trimming adds too, which may pass the limit so that it can be drained
	NoValues                    // any new value, which may take more of the disk than the one that it replaces
	OnlyDeletes                 // increments too, since the disk has no room for the checkpoint that would clear its logs
	noShortage
)

// lacksRoom reports whether steps must be refused, since one needs room that a full store lacks.
// It passes over those under an ID, which may have run already: their guard asks for itself.
func (s *sequencer) lacksRoom(steps []step) bool {
	for i := 0; s.NoRoom != "" && i < len(steps); i++ {
		if st := &steps[i]; st.op.Kind == record.Guard {
			i += int(min(uint64(st.op.Delta), uint64(len(steps))))
		} else if s.Shortage >= s.refusedFrom(st) {
			return true
		}
	}
	return false
}

// refusedFrom is the least shortage that refuses a step. A kind that is not listed counts as growth.
func (s *sequencer) refusedFrom(st *step) Shortage {
	op := st.op
	switch op.Kind {
	case record.Del, record.Remove, record.Dismiss, record.End, record.Free, record.RaiseFloor, record.Prune, record.Tidy, record.Uncount,
		record.Ask, record.Read, record.Require, record.Select, record.ListShares, record.Open, record.Declare:
		return noShortage
	case record.Script, record.OnStream: // these ask as they run
		return noShortage
	case record.AddEntry: // and so does this
		return NoValues
	case record.Push: // a move may pass the limit, so that a queue can be drained
		p, _ := collection.ReadPush(op.Value)
		return growthUnless(len(p.Items) == 0, Overfull)
	case record.Expire, record.Take, record.Reclaim:
		return OnlyDeletes
	case record.Adopt:
		return growthUnless(op.Rescued() != nil, noShortage)
	case record.Supply:
		return growthUnless(op.Cond == record.IfPresent || s.state(st).Ledger() != nil, OnlyDeletes)
	case record.SetScore, record.AddScore, record.AddFloat:
		old, exists := s.state(st).Value(nil)
		if op.Kind == record.AddFloat {
			sum, _ := s.state(st).Edit(&op)
			exists = exists && len(sum) <= max(len(old), longestCount)
		}
		return growthUnless(exists || op.Cond == record.IfPresent, OnlyDeletes)
	case record.Append, record.SetRange:
		op.Value, _ = s.state(st).Edit(&op)
		op.Kind = record.Set
	case record.Fill:
		op.Kind, op.Cond = record.Set, record.IfAbsent
	case record.Set, record.Incr:
	default:
		return Full
	}
	op.WantOld = true
	switch _, _, result := s.state(st).Apply(op, s.write(st.writer)); {
	case result.Status == record.OtherType && op.Kind == record.Set && !st.op.WantOld && s.state(st).Meets(&op): // the collection that it replaces may be smaller
		return growthUnless(len(op.Value) <= longestCount, NoValues)
	case result.Status != record.Applied: // its key's state is logged even so
		return OnlyDeletes
	case op.Kind == record.Incr:
		return growthUnless(result.Existed, OnlyDeletes)
	default:
		return growthUnless(result.Existed && len(op.Value) <= len(result.Old), NoValues)
	}
}

// weighRow adds up the bytes of the rows that a stream's command makes in a full store, less the values that it removes.
// A removed row keeps its name until it is freed, which may be never.
func (s *sequencer) weighRow(row *step) {
	if s.NoRoom == "" {
		return
	}
	switch old, exists := s.state(row).Value(nil); {
	case exists && row.op.Kind == record.Del:
		s.streamGrowth -= len(old)
	case !exists && row.op.Kind == record.Set:
		s.streamGrowth += row.op.Size()
	}
}

// longestCount is the length of a total with a sign, 19 digits and 17 decimals.
const longestCount = 38

func growthUnless(staysAsLarge bool, then Shortage) Shortage {
	if staysAsLarge {
		return then
	}
	return Full
}
