package record

import (
	"bytes"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A stock's twins are taken back as a counter's are, share by share. Each correction is a line of the
// ledger and a tally, both named after the twin. See twins.go and journal/decisions/stock.md.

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
	i := slices.IndexFunc(c.counts, func(earlier Count) bool { return bytes.Equal(earlier.Key, key) })
	if i < 0 {
		i, c.counts, c.seqs = len(c.counts), append(c.counts, Count{}), append(c.seqs, 0)
	}
	moves := c.counts[i].moves
	for _, share := range after {
		m := move{share.digest(), share.Left()}
		if was := before.share(m.share); was != nil {
			m.units -= was.Left()
		}
		if j := slices.IndexFunc(moves, func(earlier move) bool { return earlier.share == m.share }); j >= 0 {
			moves[j].units += m.units
		} else if m.units != 0 {
			moves = append(moves, m)
		}
	}
	c.counts[i], c.seqs[i] = Count{Key: key, base: stockDigest, moves: moves}, seq
}

func (g Ledger) share(digest uint32) *Share {
	if i := slices.IndexFunc(g, func(s Share) bool { return s.digest() == digest }); i >= 0 {
		return &g[i]
	}
	return nil
}

// A Correction is what has yet to be undone of one twin's move.
type Correction struct {
	Share
	Units int64 // to add to the share, or to take if they are negative
	// Origin is the same on every host, so two hosts' corrections join as one.
	Origin frontier.Origin
}

// maxCorrectedBytes is the size of ledger at which corrections end, so that they leave room for takes and puts.
const maxCorrectedBytes = MaxValueBytes * 3 / 4

// uncorrected lists what is due of an Uncount's moves, with no share yet. The tallies tell that, and spare decoding the ledger.
func (s State) uncorrected(op *Op, winner *Sibling) iter.Seq2[move, Correction] {
	return func(yield func(move, Correction) bool) {
		room := (maxCorrectedBytes - len(winner.base.value)) / maxLineBytes
		listed := map[frontier.Origin]bool{}
		for _, t := range s.surplus(op, winner) {
			for _, m := range t.moves {
				c := Correction{Units: -m.units, Origin: originNamed(digestOfDot(t.dot).With(uint64(m.share)))}
				if i, begun := slices.BinarySearchFunc(winner.tallies, tally{origin: c.Origin}, compareTallies); begun {
					c.Units -= winner.tallies[i].sum.low
				}
				if c.Units == 0 || listed[c.Origin] {
					continue
				}
				if listed[c.Origin] = true; len(listed) > room || !yield(m, c) {
					return
				}
			}
		}
	}
}

// needsCorrection is false while an empty stock has only puts to undo.
func (s State) needsCorrection(op *Op, winner *Sibling) bool {
	for _, c := range s.uncorrected(op, winner) {
		if c.Units > 0 || winner.total().low > 0 {
			return true
		}
	}
	return false
}

// Corrections lists those that an Uncount finds due on a stock.
func (s State) Corrections(op *Op) (due []Correction) {
	ledger := s.Ledger()
	for m, c := range s.uncorrected(op, s.winner()) {
		if share := ledger.share(m.share); share != nil {
			c.Share = *share
			due = append(due, c)
		}
	}
	return due
}

// Corrected is WithLedger for a ledger that has yet to get some corrections. Each may be a part of what is due.
func (s State) Corrected(g Ledger, made []Correction, by *Op, w Write) (next State, hidden []Sibling, r Result) {
	var named []tally
	for _, c := range made {
		g.Move(c.Holder, c.Origin, c.Units)
		l := g.line(c.Holder, c.Origin)
		named = append(named, tally{origin: c.Origin, count: uint64(l.added + l.taken), sum: wide{low: l.added - l.taken}})
	}
	return s.withLedger(g, named, by, w)
}
