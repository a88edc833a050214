package record

import (
	"cmp"
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A floor counts a doubter's increments on any number below it. That leaves two ways for an app's own SET to replace
// its later increment: the SET is of text, or nobody doubts it, since the app has left without its answer.
//
// For those a counter keeps claims. Each names the SETs that it is about, so no other app's is touched, and
// repeats the increments from then on. On reading, they count on such a SET if it wins. Text cannot be
// counted on, so the counter then starts from the value that the app saw, on a branch just above the text.
//
// As with floors, no base below a claim's floor has those increments, and a version never falls:
// a write that replaces a claim keeps it, has a base at or above its floor, or knows that no such SET is left.

// An Author is a short hash of a session and the node that it wrote through, or 0 for a node's own write.
// Its upper half is 0 if it is from a disk format before 7.
type Author uint32

// AuthorOf is 0 only for session 0.
func AuthorOf(session uint64, node Writer) Author {
	if session == 0 {
		return 0
	}
	hash := Digest(session).With(uint64(node))
	return max(Author(hash>>32).Narrow(), 1)<<16 | min(max(Author(hash>>48), 1), parked-1)
}

// Narrow is a as it was before disk format 7.
func (a Author) Narrow() Author { return a & math.MaxUint16 }

// is allows for one of the two being narrow.
func (a Author) is(b Author) bool { return a == b || a == b.Narrow() || a.Narrow() == b }

// A Claim is about the SETs and DELs of an author that are stamped below Floor. With no author, it is about a node's SETs of text.
type Claim struct {
	Author Author
	Node   Writer
	Floor  int64
}

// Claiming is what a host adds to an increment.
type Claiming struct {
	// New are made unless the counter has them already.
	New []NewClaim
	// Full is set if one that is not routine finds no room. The increment must then be refused.
	Full bool
}

// A NewClaim is not needed beside one of the same SETs whose floor is Enough.
type NewClaim struct {
	Claim
	Enough int64
	// Routine says that its node is still in the island, as when a balancer spreads an app's requests.
	Routine bool
}

// A counter has room for so many claims. Routine ones leave most of that to the others.
const maxClaims, maxRoutineClaims = 256, 8

// A share is all that one origin has added since it saw a claim. Of two, the greater count includes the other.
type share struct {
	Claim
	start  wide // the counter before the claim
	origin frontier.Origin
	first  uint64 // the seq of its first increment
	count  uint64
	sum    wide
}

func compareShares(a, b share) int {
	return cmp.Or(compareClaims(a.Claim, b.Claim), cmp.Compare(a.origin, b.origin), cmp.Compare(a.first, b.first))
}

func compareClaims(a, b Claim) int {
	return cmp.Or(cmp.Compare(a.Floor, b.Floor), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Author, b.Author))
}

const (
	overText    = 1                 // the branch of a counter that has taken the place of a text
	startOrigin = standInOrigin - 1 // of the tally that has its start
)

// claimed gives the shares that follow an increment of s, which has the dot w.
func (s *Sibling) claimed(op *Op, w frontier.Dot) (shares []share) {
	var wanted []NewClaim
	if op.Claiming != nil {
		wanted = op.Claiming.New
	}
	claims, amount := 0, op.amount()
	// count adds the increment to a claim, whose shares end at an index.
	count := func(of Claim, start wide, i int) {
		for ; i > 0 && shares[i-1].Claim == of && (shares[i-1].origin > w.Origin || shares[i-1].origin == w.Origin && shares[i-1].first >= w.Seq); i-- {
		}
		if i > 0 && shares[i-1].Claim == of && shares[i-1].origin == w.Origin {
			i--
		} else {
			shares = slices.Insert(shares, i, share{Claim: of, start: start, origin: w.Origin, first: w.Seq})
		}
		shares[i].count, shares[i].sum, claims = shares[i].count+1, shares[i].sum.plus(amount), claims+1
	}
	for rest, n := s.shares, 0; len(rest) > 0; rest = rest[n:] {
		of := &rest[0]
		for n = 1; n < len(rest) && rest[n].Claim == of.Claim; n++ {
		}
		if op.Open == nil || of.Author == parked || op.Open(of.Claim) {
			shares = append(slices.Grow(shares, len(rest)), rest[:n]...)
			count(of.Claim, of.start, len(shares))
		}
	}
	for _, c := range wanted {
		switch {
		case c.Floor <= s.base.stamp, anyOf(shares, func(sh *share) bool { return sh.Author == c.Author && sh.Node == c.Node && sh.Floor >= c.Enough }):
		case claims < maxRoutineClaims, claims < maxClaims && !c.Routine:
			end, _ := slices.BinarySearchFunc(shares, c.Claim, func(sh share, of Claim) int { return cmp.Or(compareClaims(sh.Claim, of), -1) })
			count(c.Claim, s.total(), end)
		case !c.Routine:
			op.Claiming.Full = true
		}
	}
	return shares
}

