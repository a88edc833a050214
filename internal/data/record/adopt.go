package record

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A backup has a losing counter's total and count, but not each origin's share.
// Its stand-in has them in one tally, under an origin that no log has.
const standInOrigin = dismissalOrigin - 1

func (s *Sibling) standsIn() bool { return len(s.tallies) == 1 && s.tallies[0].origin == standInOrigin }

// foreign reports whether s stands in for a counter that was never set. All such counters have one
// base, in every mesh, so only a whole version can tell whether another is its original.
func (s *Sibling) foreign() bool { return s.standsIn() && s.base.dot.Origin == 0 }

// groupWithStandIns is group for losers. It drops a stand-in whose original is there too, as after a
// restore during a split, since their tallies would add up.
func groupWithStandIns(losers []Sibling) []Sibling {
	var foreign []Sibling
	var original map[baseID]bool
	for i := range losers {
		if losers[i].standsIn() {
			original = map[baseID]bool{}
			break
		}
	}
	for i := 0; original != nil && i < len(losers); i++ {
		original[losers[i].base.id()] = original[losers[i].base.id()] || !losers[i].standsIn()
		if losers[i].foreign() {
			foreign = append(foreign, losers[i])
		}
	}
	groups := group(slices.DeleteFunc(losers, func(s Sibling) bool { return s.foreign() || original[s.base.id()] && s.standsIn() }))
	if foreign == nil {
		return groups
	}
	slices.SortFunc(foreign, func(a, b Sibling) int { return CompareDots(a.Dot, b.Dot) })
	groups = append(groups, foreign...)
	slices.SortStableFunc(groups, func(a, b Sibling) int { return strings.Compare(b.version(), a.version()) })
	return slices.CompactFunc(groups, func(a, b Sibling) bool { return a.sameVersion(&b) })
}

// AdoptOp returns the Op that puts c in a key's history, unless no history could have listed c.
func AdoptOp(key []byte, c Conflict) (op Op, ok bool) {
	details := wire.AppendBytes(wire.AppendBool(c.Writer.append(nil), c.Deleted), c.Version)
	if c.Node != "" {
		details = wire.AppendBytes(details, c.Node)
	}
	op = Op{Kind: Adopt, Key: key, Value: c.Value, Delta: c.Stamp, Match: details}
	_, ok = op.loser(frontier.Dot{})
	return op, ok
}

func readDetails(r *wire.Reader) (_ Writer, deleted bool, version string) {
	return readWriter(r), r.Bool(), r.Text()
}

// VersionOfCopy is one under which a value that has not lost may be adopted at some time.
func VersionOfCopy(stamp int64) string { return VersionOfLeftOut(stamp, uint64(stamp)) }

// VersionOfLeftOut is one for a value that was never written. A number from 1 to 2^63-1 tells it from others.
func VersionOfLeftOut(stamp int64, number uint64) string {
	return (&Sibling{base: base{dot: frontier.Dot{Origin: standInOrigin, Seq: number}, stamp: stamp}}).version()
}

// loser builds the sibling of an Adopt, which the record at dot archives.
func (op Op) loser(dot frontier.Dot) (s Sibling, ok bool) {
	r := wire.NewReader(op.Match)
	writer, deleted, version := readDetails(r)
	if s.Stamp, s.Writer = op.Delta, writer; r.Len() > 0 {
		s.node = new(r.Text())
	}
	var count uint64
	b := &s.base
	if _, err := fmt.Sscanf(version, "%x-%x-%x-%x", &b.stamp, &b.dot.Origin, &b.dot.Seq, &count); err != nil {
		_, _ = fmt.Sscanf(version, "%x-%x-%x.%x-%x", &b.stamp, &b.dot.Origin, &b.dot.Seq, &b.branch, &count) // it is compared below
	}
	s.Stamp = max(s.Stamp, b.stamp) // a listed time is earlier if its mesh's clock has been set back
	ok = b.dot.Origin != 0 && b.dot.Seq > 0 && b.dot.Seq <= math.MaxInt64
	if count == 0 {
		s.Dot, b.value, b.exists = b.dot, op.Value, !deleted
		ok = ok && s.Stamp == b.stamp && b.branch == 0
	} else {
		sum, isNumber := parseWide(op.Value)
		s.Dot, s.tallies = dot, []tally{{origin: standInOrigin, count: count, sum: sum}}
		ok = (ok || b.compare(&base{branch: b.branch}) == 0) && b.branch >= 0 && isNumber && count < math.MaxInt64
	}
	// Older backups give a counter's rank as its version.
	return s, ok && r.Done() == nil && b.stamp >= 0 && op.Delta >= 0 && s.Stamp <= lastStamp && (version == s.version() || version == s.versionWithoutTotal())
}

