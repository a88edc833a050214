package store

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// followHolds is for each row that is judged.
func (c *collections) followHolds(m *members, row []byte, state record.State, births []frontier.Dot) {
	had := m.holds != nil
	switch m.holds = m.holds.Following(row, state, births); {
	case !had && m.holds != nil:
		c.holding.Insert(m.key)
	case had && m.holds == nil:
		c.holding.Delete(m.key)
	}
}

// A HoldSweep goes once through a store's holds. Its zero value is at the start.
type HoldSweep struct{ key, row string }

// Next gives the receipts of some holds from before a time. It takes a bounded time, and is at the start again once it is done.
func (w *HoldSweep) Next(s *Store, before int64) (ops []record.Op, done bool) {
	defer s.mu.read().RUnlock()
	looks, from := collection.MaxSettlements, *w
	*w = HoldSweep{}
	s.collections.holding.Ascend(from.key, func(key string) bool {
		if key != from.key {
			from.row = ""
		}
		var receipts []collection.Settlement
		for row, holds := range s.collections.byKey[key].holds.From(from.row) {
			if looks--; looks < 0 {
				*w = HoldSweep{key, row}
				break
			}
			if i := slices.IndexFunc(holds, func(h record.RowHold) bool { return h.Keeps && h.Stamp < before }); i >= 0 {
				receipts = append(receipts, collection.Settlement{Try: holds[i].Try, Handed: true})
			}
		}
		if len(receipts) > 0 {
			ops = append(ops, collection.SettleOp(record.TypeList, []byte(key), receipts))
		}
		return looks >= 0
	})
	return ops, looks >= 0
}