// gatherShares gives the winner s those of all siblings that may still count. It takes the place of its text if one is about that.
func (s *Sibling) gatherShares(siblings []*Sibling) {
	var all []share
	for i := range siblings {
		all = append(all, siblings[i].shares...)
	}
	if s.base.isText() {
		all = park(all, siblings)
	}
	if all == nil {
		return
	}
	defer s.unpark()
	all = slices.DeleteFunc(all, func(sh share) bool { return sh.Floor <= s.base.stamp })
	slices.SortFunc(all, func(a, b share) int { return cmp.Or(compareShares(a, b), cmp.Compare(b.count, a.count)) })
	s.shares = slices.CompactFunc(all, func(a, b share) bool { return compareShares(a, b) == 0 })
	if !s.base.isText() || !slices.ContainsFunc(s.shares, func(sh share) bool {
		return s.owes(sh) || sh.Author == 0 && sh.Node == s.Writer
	}) {
		return
	}
	s.base = base{dot: s.base.dot, stamp: s.base.stamp, branch: overText, author: s.base.author}
	var start share // of the claim that has the most increments, and so came first
	for _, sh := range s.shares {
		count := uint64(0)
		for _, other := range s.shares {
			if other.Claim == sh.Claim {
				count += other.count
			}
		}
		if s.owes(sh) && count > start.count {
			start.start, start.count = sh.start, count
		}
	}
	s.tallies = []tally{{origin: startOrigin, count: 1, sum: start.start}}
}

// owes reports whether a share counts on s. Once a counter has taken the place of a text, all that has a floor above it does.
func (s *Sibling) owes(sh share) bool {
	if sh.Author == 0 {
		return s.base.branch == overText
	}
	return sh.Author.is(s.base.author)
}

// countShares comes after floors have carried their tallies. An origin's tallies on s and its shares all end with its last increment, so the longest has them all.
func (s *Sibling) countShares(siblings []*Sibling) {
	for _, sh := range s.shares {
		if !s.owes(sh) {
			continue
		}
		missing := tally{origin: sh.origin, count: sh.count, sum: sh.sum}
		var named uint64
		for _, t := range s.tallies {
			if t.origin == sh.origin && (t.floor != 0 || t.first != 0) {
				named, missing.sum = named+t.count, missing.sum.minus(t.sum)
			}
		}
		if sh.count > named {
			missing.count -= named
			s.tallies = mergeTallies(s.tallies, []tally{missing})
		}
		for i := range siblings {
			if slices.Contains(siblings[i].shares, sh) {
				s.restOn(siblings[i])
			}
		}
	}
}

// The encoding is
//
//	shares = count, then for each: author, node (4 bytes), floor, start, dot of the first increment, count, sum
//
// where a floor is a distance from the sibling's stamp. The author is narrow, and any upper half comes before the count, after a 0.
func (c *Coder) appendShares(b []byte, of *Sibling) []byte {
	b = wire.AppendUint(b, uint64(len(of.shares)))
	for _, sh := range of.shares {
		b = sh.start.appendRest(wire.AppendInt(wire.AppendInt(sh.Node.append(sh.Author.appendHalf(b)), of.Stamp-sh.Floor), sh.start.low))
		if b = c.AppendDot(b, frontier.Dot{Origin: sh.origin, Seq: sh.first}); sh.Author != sh.Author.Narrow() {
			b = (sh.Author >> 16).appendHalf(append(b, 0))
		}
		b = sh.sum.appendRest(wire.AppendInt(wire.AppendUint(b, sh.count), sh.sum.low))
	}
	return b
}

func (c *Coder) readShares(r *wire.Reader, into *Sibling) {
	const leastBytes = 12 // of a share
	n, start := r.Count(), len(c.shares)
	if n == 0 || n > r.Len()/leastBytes {
		r.Fail()
		return
	}
	c.shares = slices.Grow(c.shares, n)[:start+n]
	into.shares = slices.Clip(c.shares[start:])
	for i := range into.shares {
		sh := &into.shares[i]
		sh.Author, sh.Node, sh.Floor = readHalf(r), readWriter(r), into.Stamp-r.Int()
		sh.start = readWide(r.Int(), r)
		first := c.ReadDot(r)
		if sh.origin, sh.first, sh.count = first.Origin, first.Seq, r.Uint(); sh.count == 0 {
			sh.Author, sh.count = sh.Author|readHalf(r)<<16, r.Uint()
		}
		sh.sum = readWide(r.Int(), r)
		if sh.count == 0 || i > 0 && sh.Floor <= into.shares[i-1].Floor && compareShares(*sh, into.shares[i-1]) <= 0 {
			r.Fail()
		}
	}
}

// append puts the upper half first.
func (a Author) append(b []byte) []byte { return wire.AppendFixed32(b, uint32(a<<16|a>>16)) }

func readAuthor(r *wire.Reader) Author {
	a := Author(r.Fixed32())
	return a<<16 | a>>16
}

func (a Author) appendHalf(b []byte) []byte { return append(b, byte(a), byte(a>>8)) }

func readHalf(r *wire.Reader) Author { return Author(r.Byte()) | Author(r.Byte())<<8 }

func (d Digest) withShares(shares []share) Digest {
	for _, sh := range shares {
		d = d.withClaim(sh.Claim).withWide(sh.start)
		d = d.With(uint64(sh.origin)).With(sh.first).With(sh.count).withWide(sh.sum)
	}
	return d
}

func (d Digest) withClaim(c Claim) Digest {
	return d.With(uint64(c.Node)<<32 | uint64(c.Author)).With(uint64(c.Floor))
}
