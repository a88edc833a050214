package record

import (
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A stock is a counter on a base that every island makes alike, and that outranks any other. So stocks add up in
// a merge, and no write replaces one. The value of that base is the Ledger. See journal/decisions/stock.md.
const (
	stockOrigin = blankOrigin - 1
	stockStamp  = lastStamp + 1
)

func stockBase(ledger []byte) base {
	return base{dot: frontier.Dot{Origin: stockOrigin, Seq: 1}, stamp: stockStamp, value: ledger, exists: true}
}

var stockRank = string(new(stockBase(nil)).rank().appendPrefix(nil))

// IsStock reports whether a version is that of a stock.
func IsStock(version string) bool { return strings.HasPrefix(version, stockRank) }

// MaxUnits is the most that one command may add to a share, or take.
const MaxUnits = 1_000_000_000

// MovesStock reports whether an Op of this kind can change a stock.
func (k Kind) MovesStock() bool { return k >= Supply && k <= Reclaim }

// A Delivery is units for a site's share. With no site, they are for that of the app's node.
type Delivery struct {
	Site  string
	Units int64
}

// SupplyOp adds to a stock, which it makes if the key is missing.
func SupplyOp(key []byte, deliveries ...Delivery) Op {
	return Op{Kind: Supply, Key: key, Value: wire.AppendList(nil, deliveries, func(d Delivery, b []byte) []byte {
		return wire.AppendInt(wire.AppendBytes(b, d.Site), d.Units)
	})}
}

// PutOp adds units to the share of the app's site, if the stock is present or absent.
func PutOp(key []byte, units int64, cond Cond) Op {
	op := SupplyOp(key, Delivery{Units: units})
	op.Cond = cond
	return op
}

// Deliveries are those of a Supply.
func (op *Op) Deliveries() []Delivery {
	return wire.ReadList(wire.NewReader(op.Value), func(r *wire.Reader) Delivery { return Delivery{r.Text(), r.Int()} })
}

func (a *base) isStock() bool { return a.dot.Origin == stockOrigin }

// Ledger is nil unless s is a stock.
func (s State) Ledger() Ledger {
	if winner := s.winner(); winner.base.isStock() {
		return ReadLedger(winner.base.value)
	}
	return nil
}

// UnitsBySite is nil unless s is a stock.
func (s State) UnitsBySite() (units map[string]int64) {
	for _, share := range s.Ledger() {
		if units == nil {
			units = map[string]int64{}
		}
		units[share.Site] += share.Left()
	}
	return units
}

// WithLedger gives a stock, or a key with no value, its next ledger as the write w. Its results are like Apply's.
func (s State) WithLedger(g Ledger, by *Op, w Write) (next State, hidden []Sibling, r Result) {
	return s.withLedger(g, nil, by, w)
}

func (s State) withLedger(g Ledger, corrections []tally, by *Op, w Write) (next State, hidden []Sibling, r Result) {
	stock := Sibling{base: stockBase(g.Encode())}
	if size := len(stock.base.value); g.overflows() || size > maxLedgerBytes || size > MaxValueBytes && by.Kind != Uncount {
		return s, nil, Result{Status: Overflow}
	}
	v := s.view()
	if r.Existed = v.winner.base.isStock(); r.Existed {
		stock.tallies = v.winner.tallies
	}
	if corrections != nil {
		stock.tallies = mergeTallies(stock.tallies, corrections)
	}
	r.Number, w.Stamp = g.Total(), max(w.Stamp, s.Stamp())
	change := Op{Kind: Incr, Delta: r.Number - stock.total().low, Several: by.Several, Absent: by.Absent}
	stock = stock.incremented(&change, w, true, nil)
	stock.ties = s.tiesAfter(&change, w.Dot, v.winner)
	return s.with(w.Dot, append(s.heads(), stock)...), v.losing(), r
}

// NamesStock reports whether a stock has been encoded against t.
func (t *Table) NamesStock() bool {
	for i := range t.len() {
		if t.at(i) == uint64(stockOrigin) {
			return true
		}
	}
	return false
}
