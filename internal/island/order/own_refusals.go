package order

import (
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/stream"
	"atoll/internal/data/wire"
)

// undoFor takes the request back, since a command in it has met an error that Redis would not give; see refusal.IsOwn.
func (s *sequencer) undoFor(reply string) { s.veto, s.ownRefusal = record.Overran, reply }

// undoIfRefused follows a step of a transaction. A script's commands have their replies looked at where they are worded.
func (s *sequencer) undoIfRefused(op *record.Op, result record.Result) {
	switch {
	case result.Status == record.TooLong:
		s.undoFor("ERR " + record.ErrValueTooLong.Error())
	case op.Kind == record.Read && len(s.results) > 0: // the second of an LCS
		if len(s.results[len(s.results)-1].Old)*len(result.Old) > record.MaxLCSCells {
			s.undoFor("ERR " + record.ErrLCSTooLarge.Error())
		}
	case op.Kind == record.OnStream:
		s.undoIfStreamRefused(result.Old)
	case op.Kind == record.Select:
		if q := collection.ReadQuery(wire.NewReader(op.Value)); q == nil || q.By != collection.Stream {
			return
		}
		if found := collection.ReadFound(wire.NewReader(result.Old)); found != nil {
			for _, each := range found.Members {
				s.undoIfStreamRefused(each.Value)
			}
		}
	}
}

func (s *sequencer) undoIfStreamRefused(reply []byte) {
	if text := stream.ReadReply(reply).Refusal; refusal.IsOwn(text) {
		s.undoFor(text)
	}
}
