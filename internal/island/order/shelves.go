package order

import (
	"bytes"
	"time"

	"atoll/internal/data/record"
)

// PackingTime is how long a CarriedOutOp keeps a host shelving every expired write, since the file may get any of them.
const PackingTime = 5 * time.Second

// shelve comes before a write replaces a row's expired ones; see record/shelf.go. Only an island that is cut off can have renewed
// them, and only the collection that it had as it left, or that a file has brought it. So a member needs one shelf for each parting, however often it expires.
func (s *sequencer) shelve(st *step, o *opened, row record.State) {
	if s.Parting == nil || s.Parting() == 0 || o.kind == record.TypeStream { // no entry is written twice
		return
	}
	for i, expired := range o.head.Expired(o.kind, row, s.write(st.writer)) {
		parting := s.lastParting()
		if s.clock.Now < s.packsUntil {
			parting = uint64(record.Digest(expired.Dot.Origin).With(expired.Dot.Seq))
		}
		op := record.ShelfOp(st.op.Key, parting, i, expired)
		switch a := &s.ahead; {
		case !s.Latest(op.Key).Meets(&op):
		case len(op.Value) > record.MaxShelfBytes: // a needless conflict is better than a record that no node can read
			s.add(st.op.Key, record.State{}, []record.Sibling{expired})
		case a.phase == notAhead && s.builder.Size()-s.sizeBefore+op.Size() > maxEncodedBytes/4:
			a.needed = true
		case a.phase == gathering && !a.written.Has(expired.Dot):
			a.shelves = append(a.shelves, step{op: op, writer: st.writer})
		default:
			s.fillShelf(&step{op: op, writer: st.writer})
		}
	}
}

// lastParting changes whenever another island may have taken a copy of a key.
func (s *sequencer) lastParting() uint64 { return s.Parting() + uint64(s.next.Origin) + s.carriedOut }

// partingOfCounts is for Op.Parting. It lasts through the merge, which may bring the renewal late.
func (s *sequencer) partingOfCounts() uint32 {
	if s.Parting == nil || s.Parting() == 0 && (s.Unheard == nil || !s.Unheard()) {
		return 0
	}
	parting := s.lastParting()
	if s.clock.Now < s.packsUntil {
		parting += s.builder.Next().Seq
	}
	return uint32(record.Digest(0).With(parting)) | 1
}

// noteCarriedOut runs a CarriedOutOp. No record need keep it, since the next host has shelves of its own.
func (s *sequencer) noteCarriedOut(st *step) record.Result {
	s.carriedOut, s.packsUntil = uint64(record.Digest(s.carriedOut).With(1)), s.clock.Now+PackingTime.Milliseconds()
	s.add(st.op.Key, record.State{}, nil)
	return record.Result{}
}

func (s *sequencer) fillShelf(st *step) {
	if next, _, result := s.Latest(st.op.Key).Apply(st.op, s.write(st.writer)); result.Status == record.Applied {
		s.add(st.op.Key, next, nil)
	}
}

// unshelve runs the Tidy of a shelf.
func (s *sequencer) unshelve(st *step) record.Result {
	key := record.Owner(st.op.Key)
	head := &s.lookAt(&step{op: record.OpenOp(record.TypeHash, key, 1), writer: st.writer}).head
	s.contest(key, head)
	shelf := s.state(st)
	if !shelf.Shows() {
		return record.Result{}
	} else if !s.mayTidy(st, key, head) || head.Awaits(record.TypeShelf, shelf) && st.op.Delta != head.TidyOp(nil).Delta {
		return record.Result{Status: record.Skipped}
	}
	next, row, losers := head.Unshelve(s.state(st), s.write(st.writer))
	if s.add(st.op.Key, next, nil); losers == nil {
		return record.Result{}
	}
	t, _, _ := record.SplitRowKey(row)
	if head.HasAdded(t, s.Latest(row), &losers[0]) {
		return record.Result{}
	}
	if value, exists := s.shownValue(head, row); !exists || t != head.Type || !bytes.Equal(value, losers[0].Conflict().Value) {
		s.add(row, record.State{}, losers)
	}
	return record.Result{}
}
