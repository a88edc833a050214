package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A host's chore must write a head if it writes rows. But that is no app's write, and must not merge as one:
// it joins no heads, whose deadlines may differ, and it keeps no key in being that a DEL or an expiry has seen all of.

// Tended is the record at dot that adds a chore's rows to one head of s, and leaves the others as they are.
// It takes its own log's if the rows count there. It reports false if they would under none. The result shares no memory with s.
func (s State) Tended(dot frontier.Dot) (next State, ok bool) {
	t := s.Type()
	for _, own := range []bool{true, false} {
		for i, a := range s.siblings {
			if t == TypeString || (a.Dot.Origin == dot.Origin) != own || !a.exists() || a.base.kind != t {
				continue
			} else if next = s.tending(i, dot); next.Live().Has(dot) {
				return next, true
			}
		}
	}
	return State{}, false
}

func (s State) tending(sibling int, dot frontier.Dot) State {
	head := s.siblings[sibling]
	before := head.base.extent()
	e := s.extended(before, dot)
	e.chores = before.chores.Add(s.unnamedUpTo(dot))
	if e.tends, e.adds = before.tends, before.adds; len(e.tends) == 0 {
		e.tends = frontier.Of(only(head.Dot))
	}
	if head.base.kind == TypeStream {
		e.event = StreamTended
	}
	others := slices.Clone(s.siblings)
	if head.Dot.Origin == dot.Origin {
		others = slices.Delete(others, sibling, sibling+1)
	}
	head.Dot, head.base.value, head.life = dot, e.encode(), head.life.after(wrote)
	return s.leaving(dot, append(others, head)...)
}

// joinChores is the part of join for chores. The readers of a stream wait for the event of one.
func (e *extent) joinChores(other extent) {
	if len(other.tends) > 0 && other.event == StreamTended {
		e.event = StreamTended
	}
	e.tends, e.chores = unionIfBoth(e.tends, other.tends), unionIfBoth(e.chores, other.chores)
}

func unionIfBoth(a, b frontier.Frontier) frontier.Frontier {
	if len(a) == 0 || len(b) == 0 {
		return nil
	}
	return a.Union(b)
}

// outlives reports whether only a chore has written e since the last of some deleted records.
func (e *extent) outlives(deleted frontier.Frontier) bool {
	return len(e.tends) > 0 && deleted.Covers(e.tends)
}

// hasEndedUnder reports whether the last write of an app under a chore's head has expired in e. Such a head is no renewal.
func (e *extent) hasEndedUnder(chores *extent) bool {
	return e.revives && len(chores.tends) > 0 && chores.outlives(e.expired.Minus(e.live))
}

// OnlyRepeats reports whether h hides nothing of a row but needless writes; see Shown. Each may yet be needed,
// if another island's DEL or deadline has seen just the others.
func (h *Head) OnlyRepeats(t Type, row State) bool {
	return row.Forked() && !slices.ContainsFunc(row.siblings, func(a Sibling) bool { return !h.shows(t, &a) })
}

// HasDeleted reports whether a delete under h had seen every write of a row.
func (h *Head) HasDeleted(row State) bool {
	return !slices.ContainsFunc(row.siblings, func(a Sibling) bool { return !h.deleted.Has(a.Dot) })
}
