package record

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A rank orders the writes that replace a key's value: the greater wins. The zero rank is below all.
type rank struct {
	stamp int64
	dot   frontier.Dot
}

func (a rank) compare(b rank) int {
	switch {
	case a.below(b):
		return -1
	case a == b:
		return 0
	}
	return 1
}

func (a rank) below(b rank) bool {
	return a.stamp < b.stamp || a.stamp == b.stamp && (a.dot.Origin < b.dot.Origin || a.dot.Origin == b.dot.Origin && a.dot.Seq < b.dot.Seq)
}

func (a rank) max(b rank) rank {
	if a.below(b) {
		return b
	}
	return a
}

// CompareDots orders dots by origin, then by sequence number.
func CompareDots(a, b frontier.Dot) int {
	switch {
	case a.Origin < b.Origin, a.Origin == b.Origin && a.Seq < b.Seq:
		return -1
	case a == b:
		return 0
	}
	return 1
}

func (w Write) rank() rank { return rank{w.Stamp, w.Dot} }

// above is w, stamped so that it outranks r. The stamp steps only if the dot does not already put w ahead. A step on every
// write would run a busy key's stamp ahead of the clock, and the busier island would win a merge in place of the later one.
func (w Write) above(r rank) Write {
	w.Stamp = max(w.Stamp, r.stamp)
	if w.rank().compare(r) <= 0 {
		w.Stamp++
	}
	return w
}

// A signer says who made a write, and when.
type signer struct {
	stamp  int64
	node   Writer
	author Author
}

func (op *Op) signer(w Write) signer { return signer{w.Stamp, w.Writer, op.Author} }

// appendSigner gives the stamp as a distance from another.
func (c *Coder) appendSigner(b []byte, s signer, from int64) []byte {
	return wire.AppendUint(s.node.append(wire.AppendInt(b, from-s.stamp)), uint64(s.author))
}

func (c *Coder) readSigner(r *wire.Reader, from int64) signer {
	return signer{from - r.Int(), readWriter(r), Author(r.Uint())}
}