func parseWide(text []byte) (wide, bool) {
	const mostDigits = 38
	text, rest := cutFraction(text)
	if len(text) > mostDigits {
		return wide{}, false
	}
	n, ok := new(big.Int).SetString(string(text), 10)
	if !ok {
		return wide{}, false
	}
	low := int64(new(big.Int).And(n, new(big.Int).SetUint64(math.MaxUint64)).Uint64())
	return wide{low: low, wraps: n.Rsh(n.Sub(n, big.NewInt(low)), 64).Int64()}.plus(rest), true
}

// Adopt runs an Op of that kind as the write w. A key that was never written gets a state with no sibling,
// so that walks find its history and it beats no other island's write. Any other keeps its state. It only ever adds to the list
// of conflicts, so it does nothing if the loser's base is listed, or if the loser is
// dismissed or is the key's value. Stamps play no part: the backup may be from another clock.
func (s State) Adopt(op Op, archived []Sibling, w Write) (next State, hidden []Sibling, r Result) {
	if next = s; s.IsZero() {
		next = stateOf([]frontier.Dot{w.Dot}, nil)
	}
	if loser, ok := op.loser(w.Dot); ok {
		loser = loser.losing(w.rank(), adopted)
		listed := func(archived []Sibling) bool {
			return slices.ContainsFunc(next.losers(archived), func(g Sibling) bool {
				return g.sameVersion(&loser) || !loser.foreign() && g.base.compare(&loser.base) == 0
			})
		}
		if !listed(archived) && !next.outgrew(&loser, archived) && listed(append(slices.Clip(archived), loser)) {
			return next, []Sibling{loser}, Result{}
		}
	}
	return s, nil, Result{Status: Skipped}
}

// outgrew reports whether a foreign loser is an earlier stage of a counter that is listed or dismissed here.
// The time and the node of its last increment tell that it is from this mesh. If another island has counted on from that write,
// only its tallies are left, and some of them must add up to the loser.
func (s State) outgrew(loser *Sibling, archived []Sibling) bool {
	if !loser.foreign() {
		return false
	}
	neverSet := func(a Sibling) bool {
		return a.base.id() == (baseID{branch: loser.base.branch}) && len(a.tallies) > 0 && a.tallies[0].origin != standInOrigin
	}
	count := loser.increments()
	byItsNode := slices.DeleteFunc(slices.Concat(s.siblings, archived), func(a Sibling) bool { return !neverSet(a) || a.dismisses() || a.Writer != loser.Writer })
	isLast := slices.ContainsFunc(byItsNode, func(a Sibling) bool {
		return a.Stamp == loser.Stamp && (a.sameVersion(loser) || a.increments() < count)
	})
	hasIt := func(a Sibling) bool {
		return isLast || len(byItsNode) == 0 && a.Stamp >= loser.Stamp && len(a.tallies) <= maxTalliesTried && addUpTo(a.tallies, count, loser.total())
	}
	return slices.ContainsFunc(s.losers(archived), func(g Sibling) bool { return neverSet(g) && g.increments() > count && hasIt(g) }) ||
		slices.ContainsFunc(archived, func(d Sibling) bool { return neverSet(d) && d.dismisses() && d.dismissedCount() > count && hasIt(d) })
}

const maxTalliesTried = 12

// addUpTo reports whether some of the tallies have so many increments, and that sum.
func addUpTo(tallies []tally, count uint64, sum wide) bool {
	if count == 0 || len(tallies) == 0 {
		return count == 0 && sum == wide{}
	}
	t := tallies[0]
	return t.count <= count && addUpTo(tallies[1:], count-t.count, sum.minus(t.sum)) || addUpTo(tallies[1:], count, sum)
}
