package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
)

// A restore makes a stock only if its key has none, and that must hold across a merge, or units would be made twice.
// So each stock begins with a founding, which is a tally with its time. A restore's also has its units,
// as do the ledger's lines of that origin. They are void once the stock has an earlier founding.
//
//	count = stamp × foundings + founding
const (
	supplied = iota // by an app, with units of its own
	refilled        // by a restore whose last try may have run in another island
	filled          // by a restore
	voided
	foundings
)

// Foundings' origins follow this one, which stands for that of a stock from before disk format 7.
const firstFounding frontier.Origin = 0xfffffff0 << 32

func (t tally) founds() bool  { return t.origin>>32 == firstFounding>>32 }
func (t tally) refills() bool { return t.founds() && t.count%foundings == refilled }

// Again marks a restore's Supply as the repeat of one whose outcome is uncertain.
func (op *Op) Again() { op.Value = append(op.Value, refilled) }

// Founded is WithLedger for a key that is no stock yet.
func (s State) Founded(g Ledger, by *Op, w Write) (next State, hidden []Sibling, r Result) {
	t := tally{origin: firstFounding + 1 + w.Dot.Origin%(1<<32-1), count: uint64(max(w.Stamp, 1)) * foundings}
	if by.Cond == IfAbsent {
		for _, share := range g {
			share.lines[0].origin = t.origin
		}
		if t.count, t.sum = t.count+filled, (wide{low: g.Total()}); len(by.Value) > len(SupplyOp(nil, by.Deliveries()...).Value) {
			t.count -= filled - refilled
		}
	}
	return s.withLedger(g, []tally{t}, by, w)
}

// UnitsInDoubt is those of a stock that another island may have too, until all nodes have met.
func (s State) UnitsInDoubt() int64 {
	tallies := s.winner().tallies
	if i := slices.IndexFunc(tallies, tally.refills); i >= 0 {
		return tallies[i].sum.low
	}
	return 0
}

// Confirmed is WithLedger for a host that has met all nodes, and so ends that doubt.
func (s State) Confirmed(g Ledger, by *Op, w Write) (next State, hidden []Sibling, r Result) {
	var sure []tally
	for _, t := range s.winner().tallies {
		if t.refills() {
			t.count += filled - refilled
			sure = append(sure, t)
		}
	}
	return s.withLedger(g, sure, by, w)
}

// foldStock is fold's part for the tallies and ledgers of two writes of a stock.
func (s *Sibling) foldStock(other *Sibling) {
	all := mergeTallies(s.tallies, other.tallies)
	if slices.ContainsFunc(s.tallies, tally.founds) != slices.ContainsFunc(other.tallies, tally.founds) {
		all = mergeTallies(all, []tally{{origin: firstFounding, count: foundings}})
	}
	s.tallies, s.base.value = all, joinLedgers(s.base.value, other.base.value)
	var founders []*tally
	for i := range all {
		if all[i].founds() {
			founders = append(founders, &all[i])
		}
	}
	slices.SortStableFunc(founders, func(a, b *tally) int { return cmp.Compare(a.count/foundings, b.count/foundings) })
	for i, t := range founders {
		if how := t.count % foundings; i > 0 && how != supplied && how != voided {
			t.count, t.sum = t.count+voided-how, wide{}
			s.base.value = ReadLedger(s.base.value).without(t.origin).Encode()
		}
	}
}

// without takes back all that an origin has added.
func (g Ledger) without(o frontier.Origin) Ledger {
	for _, share := range g {
		if i, found := share.find(o); found {
			share.lines[i].taken = share.lines[i].added
		}
	}
	return g
}
