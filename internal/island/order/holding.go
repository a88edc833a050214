package order

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A holding is what a request's keeper has of one collection. In a merge, that can be less than its host has.
type holding struct {
	keeper record.Writer
	held   frontier.Frontier // of the logs that may have written the collection
	spared frontier.Frontier // it lacks these records, but they have not changed the collection, or are gone for good
}

func (h *holding) append(b []byte) []byte {
	return h.spared.Append(h.held.Append(wire.AppendFixed(b, uint64(h.keeper))))
}

func readHolding(r *wire.Reader) *holding {
	return &holding{keeper: record.Writer(r.Fixed()), held: frontier.Read(r), spared: frontier.Read(r)}
}

// holdingFor is nil for an op that does not depend on that. unmerged is the records of the island that the keeper lacks.
func (q *Requester) holdingFor(op *record.Op, unmerged frontier.Frontier, hostLacks bool) *holding {
	if op.Kind != record.AddEntry && op.Kind != record.Declare || len(unmerged) == 0 && !hostLacks {
		return nil
	}
	named := q.Replica.Store().State(op.Key).Past().Union(unmerged)
	held := q.Replica.Held().Intersect(wholeLogs(named.Union(q.current.own)))
	unheld := named.Minus(held).Minus(q.current.own)
	coming, away := q.Lacks(op.Key, unheld)
	return &holding{keeper: q.Floors.Own, held: held, spared: unheld.Minus(coming).Minus(away)}
}

// wholeLogs is all the records of the origins that have any in f.
func wholeLogs(f frontier.Frontier) frontier.Frontier {
	logs := slices.Clone(f)
	for i := range logs {
		logs[i].First, logs[i].Last = 1, math.MaxInt64
	}
	return slices.Compact(logs)
}

// lackedBy is those of a key's records that a step's keeper is without.
func (s *sequencer) lackedBy(st *step, records frontier.Frontier) frontier.Frontier {
	if st.holding == nil {
		return nil
	}
	return records.Minus(st.holding.held).Minus(st.holding.spared).Minus(s.own)
}
