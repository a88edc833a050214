package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A host's chore must write a head if it writes rows. But that is no app's write, and must not merge as one:
// it joins no heads, whose deadlines may differ, and it keeps no key in being that a DEL or an expiry has seen all of.

// Tended is the record at dot that adds a chore's rows to one head of s, and leaves the others as they are.
// It reports false if s is no collection. The result shares no memory with s.
func (s State) Tended(dot frontier.Dot) (next State, ok bool) {
	t := s.Type()
	counts := func(a Sibling) bool { return a.exists() && a.base.kind == t && !s.losesAsHead(&a) }
	i := slices.IndexFunc(s.siblings, func(a Sibling) bool { return a.Dot.Origin == dot.Origin && counts(a) })
	if i < 0 {
		i = slices.IndexFunc(s.siblings, counts)
	}
	if t == TypeString || i < 0 {
		return State{}, false
	}
	head := s.siblings[i]
	before := head.base.extent()
	e := s.extended(before, dot)
	if e.tends, e.adds = before.tends, before.adds; len(e.tends) == 0 {
		e.tends = frontier.Of(only(head.Dot))
	}
	if t == TypeStream {
		e.event = StreamTended
	}
	head.Dot, head.base.value, head.life = dot, e.encode(), head.life.after(wrote)
	others := slices.Clone(s.siblings)
	if others[i].Dot.Origin == dot.Origin {
		others = slices.Delete(others, i, i+1)
	}
	return s.leaving(dot, append(others, head)...), true
}

// joinChores is the part of join for chores. The readers of a stream wait for the event of one.
func (e *extent) joinChores(other extent) {
	if len(other.tends) > 0 && other.event == StreamTended {
		e.event = StreamTended
	}
	e.tends = unionIfBoth(e.tends, other.tends)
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
