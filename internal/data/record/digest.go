package record

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
)

// A Digest is a hash that is the same on every node, however a state is stored
// there. It finds accidents, and is no defence against a forger.
type Digest uint64

// DigestOf starts the digest of something that belongs to key.
func DigestOf(key []byte) Digest { return Digest(xxh3.Hash(key)) }

// With is d followed by v.
func (d Digest) With(v uint64) Digest {
	hi, lo := bits.Mul64(uint64(d)^v^0xd6e8feb86659fd93, 0x9e3779b97f4a7c15)
	return Digest(hi ^ lo)
}

func (d Digest) withDot(dot frontier.Dot) Digest { return d.With(uint64(dot.Origin)).With(dot.Seq) }

// WithState is d followed by all of s.
func (d Digest) WithState(s State) Digest {
	d = d.With(uint64(len(s.context())))
	for _, dot := range s.context() {
		d = d.With(uint64(dot.Origin)).With(dot.Seq)
	}
	return d.WithSiblings(s)
}

// WithSiblings leaves out the replaced writes of s, which nodes forget at different moments.
func (d Digest) WithSiblings(s State) Digest {
	for i := range s.siblings {
		d = d.WithSibling(&s.siblings[i])
	}
	return d
}

// WithSibling is d followed by all of s.
func (d Digest) WithSibling(s *Sibling) Digest {
	d = d.With(uint64(s.Dot.Origin)).With(s.Dot.Seq).With(uint64(s.Stamp)).With(uint64(s.Writer)<<2 | s.base.form())
	if !s.isBase() {
		d = d.With(uint64(s.base.dot.Origin)).With(s.base.dot.Seq).With(uint64(s.base.stamp))
	}
	for _, t := range s.tallies {
		if t.floor != 0 || t.first != 0 {
			d = d.With(uint64(t.floor)).With(t.first)
		}
		d = d.With(uint64(t.origin)).With(t.count).withWide(t.sum)
	}
	if l := s.loss; l != (loss{}) {
		d = d.With(uint64(l.dot.Origin)).With(l.dot.Seq).With(uint64(l.stamp)).With(uint64(l.cause))
	}
	return d.With(xxh3.Hash(s.base.value)).withOptional(s)
}
