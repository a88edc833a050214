package users

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"atoll/internal/data/wire"
)

// A clock has, for each run of a node that has edited a user, the stamp of the last rule of it that was known.
// A node's ID would not do: with an empty or old disk, it has not seen all of its own earlier rules.
type clock map[uint32]uint64

func (c clock) knows(other clock) bool {
	for node, stamp := range other {
		if c[node] < stamp {
			return false
		}
	}
	return true
}

// latest is the stamp of the rule that has this clock.
func (c clock) latest() (latest uint64) {
	for _, stamp := range c {
		latest = max(latest, stamp)
	}
	return latest
}

// next is the clock of a rule that is made now, after all that c knows.
func (c clock) next(node uint32, time uint64) clock {
	after := maps.Clone(c)
	after[node] = max(c.latest()+1, time)
	return after
}

// An entry is a rule, with all that its author had seen.
type entry struct {
	rule
	clock clock
}

func (e entry) follows(other entry) bool {
	return e.clock.knows(other.clock) && !other.clock.knows(e.clock)
}

// A history is those of a user's rules that no later one has replaced, oldest first. It is immutable.
type history []entry

// join is the same in any order. It leaves categories aside, since releases differ on what is in them.
func (h history) join(other history) history {
	both := slices.Concat(h, other)
	slices.SortFunc(both, compareEntries)
	both = slices.CompactFunc(both, func(a, b entry) bool { return compareEntries(a, b) == 0 })
	var kept history
	for i, e := range both {
		if !slices.ContainsFunc(both[i+1:], func(later entry) bool { return later.covers(e.topic, e.item, nil) && later.replaces(e) }) {
			kept = append(kept, e)
		}
	}
	return kept
}

// replaces is follows, but a revocation of all commands outlasts their grant, which leaves out onlyByName.
func (e entry) replaces(earlier entry) bool {
	return e.follows(earlier) && !(e.grants && earlier.rule == rule{topic: commands})
}

func compareEntries(a, b entry) int {
	if order := cmp.Compare(a.clock.latest(), b.clock.latest()); order != 0 {
		return order
	}
	return bytes.Compare(a.append(nil), b.append(nil))
}

func (e entry) equal(other entry) bool {
	return e.rule == other.rule && maps.Equal(e.clock, other.clock)
}

// same reports whether two histories are one and the same, as a table keeps it while its user is unchanged.
func (h history) same(other history) bool {
	return len(h) == len(other) && (len(h) == 0 || &h[0] == &other[0])
}

// seen is all that the authors of h had seen.
func (h history) seen() clock {
	seen := clock{}
	for _, e := range h {
		for node, stamp := range e.clock {
			seen[node] = max(seen[node], stamp)
		}
	}
	return seen
}

// with adds rules that a node makes now.
func (h history) with(rules []rule, node uint32, time uint64) history {
	var added history
	seen := h.seen()
	for _, r := range rules {
		seen = seen.next(node, time)
		added = append(added, entry{r, seen})
	}
	return h.join(added)
}

// revocationsByName spells out what the revocations of categories do to onlyByName. A later grant of the category
// replaces its revocation, and would otherwise uncover an earlier grant by name.
func (h history) revocationsByName() (named history) {
	for _, e := range h {
		if e.topic == commands && !e.grants && slices.Contains(revokedBy, e.item) {
			for _, name := range onlyByName {
				named = append(named, entry{rule{commands, name, false}, e.clock})
			}
		}
	}
	return named
}

// allows reports whether an item has been granted, and again after each revocation.
// So a revocation beats a grant that had not seen it.
func (h history) allows(t topic, item string, groups []string) bool {
	var grants history
	for _, e := range slices.Backward(h) {
		switch {
		case !e.covers(t, item, groups):
		case e.grants:
			grants = append(grants, e)
		case !slices.ContainsFunc(grants, func(g entry) bool { return g.follows(e) }):
			return false
		}
	}
	return len(grants) > 0
}

// grantsByName reports whether a command has a grant of its own that holds.
func (h history) grantsByName(command string) bool {
	return slices.ContainsFunc(h, func(e entry) bool { return e.rule == rule{commands, command, true} }) && h.allows(commands, command, nil)
}

// inOrder is what h's rules for commands come to, if one node makes them all for a new user.
func (h history) inOrder() history {
	rules := []rule{{topic: commands}}
	for _, e := range h {
		rules = append(rules, e.rule)
	}
	return history{}.with(rules, 0, 0)
}

// withPastFirst moves an entry, and all that its author had seen, to the front.
func (h history) withPastFirst(last entry) history {
	var past, rest history
	for _, e := range h {
		if last.clock.knows(e.clock) {
			past = append(past, e)
		} else {
			rest = append(rest, e)
		}
	}
	return append(past, rest...)
}

// allowed lists the items of a topic that it allows.
func (h history) allowed(t topic) (items []string) {
	for _, e := range h {
		if e.topic == t && e.grants && !slices.Contains(items, e.item) && h.allows(t, e.item, nil) {
			items = append(items, e.item)
		}
	}
	return items
}

func (e entry) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBytes(append(b, byte(e.topic)), e.item), e.grants)
	return wire.AppendList(b, slices.Sorted(maps.Keys(e.clock)), func(node uint32, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, uint64(node)), e.clock[node])
	})
}

func readEntry(r *wire.Reader) entry {
	e := entry{rule{topic(r.Byte()), r.Text(), r.Bool()}, clock{}}
	for _, pair := range wire.ReadList(r, func(r *wire.Reader) [2]uint64 { return [2]uint64{r.Uint(), r.Uint()} }) {
		e.clock[uint32(pair[0])] = pair[1]
	}
	return e
}
