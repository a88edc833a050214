// Package readers is a model of a stream's readers, who keep nothing but their last ID.
//
// This file is the design. It has a place for each ID, where the product has runs of them, and leaves out
// removals, groups and caches. See journal/decisions/stream-readers.md and one-order-for-a-stream.md.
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
	awaits []int // if there are any, only a detour leads here. It is joined once they have come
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
	nothing without = ""
	waiting without = "waiting for what the host lacks"
	detours without = "detours"
	asking  without = "the refusal before a detour"
	fusing  without = "making one life of a join"
	warning without = "the error"
)

// A stream has all the places of all its copies, from 1.
type stream struct {
	without
	places []place
}

func (s *stream) at(id int) *place { return &s.places[id-1] }

func (s *stream) add(p place, to []*replica) int {
	id := len(s.places) + 1
	for _, earlier := range slices.Concat(p.after, p.needs) {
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

// ready lists the places that a copy shows, with all that comes before.
func (s *stream) ready(r *replica) (ids []int) {
	shown := s.shown(r)
	for _, id := range shown {
		if p := s.at(id); covers(ids, p.after) && covers(shown, p.needs) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p *place) waits() bool { return p.awaits != nil }

// wayOn is the first ready place that a reader can go to from one, or 0. It is on a detour, or is not.
func (s *stream) wayOn(ready []int, from int, detour bool) int {
	for _, id := range ready {
		if s.at(id).waits() == detour && slices.Contains(s.at(id).after, from) {
			return id
		}
	}
	return 0
}

func (s *stream) isAwaiting(r *replica, id int) bool {
	return slices.ContainsFunc(s.at(id).awaits, func(other int) bool { return !r.has[other] })
}

// tips are the places that no way leaves, and that need wait no longer. Those that have waited come last.
func (s *stream) tips(r *replica) []int {
	var tips, due []int
	ready := s.ready(r)
	for _, id := range ready {
		switch next := s.wayOn(ready, id, true); {
		case s.wayOn(ready, id, false) != 0:
		case !s.at(id).waits():
			tips = append(tips, id)
		case !s.isAwaiting(r, id) && (next == 0 || s.isAwaiting(r, next)):
			due = append(due, id)
		}
	}
	return append(tips, due...)
}

// join makes a place that follows some ends and some stray entries. The readers of each end get on the way what they have missed.
func (s *stream) join(ends, strays, awaits []int, to []*replica) int {
	all := slices.Clone(strays)
	for _, end := range ends {
		all = append(all, s.at(end).stands...)
	}
	all = slices.Compact(slices.Sorted(slices.Values(all)))
	needs, ways := slices.Concat(ends, strays), slices.Clone(ends)
	for i := range ways {
		for _, entry := range all {
			if had := s.at(ways[i]).stands; !slices.Contains(had, entry) {
				ways[i] = s.add(place{entry: entry, after: []int{ways[i]}, needs: needs, awaits: awaits, stands: append(slices.Clone(had), entry)}, to)
			}
		}
	}
	return s.add(place{after: ways, needs: strays, awaits: awaits, stands: all}, to)
}

// unite joins all that a host has, and gives the place that a new entry follows. If that must wait, it is the end of a detour.
func (s *stream) unite(host *replica, lacked []int, to []*replica) int {
	ends := s.tips(host)
	if len(ends) != 1 || s.at(ends[0]).waits() {
		ends = []int{s.join(ends, nil, nil, to)}
	}
	ready, waits := s.ready(host), len(lacked) > 0
	var strays []int
	for _, id := range s.shown(host) {
		if isReady := slices.Contains(ready, id); isReady && s.isAwaiting(host, id) {
			waits, ends = true, append(ends, id)
		} else if !isReady && s.at(id).entry == id {
			waits, strays = true, append(strays, id)
		}
	}
	if !waits || s.without == waiting {
		return ends[0]
	}
	ends = slices.DeleteFunc(ends, func(id int) bool { return s.isAwaiting(host, id) && s.wayOn(ready, id, true) != 0 })
	if s.without == detours {
		strays = nil
	}
	return s.join(ends, strays, append(lacked, s.named(host)...), to)
}

// named lists the places that a copy's head names: those that it has, and all that their hosts had heard of.
func (s *stream) named(r *replica) (ids []int) {
	for id := len(s.places); id > 0; id-- {
		if p := s.at(id); r.has[id] || slices.Contains(ids, id) {
			ids = slices.Compact(slices.Sorted(slices.Values(slices.Concat(ids, p.after, p.needs, p.awaits, []int{id}))))
		}
	}
	return ids
}

// write adds an entry through a keeper. It follows all that either that or the host has.
func (s *stream) write(keeper, host *replica) int {
	host.mergeHead(keeper)
	keeper.mergeHead(host)
	lacked := slices.DeleteFunc(s.named(keeper), func(id int) bool { return host.has[id] })
	both := []*replica{keeper, host}
	last := s.unite(host, lacked, both)
	entry := len(s.places) + 1
	return s.add(place{entry: entry, after: []int{last}, awaits: s.at(last).awaits, stands: append(slices.Clone(s.at(last).stands), entry)}, both)
}

// detour is where a reader that can get no further may ask to go on, or 0. One that is on a detour need not ask.
func (s *stream) detour(r *replica, from int) (id int, asks bool) {
	if from == 0 {
		return 0, false
	}
	return s.wayOn(s.ready(r), from, true), !s.isAwaiting(r, from) && s.without != asking
}

// next is the place that follows a reader's, which may be 0 for none. warns says that the reader gets an error first, which names that place.
func (s *stream) next(r *replica, from int) (id int, warns bool) {
	ready := s.ready(r)
	if !slices.Contains(s.shown(r), from) {
		for _, id := range ready {
			if p := s.at(id); len(p.after) == 0 {
				return id, from != 0 && slices.ContainsFunc(ready, func(id int) bool { return s.cameBack(r, s.at(id).entry) })
			}
		}
		return 0, false
	}
	if id = s.wayOn(ready, from, false); id == 0 {
		return 0, false
	}
	return id, s.mayRepeat(r, from, id)
}

func (s *stream) cameBack(r *replica, entry int) bool {
	return entry != 0 && s.without != warning && slices.ContainsFunc(s.at(entry).roots, func(root int) bool { return r.passed[root] })
}

// mayRepeat reports whether a step replays an entry that its reader may have had before that expired.
func (s *stream) mayRepeat(r *replica, from, to int) bool {
	entry := s.at(to).entry
	return entry != to && s.cameBack(r, entry) && !covers(s.at(entry).roots, s.at(from).roots)
}
