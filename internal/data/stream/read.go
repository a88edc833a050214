package stream

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/record"
)

// A Reading is an XREAD or XREADGROUP, which may name several streams.
type Reading struct {
	Keys, IDs [][]byte // they point into the arguments
	Blocks    bool
	Timeout   time.Duration // 0 for none

	count           int
	group, consumer string
	grouped, noAck  bool
}

// ParseReading reads the arguments up to the IDs.
func ParseReading(args [][]byte) (_ Reading, refusal string) {
	a := &arguments{name: strings.ToLower(string(args[0])), rest: args[1:]}
	r := readOptions(a)
	return r, a.refusal
}

// Of is the command for one of the streams.
func (r *Reading) Of(i int) [][]byte {
	args := append(make([][]byte, 0, 10), []byte("xread"), []byte("count"), []byte(decimal(uint64(r.count))))
	if r.grouped {
		args[0] = []byte("xreadgroup")
		args = append(args, []byte("group"), []byte(r.group), []byte(r.consumer))
	}
	if r.noAck {
		args = append(args, []byte("noack"))
	}
	return append(args, []byte("streams"), r.Keys[i], r.IDs[i])
}

// Check is a packed command that only refuses as Of would, if a stream lacks the group.
func (r *Reading) Check() []byte { return Pack(checkCommand, r.group) }

const checkCommand = "has group"

func readOptions(a *arguments) (r Reading) {
	forGroup, newest := a.name == "xreadgroup", "$"
	if forGroup {
		newest = ">"
	}
	groupOption := func(word string, more int) bool {
		is := a.option(word, more)
		if is && !forGroup {
			a.refuse("ERR The " + word + " option is only supported by XREADGROUP. You called XREAD instead.")
		}
		return is
	}
	for a.refusal == "" && !a.option("streams", 1) {
		switch {
		case a.option("block", 1):
			ms := a.integer("ERR timeout is not an integer or out of range")
			a.require(ms >= 0, "ERR timeout is negative")
			r.Blocks, r.Timeout = true, time.Duration(min(ms, math.MaxInt64/2/int64(time.Millisecond)))*time.Millisecond
		case a.option("count", 1):
			r.count = a.count()
		case groupOption("GROUP", 2):
			r.grouped, r.group, r.consumer = true, a.label(), a.label()
		case groupOption("NOACK", 0):
			r.noAck = true
		default:
			a.refuse(errSyntax)
		}
	}
	if len(a.rest)%2 != 0 {
		a.refuse("ERR Unbalanced '" + a.name + "' list of streams: for each stream key an ID or '" + newest + "' must be specified.")
	}
	if len(a.rest) > record.MaxOps {
		a.refuse(fmt.Sprintf("ERR too many streams: the limit for one command is %d", record.MaxOps/2))
	}
	a.require(r.grouped == forGroup, "ERR Missing GROUP option for XREADGROUP")
	r.Keys, r.IDs = a.rest[:len(a.rest)/2], a.rest[len(a.rest)/2:]
	return r
}

