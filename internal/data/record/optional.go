package record

import (
	"math"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Most siblings are a plain value or counter, and pay nothing for what others need. Any other
// part is optional: a mask after the sibling says which it has, and they follow in the order of their bits.
//
//	optional = mask, then each part that the mask names
//
// In a state, every sibling has a mask if the count says so. In a history, an
// entry has one if its cause has maskFollows added.
//
// A reader refuses a bit that it does not know, since it could not merge what it does not understand.
// To add a part, give it the next bit, and a case in each function of this file.
type mask = uint64

const (
	tieForms      mask = 3         // these two bits are a number; see tie.go
	hasLife       mask = 2 << iota // see life.go
	hasAuthor                      // 4 bytes
	hasType                        // 1 byte
	hasMembership                  // see head_coding.go
	hasSaw                         // a list of dots
	hasBranch                      // a number
	hasShares                      // see claim.go
	isDated                        // with no bytes
	hasScore                       // 8 bytes
	hasNode                        // a text
	hasCleared                     // a frontier
	hasHold                        // see row_hold.go
	unknownParts
)

const maskFollows = 0x80

// mask names the optional parts that s has.
func (s *Sibling) mask() mask {
	return s.tieForm() | flag(s.life != nil, hasLife) | flag(s.base.author != 0, hasAuthor) | flag(s.isOpaque(), hasType) |
		flag(s.in != membership{}, hasMembership) | flag(s.saw != nil, hasSaw) | flag(s.base.branch != 0, hasBranch) | flag(len(s.shares) > 0, hasShares) |
		flag(s.base.dated, isDated) | flag(s.score != 0, hasScore) | flag(s.node != nil, hasNode) | flag(s.cleared != nil, hasCleared) | flag(s.hold != nil, hasHold)
}

// flag is a bit if it is to be set, and else 0.
func flag(is bool, bit uint64) uint64 {
	if is {
		return bit
	}
	return 0
}

func (s State) needsMasks() bool {
	for i := range s.siblings {
		if s.siblings[i].mask() != 0 {
			return true
		}
	}
	return false
}

func (c *Coder) appendOptional(b []byte, s *Sibling) []byte {
	m := s.mask()
	b = c.appendTie(wire.AppendUint(b, uint64(m)), s, m&tieForms)
	if m&hasLife != 0 {
		b = c.appendLife(b, s)
	}
	if m&hasAuthor != 0 {
		b = s.base.author.append(b)
	}
	if m&hasType != 0 {
		b = append(b, byte(s.base.kind))
	}
	if m&hasMembership != 0 {
		b = c.appendMembership(b, s.in, s)
	}
	if m&hasSaw != 0 {
		b = c.appendDots(b, *s.saw)
	}
	if m&hasBranch != 0 {
		b = wire.AppendInt(b, s.base.branch)
	}
	if m&hasShares != 0 {
		b = c.appendShares(b, s)
	}
	if m&hasScore != 0 {
		b = wire.AppendFixed(b, math.Float64bits(s.score))
	}
	if m&hasNode != 0 {
		b = wire.AppendBytes(b, *s.node)
	}
	if m&hasCleared != 0 {
		b = s.cleared.Append(b)
	}
	if m&hasHold != 0 {
		b = c.appendHold(b, s.hold)
	}
	return b
}

// readOptional completes the sibling that was read last.
func (c *Coder) readOptional(r *wire.Reader) {
	m := mask(r.Uint())
	if r.Err() != nil || m >= unknownParts {
		r.Fail()
		return
	}
	s := &c.siblings[len(c.siblings)-1]
	c.readTie(r, s, m&tieForms)
	if m&hasLife != 0 {
		c.readLife(r, s)
	}
	if m&hasAuthor != 0 {
		s.base.author = readAuthor(r)
	}
	if m&hasType != 0 {
		if s.base.kind = Type(r.Byte()); s.base.kind == TypeString || s.base.kind >= Types {
			r.Fail()
		}
	}
	if m&hasMembership != 0 {
		s.in = c.readMembership(r, s)
	}
	if m&hasSaw != 0 {
		s.saw = new(c.readDots(r))
	}
	if m&hasBranch != 0 {
		if s.base.branch = r.Int(); s.base.branch <= 0 {
			r.Fail()
		}
	}
	if m&hasShares != 0 {
		c.readShares(r, s)
	}
	if s.base.dated = m&isDated != 0; m&hasScore != 0 {
		s.score = math.Float64frombits(r.Fixed())
	}
	if m&hasNode != 0 {
		s.node = new(r.Text())
	}
	if m&hasCleared != 0 {
		s.cleared = new(frontier.Read(r))
	}
	if m&hasHold != 0 {
		s.hold = c.readHold(r)
	}
}

// withOptional adds nothing for a part that is absent, and so costs a plain sibling nothing.
func (d Digest) withOptional(s *Sibling) Digest {
	for _, tie := range s.ties {
		d = d.withDot(lastOf(tie)).With(tie.First)
	}
	if s.life != nil {
		d = d.withLife(s.life)
	}
	if s.base.branch != 0 || s.base.author != 0 || s.isOpaque() {
		d = d.With(uint64(s.base.branch)).With(uint64(s.base.author)<<8 | uint64(s.base.kind))
	}
	if s.in != (membership{}) {
		d = d.withMembership(s.in)
	}
	if s.hold != nil {
		d = d.With(s.hold.try.ID).With(s.hold.try.Call)
	}
	return d.withShares(s.shares)
}
