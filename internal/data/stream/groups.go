package stream

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/record"
)

const errOneNumber = " is refused, since a group has a place on each side of a split, and no one number stands for it"

// A group has a place in each run, so it gets a late entry like any other.
type group struct {
	name, rows string // the prefix of its other rows
	generation string // see generations.go
	last       ID     // the greatest that it has delivered, or was set to
	floor      ID     // what it was set to, if no entry had got so far
	started    bool   // it has delivered since
	// Marks only rise in a merge, so each placing of a group begins a round, which is in their names. That comes first here.
	// The others are the last few that it has only gone forward from: what another island delivers in those still counts.
	rounds []string
}

const maxRounds = 4

func (g *group) markRow(tag uint64, round string) string {
	return g.rows + readRow + decimal(tag) + round
}

// markOf is the greatest of a group's marks in a run.
func (s *stream) markOf(g *group, tag uint64) (at ID) {
	for _, round := range g.rounds {
		mark, _ := s.mark(g.markRow(tag, round))
		at = later(at, mark)
	}
	return at
}

// beginRound names one after its cause, so that two islands which make a group alike share its progress.
func (g *group) beginRound(cause ...any) {
	round := fmt.Sprintf("/%08x", uint32(xxh3.HashString(fmt.Sprint(cause...))))
	g.rounds = append([]string{round}, g.rounds[:min(len(g.rounds), maxRounds-1)]...)
}

// group is nil if there is none of that name.
func (s *stream) group(name string) *group {
	if fields, ok := s.fields(groupRow+name, groupFields); ok {
		return groupFrom(name, fields)
	}
	return nil
}

func (s *stream) groups() (all []*group) {
	for _, name := range slices.Collect(s.under(groupRow, "")) {
		if g := s.group(name); g != nil {
			all = append(all, g)
		}
	}
	return all
}

const groupFields = 4

func groupFrom(name string, fields []string) *group {
	id := func(i int) ID { return ID{number(fields[i][:len(fields[i])/2]), number(fields[i][len(fields[i])/2:])} }
	generation, rounds := "", fields[3:]
	if len(rounds) > 1 && strings.HasPrefix(rounds[0], generationMark) {
		generation, rounds = rounds[0], rounds[1:]
	}
	return &group{name, rowsOf(name, generation), generation, id(0), id(1), fields[2] != "", rounds[:min(len(rounds), maxRounds)]}
}

func (s *stream) putGroup(g *group, how record.Merging) {
	wide := func(n uint64) string { return strings.Repeat("0", 20-len(decimal(n))) + decimal(n) } // an app may set any ID
	fields := []string{wide(g.last.ms) + wide(g.last.seq), wide(g.floor.ms) + wide(g.floor.seq), ""}
	if g.started {
		fields[2] = "started"
	}
	if g.generation != "" {
		fields = append(fields, g.generation)
	}
	if g.rounds[0] != "" {
		fields = append(fields, g.rounds...)
	}
	s.putAs(how, groupRow+g.name, fields...)
}

// neededGroup refuses the command if it gives nil.
func (s *stream) neededGroup(name, during string) *group {
	g := s.group(name)
	if g == nil {
		s.Refusal = "NOGROUP No such key '" + string(s.Key) + "' or consumer group '" + name + "'" + during
	}
	return g
}

// namedGroup is neededGroup for XGROUP and XINFO.
func (s *stream) namedGroup(name string) *group {
	g := s.group(name)
	if g == nil {
		s.Refusal = "NOGROUP No such consumer group '" + name + "' for key name '" + string(s.Key) + "'"
	}
	return g
}

// placeIn is the last ID of a run that a group has had.
func (s *stream) placeIn(g *group, tag uint64) ID {
	at := s.markOf(g, tag)
	if at = later(at, beforeRun(tag)); g.floor.after(at) {
		return later(at, s.lastUpTo(tag, g.floor))
	}
	return at
}

// catchUp has g.last take in what another island has delivered in the same round, if its row of the group has lost.
func (s *stream) catchUp(g *group) ID {
	for id := range s.firsts {
		if at := s.markOf(g, id.tag()); at.after(g.last) {
			g.last, g.started = at, true
		}
	}
	return g.last
}

// lastUpTo is a run's last entry that is not after any ID, or beforeRun.
func (s *stream) lastUpTo(tag uint64, bound ID) ID {
	return s.before(tag, s.search(tag, func(id ID, _ int) bool { return id.after(bound) }))
}

