// Package readers is a model of a stream's readers, who keep nothing but their last ID.
//
// This file is the design. It has a place for each ID, where the product has runs of them, and leaves out
// removals, groups and caches. See journal/decisions/stream-readers.md.
package readers

import (
	"maps"
	"slices"
)

// A place is an entry's own, a second one of an entry, or a join. Each is written once, and copies differ in which they have.
type place struct {
	entry  int   // the own place of the entry that a reader gets on coming here, or 0
	after  []int // the places that it follows
	needs  []int // others without which it is of no use
	waits  bool  // no way leads here. It is joined once its needs have come
	stands []int // the entries that a reader here has had, in order
	roots  []int // the first places of all that it follows. They name its lives
}

// A replica is what one keeper has: places, and what has become of the lives that begin at some.
type replica struct{ has, passed, renewed map[int]bool }

func newReplica() *replica { return &replica{map[int]bool{}, map[int]bool{}, map[int]bool{}} }

func (r *replica) merge(from *replica) {
	maps.Copy(r.has, from.has)
	r.mergeHead(from)
}

func (r *replica) mergeHead(from *replica) {
	maps.Copy(r.passed, from.passed)
	maps.Copy(r.renewed, from.renewed)
}

// without switches one rule off, to show that it is needed.
type without string

const (
	nothing    without = ""
	waiting    without = "waiting for what only the keeper has"
	commonPart without = "following only what both have"
	fusing     without = "making one life of a join"
	warning    without = "the error"
)

// A stream has all the places of all its copies, from 1.
type stream struct {
	without
	places []place
}

func (s *stream) at(id int) *place { return &s.places[id-1] }

func (s *stream) add(p place, to []*replica) int {
	id := len(s.places) + 1
	for _, earlier := range p.after {
		p.roots = append(p.roots, s.at(earlier).roots...)
	}
	if len(p.after) == 0 {
		p.roots = []int{id}
	}
	slices.Sort(p.roots)
	p.roots = slices.Compact(p.roots)
	s.places = append(s.places, p)
	for _, r := range to {
		r.has[id] = true
	}
	return id
}

func covers(all, some []int) bool {
	return !slices.ContainsFunc(some, func(n int) bool { return !slices.Contains(all, n) })
}

// shown lists the places of a copy that no deadline hides. Joined lives run for as long as any of them does.
func (s *stream) shown(r *replica) (ids []int) {
	runs := map[int]bool{}
	for id := range r.has {
		for _, root := range s.at(id).roots {
			runs[root] = !r.passed[root] || r.renewed[root]
		}
	}
	for more := s.without != fusing; more; {
		more = false
		for id := range r.has {
			roots := s.at(id).roots
			for _, root := range roots {
				if !runs[root] && slices.ContainsFunc(roots, func(other int) bool { return runs[other] }) {
					runs[root], more = true, true
				}
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.has)), func(id int) bool { return !runs[s.at(id).roots[0]] })
}

// ready lists the places that some copies all show, with all that comes before.
func (s *stream) ready(copies ...*replica) (ids []int) {
	var shown [][]int
	for _, r := range copies {
		shown = append(shown, s.shown(r))
	}
	for _, id := range shown[0] {
		p, inAll := s.at(id), !slices.ContainsFunc(shown, func(some []int) bool { return !slices.Contains(some, id) })
		if inAll && covers(ids, p.after) && (p.waits || covers(ids, p.needs)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// wayOn is the first ready place that a reader can go to from one, or 0.
func (s *stream) wayOn(ready []int, from int) int {
	for _, id := range ready {
		if !s.at(id).waits && slices.Contains(s.at(id).after, from) {
			return id
		}
	}
	return 0
}

// tips are the places that no way leaves, in all of some copies. Those that wait come last, if their needs have come.
func (s *stream) tips(copies []*replica) []int {
	var tips, due []int
	ready := s.ready(copies...)
	for _, id := range ready {
		lacks := func(need int) bool { return slices.ContainsFunc(copies, func(r *replica) bool { return !r.has[need] }) }
		switch p := s.at(id); {
		case s.wayOn(ready, id) != 0:
		case !p.waits:
			tips = append(tips, id)
		case !slices.ContainsFunc(p.needs, lacks):
			due = append(due, id)
		}
	}
	return append(tips, due...)
}

// replay leads the readers of one tip through the entries that only another has.
func (s *stream) replay(end, other int, to []*replica) int {
	for _, entry := range s.at(other).stands {
		if had := s.at(end).stands; !slices.Contains(had, entry) {
			end = s.add(place{entry: entry, after: []int{end}, needs: []int{other}, stands: append(slices.Clone(had), entry)}, to)
		}
	}
	return end
}

// unite joins all that some copies have in common, and gives the place that is left, if any.
func (s *stream) unite(common, to []*replica) []int {
	tips := s.tips(common)
	if len(tips) > 0 && s.at(tips[0]).waits {
		tips[0] = s.add(place{after: []int{tips[0]}, stands: s.at(tips[0]).stands}, to)
	}
	for len(tips) > 1 {
		ends := []int{s.replay(tips[0], tips[1], to), s.replay(tips[1], tips[0], to)}
		tips = append([]int{s.add(place{after: ends, stands: s.at(ends[0]).stands}, to)}, tips[2:]...)
	}
	return tips
}

// write adds an entry through a keeper. It follows what both that and the host have, and waits for what only the keeper has.
func (s *stream) write(keeper, host *replica) int {
	host.mergeHead(keeper)
	keeper.mergeHead(host)
	both := []*replica{keeper, host}
	common := both
	if s.without == commonPart {
		common = both[1:]
	}
	p := place{after: s.unite(common, both)}
	p.entry = len(s.places) + 1
	if len(p.after) > 0 {
		p.stands = slices.Clone(s.at(p.after[0]).stands)
	}
	p.stands = append(p.stands, p.entry)
	if has := slices.Collect(maps.Keys(keeper.has)); s.without != waiting && slices.ContainsFunc(has, func(id int) bool { return !host.has[id] }) {
		p.waits, p.needs = true, has
	}
	return s.add(p, both)
}

// next is the place that follows a reader's, which may be 0 for none. warns says that the reader gets an error first, which names that place.
func (s *stream) next(r *replica, from int) (id int, warns bool) {
	ready := s.ready(r)
	cameBack := func(entry int) bool {
		return entry != 0 && s.without != warning && slices.ContainsFunc(s.at(entry).roots, func(root int) bool { return r.passed[root] })
	}
	if !slices.Contains(s.shown(r), from) {
		for _, id := range ready {
			if p := s.at(id); len(p.after) == 0 && (!p.waits || s.wayOn(ready, id) != 0) {
				return id, from != 0 && slices.ContainsFunc(ready, func(id int) bool { return cameBack(s.at(id).entry) })
			}
		}
		return 0, false
	}
	if id = s.wayOn(ready, from); id == 0 {
		return 0, false
	}
	entry := s.at(id).entry
	return id, entry != id && cameBack(entry) && !covers(s.at(entry).roots, s.at(from).roots)
}
