package order

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// An island may have gone on without a host and its standby, and gets that standby's tail later. No node can tell
// whether it was saved, so it is kept. But by the rule of merges, a SET in it would beat the increments that the
// island has confirmed since, though its condition was tested before them.
//
// So the host first restores each such count over that SET, which goes to the history. See journal/decisions/late-tails.md.

// isLate is false for the tail of an island that had its own host until the merge, whose writes are rightly concurrent.
func (h *Host) isLate(now time.Duration, b record.Batch) bool {
	return !h.concurrent(now).HasRange(b.Range)
}

// Outlast takes the last batches of the host's own log, if it has crashed with them and its island may have gone on. Call it before the first Step.
func (h *Host) Outlast(batches []record.Batch) { h.lateTails = batches }

// outlastTails proposes the restores that the late tails call for.
func (h *Host) outlastTails(now time.Duration) {
	if len(h.lateTails) == 0 {
		return
	}
	h.begin(h.MeshTime(now))
	h.clock = h.Clock(now)
	for _, b := range h.lateTails {
		h.outlast(b)
	}
	h.lateTails = nil
	if b, ok := h.finish(); ok {
		h.restores = h.restores.Add(b.Range)
		h.propose(now, b)
	}
}

func (s *sequencer) outlast(tail record.Batch) {
	entries, records := slices.Collect(tail.Entries), frontier.Of(tail.Range)
	for i, e := range entries {
		restore := step{op: record.Op{Key: e.Key}, carries: true, carried: e.State}
		op, loser, ok := s.state(&restore).Clone().Outlast(e.Key, records)
		if !ok {
			continue
		}
		restore.op, restore.writer = op, loser.Writer
		s.request, s.veto = append(openFor(restore, entries[i+1:]), restore), record.Applied
		s.turns.take(session.Turn{}, loser.Writer)
		s.turns.stamp = loser.Stamp
		if start := s.mark(); !s.runAll(s.request) {
			s.takeBack(start)
		}
	}
}

// openFor gives the Open that a step on a row needs, with the head that was logged after that row.
func openFor(st step, rest []record.Entry) []step {
	if !record.IsRow(st.op.Key) {
		return nil
	}
	t, key, _ := record.SplitRowKey(st.op.Key)
	open := step{op: record.OpenOp(t, key, 1), writer: st.writer}
	if i := slices.IndexFunc(rest, func(e record.Entry) bool { return bytes.Equal(e.Key, key) }); i >= 0 {
		open.carries, open.carried = true, rest[i].State
	}
	return []step{open}
}
