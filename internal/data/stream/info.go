package stream

import (
	"math"
	"slices"
)

// lastGiven is the greatest ID that an entry has had, or the start of the only run that is still known.
func (s *stream) lastGiven() (last ID) {
	for _, r := range s.graph().all {
		if r.last.number() > 0 {
			last = later(last, r.last)
		}
	}
	if last == (ID{}) && s.added() > 0 {
		return s.runs.top
	}
	return last
}

// added counts the entries that the stream has ever had. It is rough once two islands have forgotten or deleted different runs.
func (s *stream) added() uint64 {
	n := uint64(s.Scored())
	for _, r := range s.graph().all {
		n = max(n, r.before+r.last.number())
	}
	return n
}

// lag counts the entries that a group has yet to deliver.
func (s *stream) lag(g *group) (n int) {
	for id := range s.firsts {
		n += s.undeliveredIn(g, s.graph().byTag[id.tag()])
	}
	return n
}

// countAfter counts the entries of a run that come after one of its IDs.
func (s *stream) countAfter(at ID) int {
	return s.search(at.tag(), func(ID, int) bool { return false }) - s.search(at.tag(), func(id ID, _ int) bool { return id.after(at) })
}

func parseInfo(a *arguments) Command {
	sub, unknown, badOption := a.subcommand()
	var act Command
	switch sub {
	case "stream":
		a.arity(1, math.MaxInt)
		a.next()
		full, count := a.option("full", 0), int64(10)
		if full && len(a.rest) == 2 && a.option("count", 1) {
			if n := a.integer(errNotInteger); n >= 0 {
				count = min(n, math.MaxInt32)
			}
		}
		a.require(len(a.rest) == 0, badOption)
		act = func(s *stream) { s.describe(full, orAll(int(count))) }
	case "groups":
		a.arity(1, 1)
		a.next()
		act = func(s *stream) { s.eachGroup(s.describeGroup) }
	case "consumers":
		a.arity(2, 2)
		a.next()
		name := a.label()
		act = func(s *stream) { s.describeConsumers(s.namedGroup(name)) }
	default:
		a.refuse(unknown)
	}
	return func(s *stream) {
		if s.Exists {
			act(s)
		} else {
			s.Refusal = "ERR no such key"
		}
	}
}

func (s *stream) describe(full bool, count int) {
	oldest, any := s.oldest()
	deleted, _ := s.mark(deletedRow)
	if full {
		s.counted(mapItem, 9)
	} else {
		s.counted(mapItem, 10)
	}
	s.field("length").int(s.Scored())
	s.field("radix-tree-keys").int(0) // there is no such tree, but clients expect the fields
	s.field("radix-tree-nodes").int(0)
	s.field("last-generated-id").id(s.lastGiven())
	s.field("max-deleted-entry-id").id(deleted)
	s.field("entries-added").uint(s.added())
	s.field("recorded-first-entry-id").id(oldest)
	if full {
		s.field("entries")
		s.giveAll(s.between(ID{}, lastID, false), count)
		s.field("groups")
		s.eachGroup(func(g *group) { s.describeFully(g, count) })
		return
	}
	s.field("groups").int(s.countUnder(groupRow))
	newest, _ := s.newest()
	for i, name := range []string{"first-entry", "last-entry"} {
		if s.field(name); any {
			s.give([]ID{oldest, newest}[i])
		} else {
			s.item(nullItem)
		}
	}
}

// eachUnder replies with a list that has an item for each row with a prefix.
func (s *stream) eachUnder(prefix string, describe func(name string)) {
	names := slices.DeleteFunc(take(s.under(prefix, ""), s.Work+1), func(name string) bool { return !s.has(prefix + name) }) // a row may be ahead of the index
	s.list(len(names))
	for i := 0; i < len(names) && !s.overspent(); i++ {
		describe(names[i])
	}
}

func (s *stream) eachGroup(describe func(*group)) {
	s.eachUnder(groupRow, func(name string) { describe(s.group(name)) })
}

func (s *stream) describeGroup(g *group) {
	s.counted(mapItem, 6)
	s.field("name").text(g.name)
	s.field("consumers").int(s.countUnder(g.rows + consumerRow))
	s.field("pending").int(s.countUnder(g.rows + pendingRow))
	s.describeProgress(g)
}

func (s *stream) describeProgress(g *group) {
	lag := s.lag(g)
	s.catchUp(g)
	s.field("last-delivered-id").id(g.last)
	if s.field("entries-read"); g.started {
		s.uint(s.added() - uint64(lag))
	} else {
		s.item(nullItem)
	}
	s.field("lag").int(lag)
}

func (s *stream) describeConsumers(g *group) {
	if g == nil {
		return
	}
	counts := s.countByConsumer(g)
	s.eachUnder(g.rows+consumerRow, func(name string) {
		c, _ := s.consumer(g, name)
		s.counted(mapItem, 4)
		s.field("name").text(name)
		s.field("pending").int(counts[name])
		s.field("idle").uint(s.since(c.seen))
		s.field("inactive").ifActive(c, s.since(c.active))
	})
}

func (r *Reply) ifActive(c consumer, ms uint64) {
	if c.active == 0 {
		r.int(-1)
	} else {
		r.uint(ms)
	}
}

func (s *stream) describeFully(g *group, count int) {
	all, byConsumer := slices.Collect(s.deliveries(g, ID{}, lastID)), map[string][]delivery{}
	for _, d := range all {
		byConsumer[d.consumer] = append(byConsumer[d.consumer], d)
	}
	pending := func(some []delivery, items int) {
		s.field("pel-count").int(len(some))
		some = some[:min(len(some), count)]
		s.field("pending").list(len(some))
		for _, d := range some {
			s.list(items)
			if s.id(d.id); items == 4 {
				s.text(d.consumer)
			}
			s.uint(d.at)
			s.uint(d.count)
		}
	}
	s.counted(mapItem, 7)
	s.field("name").text(g.name)
	s.describeProgress(g)
	pending(all, 4)
	s.field("consumers")
	s.eachUnder(g.rows+consumerRow, func(name string) {
		c, _ := s.consumer(g, name)
		s.counted(mapItem, 5)
		s.field("name").text(name)
		s.field("seen-time").uint(c.seen)
		s.field("active-time").ifActive(c, c.active)
		pending(byConsumer[name], 3)
	})
}
