package stream

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"strings"

	"atoll/internal/data/record"
)

const errOwnID = "ERR XADD takes only * or MILLISECONDS-* for an ID, since both sides of a split could use any other"

// between yields the IDs of entries, from one up or down to another.
func (s *stream) between(from, to ID, down bool) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		names, beyond := s.From, 1
		if down {
			names, beyond = s.DownFrom, -1
		}
		for name := range names(from.name()) {
			if !isEntryName(name) || s.overspent() {
				return
			} else if id := named(name); id.compare(to) == beyond || !yield(id) {
				return
			}
		}
	}
}

func (s *stream) oldest() (ID, bool) { return first(s.between(ID{}, lastID, false)) }
func (s *stream) newest() (ID, bool) { return first(s.between(lastID, ID{}, true)) }

// give adds an entry to the reply.
func (s *stream) give(id ID) {
	fields, _ := s.get(id.name())
	s.entry(id, fields)
}

func (s *stream) giveAll(ids iter.Seq[ID], most int) {
	s.listOf(func() (n int) {
		for id := range ids {
			s.give(id)
			if n++; n == most {
				break
			}
		}
		return n
	})
}

func parseRange(a *arguments) Command {
	var from, to ID
	down, count := a.name == "xrevrange", -1
	if down {
		if len(a.rest) > 1 { // Redis reads the start first
			a.rest = append([][]byte{a.rest[1], a.rest[0]}, a.rest[2:]...)
		}
		to, from = a.start(), a.end()
	} else {
		from, to = a.start(), a.end()
	}
	for a.option("count", 1) {
		count = a.count()
	}
	return func(s *stream) {
		if count == 0 && s.Exists {
			s.item(noListItem)
		} else if from == to {
			s.giveAll(s.between(s.own(from), s.own(to), down), count)
		} else {
			s.giveAll(s.between(from, to, down), count)
		}
	}
}

// A trim removes the oldest entries: those over a length, or those before an ID.
type trim struct {
	asked, rough bool
	length       int64 // or -1
	least        ID
	limit        int64
}

