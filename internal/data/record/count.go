package record

import (
	"bytes"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Count is what the note of an ID keeps of its increments of one key.
type Count struct {
	Key    []byte
	amount wide
	tally  uint32          // which of its log's tallies has them; see Sibling.nameOf
	floor  int64           // of that tally
	nth    uint64          // its count, with the last of them; 0 unless the note is ranked
	name   frontier.Origin // 0, unless the note is from a disk format before 8: that tally's origin, if it was not the run's log
	gap    uint64          // how many entries lie between the last increment and the note
	moves  []move          // of a stock, in place of amount
}

func digestOfDot(d frontier.Dot) Digest { return Digest(d.Origin).With(0).With(d.Seq) }

func (a *base) digest() uint32 { return uint32(digestOfDot(a.dot).With(uint64(a.branch))) }

// nameOf tells a tally of s from all others that its log has begun on the key.
func (s *Sibling) nameOf(t tally) uint32 {
	if t.first == 0 {
		return s.base.digest()
	}
	return uint32(t.first)
}

// Counting gathers the Counts of a command as it runs.
type Counting struct {
	counts []Count
	seqs   []uint64       // of each one's last increment
	later  map[string]int // the places of all but the first few
	since  int64          // see Note
}

// Add takes an increment, the state that it has left, and the dot of its entry.
func (c *Counting) Add(op *Op, after State, dot frontier.Dot) {
	w := &after.siblings[slices.IndexFunc(after.siblings, func(a Sibling) bool { return a.Dot == dot })]
	t := w.tally(dot.Origin, w.floorFor(0))
	count := Count{Key: op.Key, amount: op.amount(), tally: w.nameOf(t), floor: t.floor, nth: t.count}
	c.since = max(c.since, w.base.stamp)
	i := c.of(op.Key)
	if c.counts[i].tally == count.tally { // else the command has replaced the earlier ones
		count.amount = count.amount.plus(c.counts[i].amount)
	}
	c.counts[i], c.seqs[i] = count, dot.Seq
}

// of finds a key's Count, or adds an empty one.
func (c *Counting) of(key []byte) int {
	const few = 16
	i := slices.IndexFunc(c.counts[:min(len(c.counts), few)], func(earlier Count) bool { return bytes.Equal(earlier.Key, key) })
	if later, met := c.later[string(key)]; met || i >= 0 {
		return max(i, later)
	}
	if i = len(c.counts); i == few {
		c.later = map[string]int{}
	}
	if c.counts, c.seqs = append(c.counts, Count{}), append(c.seqs, 0); i >= few {
		c.later[string(key)] = i
	}
	return i
}

// Into completes the note at seq.
func (c *Counting) Into(n *Note, seq uint64) {
	for i := range c.counts {
		c.counts[i].gap = seq - 1 - c.seqs[i]
	}
	if areShort(c.counts) {
		c.counts[0].Key = nil
	}
	n.Counts, n.ranked, n.since = c.counts, len(c.counts) > 0, c.since
}

// areShort reports whether counts is one whole increment, just before its note. That leaves its key out of the feed; see nameCounter.
func areShort(counts []Count) bool {
	return len(counts) == 1 && counts[0].gap == 0 && counts[0].tally != stockDigest && counts[0].amount == wide{low: counts[0].amount.low}
}

func (c Count) appendShort(b []byte) []byte {
	return wire.AppendBytes(wire.AppendInt(wire.AppendUint(wire.AppendInt(b, c.amount.low), uint64(c.tally)), c.floor), c.Key)
}

func readShortCount(r *wire.Reader) Count {
	return Count{amount: wide{low: r.Int()}, tally: uint32(r.Uint()), floor: r.Int(), Key: r.Bytes()}
}

func (c Count) append(b []byte) []byte {
	if b = wire.AppendUint(c.amount.appendRest(c.appendShort(b)), c.gap); c.tally == stockDigest {
		b = wire.AppendList(b, c.moves, move.append)
	}
	return b
}

func readCount(r *wire.Reader) Count {
	c := readShortCount(r)
	if c.amount, c.gap = readWide(c.amount.low, r), r.Uint(); c.tally == stockDigest {
		c.moves = wire.ReadList(r, readMove)
	}
	return c
}

// nameCounter completes an entry of a batch if it is the note of an increment. previous is the key of the entry before it.
func (e *Entry) nameCounter(previous []byte) {
	if len(e.Hidden) == 1 && TopicOf(e.Key) == OfID && e.Hidden[0].head()&^isRanked == Done|hasCounts {
		note := &e.Hidden[0].base.value
		*note = wire.AppendBytes(slices.Clip((*note)[:len(*note)-1]), previous) // in the place of its empty key
	}
}

// appendCounts ends the encoding of a note, and gives the bits that its first byte needs.
//
//	counts = if ranked: since, as 0 or a distance from the note's time; then one short count, or a list
//	count  = if ranked: nth × 2 + (1 if a name follows); then the rest
func (n *Note) appendCounts(b []byte) (_ []byte, form Fact) {
	if len(n.Counts) == 0 {
		return b, 0
	}
	if form = hasCounts; n.ranked {
		age := n.Time - n.since
		if n.since == 0 {
			age = 0
		} else if age >= 0 {
			age++
		}
		b, form = wire.AppendInt(b, age), form|isRanked
	}
	if areShort(n.Counts) {
		return n.Counts[0].appendShort(n.appendNth(b, &n.Counts[0])), form
	}
	return wire.AppendList(b, n.Counts, func(c Count, b []byte) []byte { return c.append(n.appendNth(b, &c)) }), form | inList
}

func (n *Note) appendNth(b []byte, c *Count) []byte {
	switch {
	case !n.ranked:
		return b
	case c.name != 0:
		return wire.AppendFixed(wire.AppendUint(b, c.nth<<1|1), uint64(c.name))
	}
	return wire.AppendUint(b, c.nth<<1)
}

func (n *Note) readCounts(r *wire.Reader, form Fact) {
	if n.ranked = form&isRanked != 0; n.ranked {
		if age := r.Int(); age > 0 {
			n.since = n.Time - age + 1
		} else if age < 0 {
			n.since = n.Time - age
		}
	}
	read, count := readShortCount, 1
	if form&inList != 0 {
		read, count = readCount, r.Count()
	}
	for ; count > 0 && r.Err() == nil; count-- {
		var nth, name uint64
		if n.ranked {
			if nth = r.Uint(); nth&1 != 0 {
				name = r.Fixed()
			}
		}
		c := read(r)
		c.nth, c.name = nth>>1, frontier.Origin(name)
		n.Counts = append(n.Counts, c)
	}
}