// move has a group take for read the entries up to an ID that are here now.
func (s *stream) move(g *group, to ID) {
	if g.last, g.floor, g.started = to, (ID{}), false; to.after(s.lastGiven()) {
		g.floor = to
	}
	s.putGroup(g, record.Dated)
	s.TooLarge = !s.removeUnder(g.rows+readRow) || s.TooLarge
	for _, id := range slices.Collect(s.firsts) {
		if at := s.lastUpTo(id.tag(), to); at.number() > 0 {
			s.raise(g.markRow(id.tag(), g.rounds[0]), at)
		}
	}
}

// undelivered yields a group's new entries, in order, twice each as giveSome wants them. It notes the lane of each that it has found by one.
// A run must be ready, unless the group has had all that the merge is bringing.
func (s *stream) undelivered(g *group, hadAhead bool, laneOf map[ID]string) iter.Seq2[ID, ID] {
	return func(yield func(ID, ID) bool) {
		for id := range s.restored(g) {
			if !yield(id, id) {
				return
			}
		}
		var heads []next
		for _, id := range slices.Collect(s.firsts) {
			r := s.graph().byTag[id.tag()]
			for _, head := range s.nextOfRun(g, r, r.ready && !s.awaitsRows(id) || hadAhead && !s.Away) {
				heads = addNext(heads, head)
			}
		}
		for len(heads) > 0 {
			i := s.firstDue(heads)
			head := heads[i]
			if heads = slices.Delete(heads, i, i+1); head.lane != "" {
				laneOf[head.id] = head.lane
			}
			if !yield(head.id, head.id) {
				return
			}
			if head, ok := s.nextAfter(head.id, head.lane); ok {
				heads = addNext(heads, head)
			}
		}
	}
}

// mayMiss is what a group needs before it can pass on to new entries, or say that it has none. An app whose node
// has more of the stream than the host must not find its own entries missing.
func (s *stream) mayMiss(g *group) Lack {
	if !s.AppHasMore {
		return NoRows
	}
	for id := range s.firsts {
		if _, more := first(s.inRun(later(s.placeIn(g, id.tag()), s.reach(s.graph().byTag[id.tag()])))); more {
			return NeededRows
		}
	}
	if !s.Sampled {
		return NewestRow
	}
	return NoRows
}

const inReading = " in XREADGROUP with GROUP option"

func (r *Reading) deliverNew(s *stream) {
	s.lacks(UsefulRows)
	g := s.neededGroup(r.group, inReading)
	if g == nil {
		return
	}
	lack, laneOf := s.mayMiss(g), map[ID]string{}
	given := s.giveSome(s.undelivered(g, s.AppHasMore && lack == NoRows, laneOf), r.count, r.costOfEach(s))
	if len(given) == 0 {
		s.lacks(max(s.Missed, lack))
	}
	if s.see(g, r.consumer, len(given) > 0 && !r.noAck); len(given) == 0 {
		return
	}
	marked := map[uint64]bool{}
	for _, id := range slices.Backward(given) {
		if lane := laneOf[id]; lane != "" {
			s.raise(g.laneMarkRow(lane, g.rounds[0]), id)
		} else if !marked[id.tag()] {
			marked[id.tag()] = true
			s.noteGaps(g, id.tag(), slices.DeleteFunc(slices.Clone(given), func(id ID) bool { return laneOf[id] != "" }))
			s.raise(g.markRow(id.tag(), g.rounds[0]), id)
		}
		if r.noAck {
			s.Gave = append(s.Gave, id)
		} else {
			s.putDelivery(g, delivery{id, s.now(), 1, r.consumer})
		}
	}
	g.last, g.started = later(g.last, given[len(given)-1]), true
	s.putGroup(g, record.Amends)
}

// costOfEach keeps the rows of a reply's deliveries within a batch.
func (r *Reading) costOfEach(s *stream) int { return (len(s.Key) + len(r.group) + len(r.consumer)) / 2 }

// A consumer has the times at which it last asked, and last got an entry. The second may be 0.
type consumer struct{ seen, active uint64 }

func (s *stream) consumer(g *group, name string) (_ consumer, ok bool) {
	fields, ok := s.fields(g.rows+consumerRow+name, 2)
	return consumer{number(fields[0]), number(fields[1])}, ok
}

