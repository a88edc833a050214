package record

import (
	"cmp"
	"encoding/binary"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Ledger divides a stock into shares. It is sorted by holder.
type Ledger []Share

// A Holder is the node that must agree to each take from a share.
type Holder struct {
	Site, Node string
	// Boot is the run of the node in which the share began. That run has heard of all its takes.
	Boot uint64
}

// A Share is one holder's part of a stock.
type Share struct {
	Holder
	lines   []line // sorted by origin
	pledged int64  // see Pledge
}

// A line is all that one origin has done to a share. Both sums only grow.
type line struct {
	origin       frontier.Origin
	added, taken int64
}

const maxLineBytes = 8 + 2*binary.MaxVarintLen64

// Left is the units that the share has. Only an operator's reclaim or restore can take it below zero.
func (s Share) Left() (units int64) {
	for _, l := range s.lines {
		units += l.added - l.taken
	}
	return units
}

// Free is the units that may be taken from the share, as of the last Pledge.
func (s Share) Free() int64 { return s.Left() - s.pledged }

// Pledge keeps back units for the shares that are below zero. Every island does so in the same shares, so that together they take no more than the total.
func (g Ledger) Pledge() {
	var debt int64
	for _, s := range g {
		debt += max(-s.Left(), 0)
	}
	for i := range g {
		g[i].pledged = min(max(g[i].Left(), 0), debt)
		debt -= g[i].pledged
	}
}

// Taken is all that an origin has ever taken from the share.
func (s Share) Taken(by frontier.Origin) int64 {
	if i, found := s.find(by); found {
		return s.lines[i].taken
	}
	return 0
}

func (s Share) find(o frontier.Origin) (int, bool) {
	return slices.BinarySearchFunc(s.lines, o, func(l line, o frontier.Origin) int { return cmp.Compare(l.origin, o) })
}

// Total is the units that all shares have.
func (g Ledger) Total() (units int64) {
	for _, s := range g {
		units += s.Left()
	}
	return units
}

// Move adds units to a share, or takes them if they are negative.
func (g *Ledger) Move(h Holder, by frontier.Origin, units int64) {
	l := g.line(h, by)
	l.added, l.taken = l.added+max(units, 0), l.taken+max(-units, 0)
}

// shareOf makes the share if it is missing.
func (g *Ledger) shareOf(h Holder) *Share {
	i, found := slices.BinarySearchFunc(*g, h, func(s Share, h Holder) int {
		return cmp.Or(cmp.Compare(s.Site, h.Site), cmp.Compare(s.Node, h.Node), cmp.Compare(s.Boot, h.Boot))
	})
	if !found {
		*g = slices.Insert(*g, i, Share{Holder: h})
	}
	return &(*g)[i]
}

// line makes the line, and its share, if they are missing.
func (g *Ledger) line(h Holder, o frontier.Origin) *line {
	s := g.shareOf(h)
	i, found := s.find(o)
	if !found {
		s.lines = slices.Insert(s.lines, i, line{origin: o})
	}
	return &s.lines[i]
}

// MaxStock bounds all that a stock is ever given. It leaves room for the sums of many islands.
const MaxStock = 1 << 55

func (g Ledger) overflows() bool {
	var added int64
	for _, s := range g {
		for _, l := range s.lines {
			added += l.added
		}
	}
	return added > MaxStock
}

func joinLedgers(a, b []byte) []byte {
	joined := ReadLedger(a)
	for _, s := range ReadLedger(b) {
		own := joined.shareOf(s.Holder)
		all := sortedTogether(own.lines, s.lines, func(a, b line) int { return cmp.Compare(a.origin, b.origin) })
		own.lines = all[:0]
		for _, l := range all {
			if last := len(own.lines) - 1; last >= 0 && own.lines[last].origin == l.origin {
				l.added, l.taken = max(l.added, own.lines[last].added), max(l.taken, own.lines[last].taken)
				own.lines = own.lines[:last]
			}
			own.lines = append(own.lines, l)
		}
	}
	return joined.Encode()
}

// Append appends the encoding of h.
func (h Holder) Append(b []byte) []byte {
	return wire.AppendFixed(wire.AppendBytes(wire.AppendBytes(b, h.Site), h.Node), h.Boot)
}

// ReadHolder reads what Holder.Append wrote.
func ReadHolder(r *wire.Reader) Holder { return Holder{r.Text(), r.Text(), r.Fixed()} }

// Encode starts with a zero byte, so that no ledger reads as a number.
func (g Ledger) Encode() []byte {
	return wire.AppendList([]byte{0}, g, func(s Share, b []byte) []byte {
		return wire.AppendList(s.Append(b), s.lines, func(l line, b []byte) []byte {
			return wire.AppendInt(wire.AppendInt(wire.AppendFixed(b, uint64(l.origin)), l.added), l.taken)
		})
	})
}

// ReadLedger reads what Encode wrote. It shares no memory with b.
func ReadLedger(b []byte) Ledger {
	r := wire.NewReader(b)
	r.Byte()
	return wire.ReadList(r, func(r *wire.Reader) Share {
		return Share{Holder: ReadHolder(r), lines: wire.ReadList(r, func(r *wire.Reader) line { return line{frontier.Origin(r.Fixed()), r.Int(), r.Int()} })}
	})
}