// readTrim reads the options of XTRIM or XADD, among which other may take some.
func readTrim(a *arguments, other func() bool) (t trim) {
	limited := false
	strategy := func(word string) bool {
		if !a.option(word, 1) {
			return false
		}
		a.require(!t.asked, "ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
		if t.asked, t.rough = true, a.option("~", 1); !t.rough {
			a.option("=", 1)
		}
		return true
	}
	for more := true; more; {
		switch {
		case strategy("maxlen"):
			t.length = a.integer(errNotInteger)
			a.require(t.length >= 0, "ERR The MAXLEN argument must be >= 0.")
		case strategy("minid"):
			t.length, t.least = -1, a.id()
		case a.option("limit", 1):
			t.limit, limited = a.integer(errNotInteger), true
			a.require(t.limit >= 0, "ERR The LIMIT argument must be >= 0.")
		default:
			more = other()
		}
	}
	a.require(t.asked || t.limit == 0, "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	a.require(t.asked || a.name == "xadd", "ERR syntax error, XTRIM must be called with a trimming strategy")
	a.require(t.rough || !limited, "ERR syntax error, LIMIT cannot be used without the special ~ option")
	return t
}

// WithoutTrim gives a packed command that does the same but trims nothing, and whether that is another.
func WithoutTrim(packed []byte) (_ []byte, trims bool) {
	args := Unpack(packed)
	if len(args) < 2 {
		return packed, false
	}
	a := &arguments{rest: args[2:], name: strings.ToLower(string(args[0]))}
	switch a.name {
	case "xtrim":
		none := Pack(args[0], args[1], []byte("minid"), []byte("0"))
		return none, !bytes.Equal(none, packed)
	case "xadd":
		if add := readAdd(a); add.asked {
			idAndFields := args[len(args)-len(Unpack(add.fields))-1:]
			if args = args[:2:2]; !add.creates {
				args = append(args, []byte("nomkstream"))
			}
			return Pack(append(args, idAndFields...)...), true
		}
	}
	return packed, false
}

func (t *trim) run(s *stream) (removed int) {
	most, to := int64(maxMoved+1), lastID
	if t.rough {
		most = min(cmp.Or(t.limit, maxMoved), int64(s.removable(0)))
	}
	if t.length >= 0 {
		most = min(most, int64(s.Scored())-t.length)
	} else if to = t.least.previous(); to == lastID {
		return 0
	}
	ids := take(s.between(ID{}, to, false), int(max(most, 0)))
	if s.TooLarge = len(ids) > maxMoved; !s.TooLarge {
		for _, id := range ids {
			s.remove(id)
		}
	}
	return len(ids)
}

// remove takes an entry out, and keeps the end of its run.
func (s *stream) remove(id ID) {
	name := id.name()
	if last, _ := s.LastWith(float64(id.tag())); last == name {
		s.raise(endRow+decimal(id.tag()), id)
	}
	s.delete(name)
}

func parseTrim(a *arguments) Command {
	t := readTrim(a, func() bool { a.require(len(a.rest) == 0, errSyntax); return false })
	return func(s *stream) {
		s.Event = record.StreamTrimmed
		s.int(t.run(s))
	}
}

func parseDelete(a *arguments) Command {
	ids := a.ids()
	return func(s *stream) {
		removed, greatest := 0, ID{}
		for _, id := range ids {
			if id = s.own(id); s.has(id.name()) {
				s.remove(id)
				removed, greatest = removed+1, later(greatest, id)
			}
		}
		s.raise(deletedRow, greatest)
		s.Event = record.EntryRemoved
		s.int(removed)
	}
}

// An addition is an XADD.
type addition struct {
	trim
	fields         []byte
	creates, timed bool
	ms             uint64 // if it is timed
}

func parseAdd(a *arguments) Command { return new(readAdd(a)).run }

func readAdd(a *arguments) addition {
	add, exact, given := addition{creates: true}, false, ID{}
	add.trim = readTrim(a, func() bool {
		if a.option("nomkstream", 0) {
			add.creates = false
			return true
		} else if len(a.rest) > 0 && !a.option("*", 0) {
			text, open := strings.CutSuffix(a.text(), "-*")
			given, add.timed = parseID(text, 0)
			a.require(add.timed && !(open && strings.Contains(text, "-")), errID)
			exact = !open
		}
		return false
	})
	a.arity(2, len(a.rest)&^1)
	add.ms, add.fields, a.rest = given.ms, Pack(a.rest...), nil
	a.require(!exact || given != ID{}, "ERR The ID specified in XADD must be greater than 0-0")
	a.require(!exact, errOwnID)
	if given.ms > maxTime {
		a.refuse(fmt.Sprintf("ERR time too large: the limit in an ID is %d milliseconds", uint64(maxTime)))
	} else if len(add.fields) > MaxEntryBytes {
		a.refuse(fmt.Sprintf("ERR entry too large: the limit is %d bytes, with up to 7 for each field and value", MaxEntryBytes))
	}
	return add
}

func (add *addition) run(s *stream) {
	if !add.creates && !s.Exists {
		s.item(nullItem)
		return
	}
	if !add.timed && !add.asked && !s.AppHasMore {
		s.lacks(NoRows)
	} else if !add.timed && (!add.asked || add.rough) { // a trim can be left to a later one, and the entry can wait; see waiting.go
		s.lacks(UsefulRows)
	}
	if tail, ok := s.fields(tailRow, 1); ok {
		s.Since = named(tail[0]).ms
	}
	if add.timed {
		s.Since = min(s.Since, add.ms)
	}
	newest, _ := s.newest()
	if add.as(s, s.endForEntry().next().above(newest)); s.Refusal == "" && add.asked && !s.Behind && add.trim.run(s) > 0 {
		s.Grows = false
	}
}

// as adds the entry under an ID, or under its seq at a later time.
func (add *addition) as(s *stream, id ID) {
	if add.timed && add.ms < id.ms {
		s.Refusal = "ERR The ID specified in XADD is equal or smaller than the target stream top item"
		return
	} else if add.timed {
		id.ms = add.ms
	} else {
		id.ms = max(id.ms, idTime(s.Now+s.Lead))
	}
	s.Event, s.Grows, s.Added = record.EntryAdded, true, id
	s.Put(id.name(), add.fields, record.ByWeight)
	if s.id(id); s.InLane {
		s.putInLane(id)
	}
}

// trimEvery is how many entries a rough trim may let pass. So few keep its request a short one for the host.
const trimEvery = 32

// AddNext runs a packed XADD on a whole stream that has not changed since this host added an entry. It needs only Now, Lead, Bytes and Put
// of rows, and so takes the same time at any length. It gives nil if it would need more.
func AddNext(packed []byte, last ID, rows *Rows) *Outcome {
	add, ok := unpackAdd(packed)
	if !ok || last.number() == maxNumber || add.asked && (!add.rough || add.limit != 0 || last.number()%trimEvery == 0) {
		return nil
	}
	return Command(func(s *stream) { add.as(s, last.next()) }).on(rows)
}

func unpackAdd(packed []byte) (_ addition, ok bool) {
	a := &arguments{name: "xadd", rest: Unpack(packed)}
	a.next()
	a.next() // the key
	add := readAdd(a)
	return add, a.refusal == ""
}

// OnlyAdds reports whether a packed XADD does right whichever entries its stream has.
func OnlyAdds(packed []byte) bool {
	add, _ := unpackAdd(packed)
	return !add.timed && (!add.asked || add.rough)
}

// orAll is for a COUNT of which 0 means no limit.
func orAll(count int) int { return cmp.Or(count, math.MaxInt32) }
