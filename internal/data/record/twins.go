package record

import (
	"bytes"
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Two islands cannot know that each has run an increment under one ID. Those are twins, and a host that
// has both notes takes all but one back. It does so in a tally that is named after the twin, so the
// same correction by two hosts joins as one. A twin that went to the history with its base needs none.

// A Count is what the note of an ID keeps of its increments of one key.
type Count struct {
	Key    []byte
	amount wide
	base   uint32 // see base.digest
	floor  int64  // of its tally
	gap    uint64 // how many entries lie between the last increment and the note
	moves  []move // of a stock, in place of amount
}

// A twin is one run of an ID's increment.
type twin struct {
	Count
	dot  frontier.Dot
	time int64
}

func digestOfDot(d frontier.Dot) Digest { return Digest(d.Origin).With(0).With(d.Seq) }

func (a *base) digest() uint32 { return uint32(digestOfDot(a.dot).With(uint64(a.era))) }

// Counting gathers the Counts of a command as it runs.
type Counting struct {
	counts []Count
	seqs   []uint64 // of each one's last increment
}

// Add takes an increment, the state that it has left, and the seq of its entry.
func (c *Counting) Add(op *Op, after State, seq uint64) {
	w := after.winner()
	count := Count{Key: op.Key, amount: op.amount(), base: w.base.digest(), floor: w.floorFor(0)}
	i := slices.IndexFunc(c.counts, func(earlier Count) bool { return bytes.Equal(earlier.Key, op.Key) })
	if i < 0 {
		c.counts, c.seqs = append(c.counts, count), append(c.seqs, seq)
		return
	}
	if c.counts[i].base == count.base { // else the command has replaced the earlier ones
		count.amount = count.amount.plus(c.counts[i].amount)
	}
	c.counts[i], c.seqs[i] = count, seq
}

// For gives the Counts of the note at seq.
func (c *Counting) For(seq uint64) []Count {
	for i := range c.counts {
		c.counts[i].gap = seq - 1 - c.seqs[i]
	}
	if areShort(c.counts) {
		c.counts[0].Key = nil
	}
	return c.counts
}

// areShort reports whether counts is one whole increment, just before its note. That leaves its key out of the feed; see nameCounter.
func areShort(counts []Count) bool {
	return len(counts) == 1 && counts[0].gap == 0 && counts[0].base != stockDigest && counts[0].amount == wide{low: counts[0].amount.low}
}

func (c Count) appendShort(b []byte) []byte {
	return wire.AppendBytes(wire.AppendInt(wire.AppendUint(wire.AppendInt(b, c.amount.low), uint64(c.base)), c.floor), c.Key)
}

func readShortCount(r *wire.Reader) Count {
	return Count{amount: wide{low: r.Int()}, base: uint32(r.Uint()), floor: r.Int(), Key: r.Bytes()}
}

func (c Count) append(b []byte) []byte {
	if b = wire.AppendUint(c.amount.appendRest(c.appendShort(b)), c.gap); c.base == stockDigest {
		b = wire.AppendList(b, c.moves, move.append)
	}
	return b
}

func readCount(r *wire.Reader) Count {
	c := readShortCount(r)
	if c.amount, c.gap = readWide(c.amount.low, r), r.Uint(); c.base == stockDigest {
		c.moves = wire.ReadList(r, readMove)
	}
	return c
}

// nameCounter completes an entry of a batch if it is the note of an increment. previous is the key of the entry before it.
func (e *Entry) nameCounter(previous []byte) {
	if len(e.Hidden) == 1 && TopicOf(e.Key) == OfID && e.Hidden[0].head() == doneCounting {
		note := &e.Hidden[0].base.value
		*note = wire.AppendBytes(slices.Clip((*note)[:len(*note)-1]), previous) // in the place of its empty key
	}
}

func (t twin) append(b []byte) []byte { return wire.AppendInt(t.dot.Append(t.Count.append(b)), t.time) }

func readTwin(r *wire.Reader) twin { return twin{readCount(r), frontier.ReadDot(r), r.Int()} }

// UncountOps returns an Op for each key that has twins among an ID's notes, which takes them back.
// Ops of one key can be made into one by appending their Match. hidden reports whether a write is no part of its key's collection.
func UncountOps(notes []Note, hidden func(key []byte, write frontier.Dot) bool) (ops []Op) {
	first := First(notes, Done)
	twins := map[string][]twin{}
	for _, n := range notes {
		// After its window an ID may stand for a new increment.
		if n.Fact != Done || !bytes.Equal(n.Command, first.Command) || max(n.Time-first.Time, first.Time-n.Time) >= KeepTime.Milliseconds() {
			continue
		}
		for _, c := range n.Counts {
			key, dot := string(c.Key), frontier.Dot{Origin: n.Dot.Origin, Seq: n.Dot.Seq - 1 - c.gap}
			if hidden(c.Key, dot) {
				continue
			}
			if len(twins[key]) == 1 {
				ops = append(ops, Op{Kind: Uncount, Key: c.Key})
			}
			c.Key = nil
			twins[key] = append(twins[key], twin{c, dot, n.Time})
		}
	}
	for i := range ops {
		ops[i].Match, ops[i].Several = wire.AppendList(nil, twins[string(ops[i].Key)], twin.append), len(ops) > 1
	}
	return ops
}

// LeavesOut reports whether what h shows of a row lacks an increment. One that was deleted is still in a write that counted on from it.
func (h *Head) LeavesOut(t Type, row State, increment frontier.Dot) bool {
	return !h.Live.Has(increment) && !((h.deleted.Has(increment) || h.expired.Has(increment)) &&
		slices.ContainsFunc(h.Shown(t, row).winner().tallies, func(t tally) bool { return t.origin == increment.Origin }))
}

// surplus lists the twins of an Uncount that are in the value of s, but for one of each ID.
func (s State) surplus(op *Op, winner *Sibling) (all []twin) {
	for r := wire.NewReader(op.Match); r.Len() > 0; {
		twins := slices.DeleteFunc(wire.ReadList(r, readTwin), func(t twin) bool { return !s.counts(t, winner) })
		if r.Err() != nil {
			return nil
		}
		// Every host spares the same one. With the highest floor, it counts wherever a correction does.
		slices.SortFunc(twins, func(a, b twin) int { return cmp.Or(cmp.Compare(b.floor, a.floor), CompareDots(a.dot, b.dot)) })
		twins = slices.CompactFunc(twins, func(a, b twin) bool { return a.dot == b.dot })
		all = append(all, twins[min(1, len(twins)):]...)
	}
	return all
}

// corrections are the tallies that the winner of s needs for an Uncount, and lacks.
func (s State) corrections(op Op, winner *Sibling) (missing []tally) {
	for _, t := range s.surplus(&op, winner) {
		back := tally{origin: originNamed(digestOfDot(t.dot)), count: 1, sum: wide{}.minus(t.amount)}
		if t.floor > winner.base.stamp {
			back.floor = t.floor
		}
		if _, has := slices.BinarySearchFunc(winner.tallies, back, compareTallies); !has {
			missing = append(missing, back)
		}
	}
	return missing
}

// counts reports whether the value of s includes t.
func (s State) counts(t twin, winner *Sibling) bool {
	if len(winner.tallies) == 0 || winner.life.did(ended) || !s.hasSeen(t.dot) {
		return false
	}
	return winner.base.digest() == t.base || winner.base.hasAbsorbed(t) || winner.base.era <= overText && t.floor > winner.base.stamp ||
		slices.ContainsFunc(winner.shares, func(sh share) bool { return winner.owes(sh) && sh.origin == t.dot.Origin && sh.first <= t.dot.Seq })
}

// hasAbsorbed reports whether t is from another base that a stands for; see blank.go. A host chooses a blank base only if
// its key was missing by that base's stamp, so a twin from before then was deleted. One from before its era has ended.
func (a *base) hasAbsorbed(t twin) bool {
	firstEra := base{dot: a.dot}
	return a.dot.Origin == blankOrigin && t.time >= max(a.stamp, a.era) && t.base != firstEra.digest()
}

// A Counted is a state with its winner, which takes time to find for each correction that it has.
type Counted struct {
	state  State
	winner *Sibling
}

// Counted readies s for many calls of NeedsUncount.
func (s State) Counted() Counted { return Counted{s, s.winner()} }

// NeedsUncount reports whether an Uncount would change the state.
func (c Counted) NeedsUncount(op Op) bool {
	if c.winner.base.isStock() {
		return c.state.needsCorrection(&op, c.winner)
	}
	return len(c.state.corrections(op, c.winner)) > 0
}

// Size is about that of the state which an Uncount would log.
func (c Counted) Size() int { return c.winner.Size() }

// Uncount runs an Op of that kind as the write w, with results like Apply's. It is an increment of 0 that brings the corrections.
func (s State) Uncount(op Op, w Write) (next State, hidden []Sibling, r Result) {
	winner := s.winner()
	missing := s.corrections(op, winner)
	if len(missing) == 0 {
		return s, nil, Result{Status: Skipped}
	}
	w.Stamp = max(w.Stamp, s.Stamp())
	nothing := Op{Kind: Incr, Several: op.Several}
	corrected := winner.incremented(&nothing, w, nil)
	corrected.tallies, corrected.ties = mergeTallies(corrected.tallies, missing), s.tiesAfter(&nothing, w.Dot, winner)
	s.passOn(&corrected, nil)
	return State{mergeContexts(nil, s.context, []frontier.Dot{w.Dot}), []Sibling{corrected}}, s.Losing(), Result{}
}