func parseRead(a *arguments) Command {
	r := readOptions(a)
	a.next() // the key
	for _, mark := range []string{"$", "+"} {
		if !a.option(mark, 0) {
			continue
		}
		a.require(!r.grouped, "ERR The "+mark+" ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by specifying a proper ID, "+
			"or use the > ID to get new messages. The "+mark+" ID would just return an empty result set.")
		return func(s *stream) {
			if id, ok := s.newest(); ok && mark == "+" {
				s.list(1)
				s.give(id)
			} else {
				s.Resume, s.Lagging = s.end().String(), !s.whole()
			}
		}
	}
	if a.option(">", 0) {
		a.require(r.grouped, "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
		return r.deliverNew
	}
	cursor := a.id()
	if r.grouped {
		return func(s *stream) { r.deliverAgain(s, cursor) }
	}
	return func(s *stream) { s.follow(cursor, r.count) }
}

const (
	// After maxPassed entries that the other side has removed, a reader must wait for the merge. Each read passes them anew.
	maxPassed = 4096
	// maxAskedAhead bounds the extra questions of one round trip, whose answers share links with live writes.
	maxAskedAhead = 64
)

// unremoved leaves out the entries whose removal a merge is bringing. If it cannot get past them, the command needs the merge.
func (s *stream) unremoved(entries iter.Seq2[ID, ID]) iter.Seq2[ID, ID] {
	return func(yield func(own, as ID) bool) {
		passed, askedAhead, found := 0, 0, false
		for id, as := range entries {
			if removed, waits := s.Removed(id.name()); removed {
				if passed++; passed == maxPassed {
					break
				}
			} else if waits && askedAhead < min(4*passed, maxAskedAhead) { // it has probably gone with those before it
				askedAhead++
			} else if found = true; !yield(id, as) {
				return
			}
		}
		if passed == maxPassed && !found || passed > 0 && s.Work < 0 {
			s.lacks(NeededRows)
		}
	}
}

// giveSome replies with the first few of some entries, each under some ID, unless there are none. It gives their own IDs.
func (s *stream) giveSome(entries iter.Seq2[ID, ID], count, costOfEach int) (given []ID) {
	if s.Behind {
		entries = s.unremoved(entries)
	}
	s.listOf(func() int {
		for id, as := range entries {
			fields, _ := s.get(id.name())
			if !s.hasRoom(len(given), fields) {
				break
			}
			s.entry(as, fields)
			if given, s.charged = append(given, id), s.charged+costOfEach; len(given) == count {
				break
			}
		}
		return len(given)
	})
	if len(given) == 0 {
		s.body, s.Lagging = nil, !s.whole()
	}
	return given
}

// follow gives each entry that a cursor does not stand for, under an ID that stands for it and all before.
// That is its own ID, unless it is from another branch of the graph.
func (s *stream) follow(cursor ID, count int) {
	at, isPlace, isSure := s.locate(cursor)
	var stop stop
	entries := func(yield func(own, as ID) bool) { stop = s.following(at, isPlace, yield) }
	if !isSure {
		for range entries {
			s.Refusal = s.unknownRefusal(cursor)
			break
		}
		return
	}
	given := s.giveSome(entries, count, 0)
	switch {
	case s.Cramped || stop.full:
	case stop.doubted != ID{}:
		if len(given) == 0 {
			s.Refusal = s.renewedRefusal(stop.doubted)
		}
	case s.withholds(stop.at):
		s.withhold(stop.at, len(given) > 0)
	}
}

// A stop is where a reader's way ends for now.
type stop struct {
	at      ID
	full    bool // it takes no more
	doubted ID   // the way on, if that may give it entries again
}

func (s *stream) following(at ID, isPlace bool, yield func(own, as ID) bool) stop {
	if isPlace {
		// A spent run need lead nowhere. Its reader has had none of the entries that are left.
		if end := s.walk(at, yield); end.full || end.doubted != (ID{}) || !s.isSpent(end.at) || !s.whole() && (s.Merges || s.keepsAnyOf(end.at)) {
			return end
		}
		at = ID{}
	}
	id, ok := s.firstHeldAfter(at)
	if !ok || !yield(id, id) {
		return stop{at: at, full: ok}
	}
	return s.walk(id, yield)
}

// keepsAnyOf reports whether the copy has an entry that an ID stands for. A merge can bring the mark of a spent run ahead of the removals.
func (s *stream) keepsAnyOf(at ID) bool {
	return slices.ContainsFunc(s.graph().missed(at, newHad(), nil), func(part replay) bool {
		id, has := first(s.inRun(part.from))
		return has && !id.after(part.to)
	})
}

// walk yields the entries from a place on.
func (s *stream) walk(at ID, yield func(own, as ID) bool) stop {
	for {
		part, isReplay := s.replay(at.numbered(0))
		if !isReplay {
			for at = range s.heldAfter(at) {
				if !yield(at, at) {
					return stop{at: at, full: true}
				}
			}
			if part.next = s.wayOn(at); part.next == (ID{}) && s.awaitsRows(at) { // it is on a detour already
				part.next = s.detourFrom(at)
			}
			if part.next.after(at) && s.mayRepeat(at, part.next) {
				return stop{at: at, doubted: part.next}
			}
		} else if !s.holdsRunUpTo(part.to) && !s.leadsToReady(part) {
			return stop{at: at}
		} else {
			for id := range s.inRun(s.replayed(part, at)) {
				if id.after(part.to) {
					break
				} else if !yield(id, at.numbered(id.number())) {
					return stop{at: at, full: true}
				}
			}
		}
		if next := part.next.name(); !part.next.after(at) || !s.has(runRow+next) && !s.has(lateRow+next) {
			return stop{at: at}
		}
		at = part.next
	}
}

// leadsToReady reports whether the run at the end of a replay's way is.
func (s *stream) leadsToReady(part replay) bool {
	for ok := true; ok && part.next.after(part.start); part, ok = s.replay(part.next) {
		if r := s.graph().byTag[part.next.tag()]; r != nil {
			return r.ready
		}
	}
	return false
}

// locate gives the place in the graph from which a cursor's reader goes on, or else the ID after which it starts.
// Unless it is sure, the reader may have had some of what follows, or has had entries that no ID here stands for.
func (s *stream) locate(cursor ID) (_ ID, isPlace, isSure bool) {
	if !cursor.minted() {
		return cursor, false, true
	}
	last, known := s.lastOf(cursor.tag())
	ended := int64(cursor.ms) <= s.EndedAt || s.Ended.Has(cursor.asEnd())
	switch {
	case !s.whole() && (known || s.mintedHere(cursor)): // its run may be on its way
		return cursor, true, true
	case known: // it is past the last if its reader has crossed a split, or the stream is from a backup
		return earlier(cursor, last), true, cursor.number() <= last.number() || ended && !s.mayBeForeign(cursor)
	case s.has(lateRow+cursor.numbered(0).name()) || s.has(runRow+cursor.name()):
		return cursor, true, true
	case s.graph().byTag[cursor.tag()] != nil:
		return s.runs.byTag[cursor.tag()].start, true, ended && !s.mayBeForeign(cursor)
	case s.mintedHere(cursor) && (ended || s.runs.top.after(cursor)):
		return ID{}, false, s.hasHadNone(cursor, ended)
	case s.mintedHere(cursor) && s.EndedAt > 0: // an ID can be ahead of the clock, and so past the end of its stream
		return ID{}, false, false
	}
	return cursor, false, true // it may be only a moment ahead of this copy
}

func (s *stream) mintedHere(id ID) bool { return id.tag() == newTag(id.tag(), s.Key) }

// firstHeldAfter is the first entry after any ID that stands for nothing that the copy lacks.
func (s *stream) firstHeldAfter(bound ID) (found ID, ok bool) {
	var heads []next
	for _, r := range s.graph().all {
		if id, has := first(s.inRun(s.lastUpTo(r.start.tag(), bound))); has && s.holdsUpTo(id) && !s.isBarred(r) {
			heads = addNext(heads, next{id: id})
		}
	}
	if len(heads) == 0 {
		return ID{}, false
	}
	return heads[s.firstDue(heads)].id, true
}

// heldAfter is inRun, up to any gap that a merge may yet fill.
func (s *stream) heldAfter(at ID) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		number := at.number()
		for id := range s.inRun(at) {
			if id.number() != number+1 && !s.whole() && !s.Holds(id.name(), false) && !s.holdsAll(s.graph().byTag[id.tag()]) || !yield(id) {
				return
			}
			number = id.number()
		}
	}
}

// wayOn is where a reader goes once it has had a run's entries, or 0-0 if it must wait.
func (s *stream) wayOn(at ID) ID {
	for r := range s.runsFrom(at) {
		for _, l := range r.after {
			if !r.waits && l.end.tag() == at.tag() && !at.after(l.end) && s.holdsUpTo(r.start) {
				return l.via
			}
		}
	}
	return ID{}
}

// replayed is the place in its run to which a replay has come at one of its IDs.
func (s *stream) replayed(part replay, at ID) ID {
	tag := part.to.tag()
	return later(part.from, s.before(tag, s.search(tag, func(id ID, _ int) bool { return id.number() > at.number() })))
}

// own is the entry's own ID if id is a second one, and else id.
func (s *stream) own(id ID) ID {
	if part, ok := s.replay(id.numbered(0)); ok {
		if own := s.replayed(part, id); own.number() == id.number() && own.after(part.from) && !own.after(part.to) {
			return own
		}
	}
	return id
}

// Acknowledges reports whether a group keeps what it delivers pending.
func (r *Reading) Acknowledges() bool { return !r.noAck }