// see notes that a consumer has asked, and reports whether it is new.
func (s *stream) see(g *group, name string, active bool) bool {
	c, known := s.consumer(g, name)
	if active {
		c.active = s.now()
	}
	if s.Event, s.Grows = record.GroupUsed, !known; !known {
		s.Event = record.ConsumerAdded
	}
	s.putAs(record.Delivers, g.rows+consumerRow+name, timeText(s.now()), timeText(c.active))
	return !known
}

func (s *stream) since(ms uint64) uint64 { return s.now() - min(ms, s.now()) }

func parseGroup(a *arguments) Command {
	sub, unknown, badOption := a.subcommand()
	switch sub {
	case "create", "setid":
		a.arity(3, math.MaxInt)
	case "createconsumer", "delconsumer":
		a.arity(3, 3)
	case "destroy":
		a.arity(2, 2)
	default:
		a.refuse(unknown)
	}
	a.next() // the key
	name, creates := a.label(), false
	var act Command
	switch sub {
	case "create", "setid":
		place := &arguments{rest: [][]byte{a.next()}}
		for sub == "create" && a.option("mkstream", 0) {
			creates = true
		}
		a.require(!a.option("entriesread", 1), "ERR ENTRIESREAD"+errOneNumber)
		a.require(len(a.rest) == 0, badOption)
		act = placeGroup(place, name, sub == "create")
		a.require(place.refusal == "", place.refusal)
	case "destroy":
		act = func(s *stream) {
			g := s.group(name)
			if s.bool(g != nil); g != nil {
				s.destroy(g)
			}
		}
	default:
		consumer := a.label()
		act = func(s *stream) {
			if g := s.namedGroup(name); g != nil && sub == "delconsumer" {
				s.dismiss(g, consumer)
			} else if g != nil {
				s.lacks(NoRows)
				s.bool(!s.has(g.rows+consumerRow+consumer) && s.see(g, consumer, false))
			}
		}
	}
	return func(s *stream) {
		if s.Exists || creates {
			act(s)
		} else {
			s.Refusal = "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically."
		}
	}
}

func placeGroup(a *arguments, name string, isNew bool) Command {
	atEnd, to := a.option("$", 0), ID{}
	if !isNew && a.option("+", 0) {
		to = lastID
	} else if !atEnd && (isNew || !a.option("-", 0)) {
		to = a.id()
	}
	return func(s *stream) {
		var generation string
		if isNew && !s.has(groupRow+name) { // in a merge that takes a round trip
			generation = s.nextGeneration(name)
		}
		g := &group{name: name, rows: rowsOf(name, generation), generation: generation, rounds: []string{""}}
		switch {
		case !isNew:
			g, s.Event = s.namedGroup(name), record.GroupMoved
		case s.has(groupRow + name):
			s.Refusal = "BUSYGROUP Consumer Group name already exists"
		case !s.removeUnder(g.rows):
			s.Refusal = "TRYAGAIN an earlier group of that name is still being removed"
		default:
			s.Event, s.Grows = record.GroupAdded, true
		}
		if s.Refusal != "" {
			return
		}
		if !s.Exists {
			s.put(tailRow, ID{ms: s.Since}.name())
		}
		if isNew && (atEnd || to != ID{} || generation != "" || s.SetBy(groupRow+name).Seq != 0) {
			g.rounds = nil
			g.beginRound(atEnd, to, s.SetBy(groupRow+name), generation)
		}
		if atEnd {
			to = s.lastGiven()
		}
		if !isNew {
			s.prepareMove(g, to)
		}
		s.move(g, to)
		s.item(okItem)
	}
}

// prepareMove readies a group for a SETID that may win a merge.
func (s *stream) prepareMove(g *group, to ID) {
	goesBack := s.catchUp(g).after(to)
	if g.beginRound(g.rounds[0], to); goesBack {
		g.rounds = g.rounds[:1]
	}
}

// dismiss removes a consumer, and counts the deliveries that go with it.
func (s *stream) dismiss(g *group, name string) {
	own := slices.Collect(s.ownedBy(name, g, ID{}, lastID))
	if s.TooLarge = len(own) > maxMoved; s.TooLarge {
		return
	}
	for _, d := range own {
		s.withdraw(g.pendingRow(d.id))
	}
	if s.has(g.rows + consumerRow + name) {
		s.withdraw(g.rows + consumerRow + name)
	}
	s.Event = record.ConsumerRemoved
	s.int(len(own))
}
