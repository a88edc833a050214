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
// In a state, every sibling has a mask if the count has withMasks added. In a history, an
// entry has one if its cause has maskFollows added. Formats 4 and 5 read as they are, since
// their only part was the tie, and its byte is the mask's lowest.
//
// A reader refuses a bit that it does not know, since it could not merge what it does not understand.
// To add a part, give it the next bit, and a case in each function of this file.
type mask uint64

const (
	tieForms       mask = 3         // these two bits are a number; see tie.go
	hasLife        mask = 2 << iota // see life.go
	hasEra                          // a number
	hasAuthor                       // 2 bytes, or 6
	hasShares                       // see claim.go
	hasType                         // 1 byte: type × 2 + (1 if it is empty); see head.go
	hasDeletedRows                  // a frontier
	hasExpiredRows                  // likewise. From here on they need feature level 2
	isDated                         // with no bytes
	hasScore                        // 8 bytes
	hasPin                          // see pin.go
	hasSpent                        // see windows.go
	isStep                          // with no bytes; see chore.go
	hasNode                         // a text
	unknownParts
)

const (
	withMasks   = 1 << 20 // no state has so many origins
	maskFollows = 0x80
)

// mask names the optional parts that s has.
func (s *Sibling) mask() mask {
	m := s.tieForm()
	if s.life != nil {
		m |= hasLife
	}
	if s.base.era != 0 {
		m |= hasEra
	}
	if s.base.author != 0 {
		m |= hasAuthor
	}
	if len(s.shares) > 0 {
		m |= hasShares
	}
	if s.base.kind != TypeString {
		m |= hasType
	}
	if s.deletedRows != nil {
		m |= hasDeletedRows
	}
	if s.expiredRows != nil {
		m |= hasExpiredRows
	}
	if s.base.dated {
		m |= isDated
	}
	if s.base.step {
		m |= isStep
	}
	if s.score != 0 {
		m |= hasScore
	}
	if s.base.pin != nil {
		m |= hasPin
	}
	if s.base.spent != nil {
		m |= hasSpent
	}
	if s.node != nil {
		m |= hasNode
	}
	return m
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
	if m&hasEra != 0 {
		b = wire.AppendInt(b, s.Stamp-s.base.era)
	}
	if m&hasAuthor != 0 {
		b = s.base.author.append(b)
	}
	if m&hasShares != 0 {
		b = c.appendShares(b, s)
	}
	if m&hasType != 0 {
		b = append(b, s.base.typeByte())
	}
	if m&hasDeletedRows != 0 {
		b = s.deletedRows.Append(b)
	}
	if m&hasExpiredRows != 0 {
		b = s.expiredRows.Append(b)
	}
	if m&hasScore != 0 {
		b = wire.AppendFixed(b, math.Float64bits(s.score))
	}
	if m&hasPin != 0 {
		b = c.appendPin(b, s.base.pin)
	}
	if m&hasSpent != 0 {
		b = c.appendSpent(b, &s.base)
	}
	if m&hasNode != 0 {
		b = wire.AppendBytes(b, *s.node)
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
	if m&hasEra != 0 {
		if s.base.era = s.Stamp - r.Int(); s.base.era <= 0 {
			r.Fail()
		}
	}
	if m&hasAuthor != 0 {
		s.base.author = readAuthor(r)
	}
	if m&hasShares != 0 {
		c.readShares(r, s)
	}
	if m&hasType != 0 {
		b := r.Byte()
		if s.base.kind, s.base.empty = Type(b>>1), b&1 != 0; s.base.kind == TypeString || s.base.kind >= Types {
			r.Fail()
		}
	}
	if m&hasDeletedRows != 0 {
		s.deletedRows = new(frontier.Read(r))
	}
	if m&hasExpiredRows != 0 {
		s.expiredRows = new(frontier.Read(r))
	}
	if m&hasScore != 0 {
		s.score = math.Float64frombits(r.Fixed())
	}
	s.base.dated, s.base.step = m&isDated != 0, m&isStep != 0
	if m&hasPin != 0 {
		s.base.pin = c.readPin(r)
	}
	if m&hasSpent != 0 {
		c.readSpent(r, &s.base)
	}
	if m&hasNode != 0 {
		s.node = new(r.Text())
	}
}

func (a *base) typeByte() byte {
	if a.empty {
		return byte(a.kind)<<1 | 1
	}
	return byte(a.kind) << 1
}

// withOptional adds nothing for a part that is absent, so that digests from before it existed stand.
func (d Digest) withOptional(s *Sibling) Digest {
	for _, tie := range s.ties {
		if d = d.With(uint64(tie.Origin)).With(tie.Last); tie.Len() > 1 { // so that digests of disk format 5 stand
			d = d.With(tie.First)
		}
	}
	if s.life != nil {
		d = d.withLife(s.life)
	}
	if s.base.era != 0 {
		d = d.With(uint64(s.base.era))
	}
	if s.base.author != 0 {
		d = d.With(uint64(s.base.author))
	}
	if s.base.kind != TypeString {
		d = d.With(uint64(s.base.typeByte()))
	}
	if s.deletedRows != nil {
		d = d.With(s.deletedRows.Len())
	}
	if s.expiredRows != nil {
		d = d.With(s.expiredRows.Len())
	}
	if s.base.pin != nil {
		d = d.withPin(s.base.pin)
	}
	return d.withSpent(s.base.spent).withShares(s.shares)
}
