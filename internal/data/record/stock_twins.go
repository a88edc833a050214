package record

import (
	"slices"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A stock's twins are taken back as a counter's are, share by share. Each correction is a line of the
// ledger and a tally, of one name. See recount.go and journal/decisions/stock.md.

// A move is the units that a command has added to one share, or taken if they are negative.
type move struct {
	share uint32 // see Holder.digest
	units int64
}

func (h Holder) digest() uint32 { return uint32(xxh3.Hash(h.Append(nil))) }

func (m move) append(b []byte) []byte {
	return wire.AppendInt(wire.AppendUint(b, uint64(m.share)), m.units)
}

func readMove(r *wire.Reader) move { return move{uint32(r.Uint()), r.Int()} }

var stockDigest = new(stockBase(nil)).digest()

// AddMoves is Add for an op that has changed a stock's ledger.
func (c *Counting) AddMoves(key []byte, before, after Ledger, seq uint64) {
	i := c.of(key)
	moves := c.counts[i].moves
	for _, share := range after {
		m := move{share.digest(), share.Balance()}
		if was := before.share(m.share); was != nil {
			m.units -= was.Balance()
		}
		if j := slices.IndexFunc(moves, func(earlier move) bool { return earlier.share == m.share }); j >= 0 {
			moves[j].units += m.units
		} else if m.units != 0 {
			moves = append(moves, m)
		}
	}
	c.counts[i], c.seqs[i] = Count{Key: key, tally: stockDigest, moves: moves}, seq
}

func (g Ledger) share(digest uint32) *Share {
	if i := slices.IndexFunc(g, func(s Share) bool { return s.digest() == digest }); i >= 0 {
		return &g[i]
	}
	return nil
}

// A Correction is what has yet to be undone of some twins' moves.
type Correction struct {
	Share
	Units int64 // to add to the share, or to take if they are negative
	// Origin is the same on every host, so two hosts' corrections join as one.
	Origin frontier.Origin
}

// maxLedgerBytes leaves room for corrections. An app's command is refused once a ledger has passed
// the size of a value, since it might run twice. So only the resends from before then have to fit.
const maxLedgerBytes = 4 * MaxValueBytes

// undo is what takes m back, as a part of the correction with that name. Like a ledger's line, it counts units.
func (m move) undo(name Digest, ranked bool) tally {
	if name = name.With(uint64(m.share)); ranked && m.units > 0 {
		name = name.With(1)
	}
	return tally{origin: originNamed(name), count: uint64(max(m.units, -m.units)), sum: wide{low: -m.units}}
}

// Corrections lists those that an Uncount finds due on a stock.
func (s State) Corrections(op *Op) (due []Correction) {
	ledger, winner := s.Ledger(), s.winner()
	for _, b := range s.lacked(op, winner) {
		if share := ledger.share(b.share); share != nil {
			due = append(due, Correction{*share, b.sum.low - winner.tally(b.origin, 0).sum.low, b.origin})
		}
	}
	return due
}

// Corrected is WithLedger for a ledger that has yet to get some corrections. Each may be a part of what is due.
// If by is an Uncount, the rest becomes a debt.
func (s State) Corrected(g Ledger, made []Correction, by *Op, w Write) (next State, hidden []Sibling, r Result) {
	var named []tally
	for _, c := range made {
		g.Move(c.Holder, c.Origin, c.Units)
		l := g.line(c.Holder, c.Origin)
		named = append(named, tally{origin: c.Origin, count: uint64(l.added + l.taken), sum: wide{low: l.added - l.taken}})
	}
	if by.Kind == Uncount {
		named = append(named, g.owe(s.lacked(by, s.winner()))...)
	}
	if len(named) == 0 {
		return s, nil, Result{Status: Skipped}
	}
	return s.withLedger(g, named, by, w)
}
