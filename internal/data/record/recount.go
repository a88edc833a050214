package record

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Twins are taken back in tallies that every host names alike, so the same correction by two hosts joins as one.
// One tally has all that an origin has counted too much in a minute, or else a replay of many IDs would fill its key.
// Like any tally it only grows: each pass over the twins adds them up anew, and writes a sum that has passed the key's.

// NoteSpan is that minute. The notes of one are dropped together, so no later pass starts from a part of them.
const NoteSpan = int64(time.Minute / time.Millisecond)

// Keys is what a Recount reads.
type Keys interface {
	Counted(key []byte) Counted
	// Holds reports whether all that came with a record is here.
	Holds(frontier.Dot) bool
	// MayChange reports whether a merge has yet to bring records that may have changed a key.
	MayChange(key []byte) bool
	// HeadOver is that of a row's collection.
	HeadOver(row []byte) *Head
	// Losers lists a key's conflicts, if they have been read.
	Losers(key []byte) (_ []Sibling, read bool)
}

// A Counted is a state with its winner, which takes time to find for each correction that it has.
type Counted struct {
	state  State
	winner *Sibling
}

// Counted readies s for a Recount. Of a row, s must be the part that its head shows.
func (s State) Counted() Counted { return Counted{s, s.winner()} }

// A takeBack is a tally that a value should have.
type takeBack struct {
	tally
	last  twinName // the latest of its twins
	share uint32   // of a stock
}

// A twinName is enough of a twin to tell whether a value has it.
type twinName struct {
	dot    frontier.Dot
	origin frontier.Origin
	floor  int64
	tally  uint32
	nth    uint64
	time   int64 // of its run
}

func (t twin) named() twinName {
	return twinName{t.dot(), t.tallied(), t.floor, t.tally, max(t.nth, 1), t.run.Time}
}

func (t *takeBack) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendInt(wire.AppendFixed(b, uint64(t.origin)), t.floor), t.count)
	b = t.last.dot.Append(t.sum.appendRest(wire.AppendInt(b, t.sum.low)))
	b = wire.AppendUint(wire.AppendUint(wire.AppendInt(wire.AppendFixed(b, uint64(t.last.origin)), t.last.floor), uint64(t.last.tally)), t.last.nth)
	return wire.AppendUint(wire.AppendInt(b, t.last.time), uint64(t.share))
}

func readTakeBack(r *wire.Reader) takeBack {
	return takeBack{
		tally{origin: frontier.Origin(r.Fixed()), floor: r.Int(), count: r.Uint(), sum: readWide(r.Int(), r)},
		twinName{frontier.ReadDot(r), frontier.Origin(r.Fixed()), r.Int(), uint32(r.Uint()), r.Uint(), r.Int()},
		uint32(r.Uint()),
	}
}

// takeBacksInOp fit an Op's Value.
const takeBacksInOp = 512

// A Recount is one pass over the IDs that have twins. Its zero value is ready.
type Recount struct {
	// Full says that a stock's ledger has no room for a correction.
	Full bool

	sums  map[sumID]*takeBack
	due   []*debt
	dueOn map[valueID]*debt
	bytes int
}

// A valueID names a key's value, or one of its conflicts.
type valueID struct {
	key  string
	base uint32
	lost bool
}

type sumID struct {
	valueID
	origin frontier.Origin
}

// A debt is the tallies that a value lacks.
type debt struct {
	valueID
	value   *Sibling
	backs   []*takeBack
	several bool
}

// A Surplus is a twin that a value has too many.
type Surplus struct {
	twin
	value *Sibling
	lost  bool
}

// SurplusOf lists those of an ID's notes, whether or not they have been taken back. It fails if it needs conflicts that are unread.
func SurplusOf(notes []Note, keys Keys) (all []Surplus, ok bool) {
	hasCome := func(n *Note) bool { // a merge brings the notes first
		return keys.Holds(n.Dot) || !slices.ContainsFunc(n.Counts, func(c Count) bool { return !keys.Counted(c.Key).state.hasSeen(twin{&c, n}.dot()) })
	}
	ok = true
	for _, l := range littersOf(notes, hasCome) {
		key := l.twins[0].Key
		c := keys.Counted(key)
		if c.state.InPassing(key, keys.HeadOver, keys.MayChange) {
			return nil, true
		}
		shown := func(t twin) bool { return c.state.hasSeen(t.dot()) && c.winner.carries(t.named()) }
		for _, t := range l.surplus(shown) {
			all = append(all, Surplus{t, c.winner, false})
		}
		if l.surplus(func(t twin) bool { return t.nth > 0 && (!shown(t) || t.floor != 0 || len(c.winner.shares) > 0) }) == nil {
			continue
		}
		losers, read := keys.Losers(key)
		ok = ok && read
		for i := range losers {
			for _, t := range l.surplus(func(t twin) bool { return t.nth > 0 && losers[i].carries(t.named()) }) {
				all = append(all, Surplus{t, &losers[i], true})
			}
		}
	}
	return all, ok
}

// InPassing reports whether s may be a state of a key that a merge only passes through. A correction that rested on it
// would outlast the end or the delete that is on its way. Its request fetches the key, which is enough for a string with no deadline.
func (s State) InPassing(key []byte, headOver func(row []byte) *Head, mayChange func(key []byte) bool) bool {
	if IsRow(key) {
		return mayChange(Owner(key)) || mayChange(key) || headOver(key).Lacks(s)
	}
	return anyOf(s.siblings, func(a *Sibling) bool { return a.life != nil }) && mayChange(key)
}

// name is that of the correction which takes t back.
func (t twin) name() Digest {
	if !t.run.ranked {
		return digestOfDot(t.dot())
	}
	return Digest(t.run.Dot.Origin).With(2).With(uint64(t.run.Time / NoteSpan)).With(uint64(t.tally)).With(uint64(t.floor))
}

// Add takes the surplus of an ID. It must get none twice.
func (r *Recount) Add(all []Surplus) {
	for _, s := range all {
		several := len(s.run.Counts) > 1
		for _, m := range s.moves {
			r.add(s, m.undo(s.name(), s.run.ranked), m.share, several)
		}
		if s.tally != stockDigest {
			back := tally{origin: originNamed(s.name()), count: 1, sum: wide{}.minus(s.amount)}
			if s.floor > s.value.base.stamp {
				back.floor = s.floor
			}
			r.add(s, back, 0, several)
		}
	}
}

func (r *Recount) add(s Surplus, part tally, share uint32, several bool) {
	if r.sums == nil {
		r.sums, r.dueOn = map[sumID]*takeBack{}, map[valueID]*debt{}
	}
	id := sumID{valueID{string(s.Key), s.value.base.digest(), s.lost}, part.origin}
	back := r.sums[id]
	if back == nil {
		back = &takeBack{tally{origin: part.origin, floor: part.floor}, s.named(), share}
		r.sums[id] = back
	}
	back.count, back.sum = back.count+part.count, back.sum.plus(part.sum)
	if s.dot().Seq > back.last.dot.Seq {
		back.last = s.named()
	}
	had, d := s.value.tally(back.origin, back.floor), r.dueOn[id.valueID]
	if had.count >= back.count || s.value.awaitsUnits(back) {
		return
	} else if d == nil {
		d = &debt{valueID: id.valueID, value: s.value}
	}
	if d.several = d.several || several; slices.Contains(d.backs, back) {
		return
	}
	size := len(s.value.base.value) + (len(d.backs)+1)*lineBytes(back)
	if s.tally == stockDigest && had.count == 0 && size > maxLedgerBytes {
		r.Full = true
		return
	}
	if d.backs = append(d.backs, back); len(d.backs) == 1 {
		r.dueOn[id.valueID], r.due, r.bytes = d, append(r.due, d), r.bytes+len(s.Key)+s.value.Size()
	}
}

// lineBytes is the most that a correction adds to a ledger. Undoing a put may take a second line for its debt.
func lineBytes(b *takeBack) int {
	if b.sum.low < 0 {
		return 2 * maxLineBytes
	}
	return maxLineBytes
}

// Due counts the values that Ops will write, and about their bytes.
func (r *Recount) Due() (values, bytes int) { return len(r.due), r.bytes }

// Ops makes the corrections that have come due since the last call.
func (r *Recount) Ops() (ops []Op) {
	for _, d := range r.due {
		for backs := range slices.Chunk(d.backs, takeBacksInOp) {
			if d.lost {
				ops = append(ops, RescueOp([]byte(d.key), d.value.lessened(backs)))
			} else {
				ops = append(ops, Op{Kind: Uncount, Key: []byte(d.key), Value: wire.AppendList(nil, backs, (*takeBack).append), Several: d.several})
			}
		}
	}
	r.due, r.bytes = nil, 0
	clear(r.dueOn)
	return ops
}

// lessened is a history's entry that corrects a loser. Entries on one base are listed as one, and this one ages with the loser.
func (s Sibling) lessened(backs []*takeBack) Sibling {
	var named []tally
	for _, b := range backs {
		named = append(named, s.inPlace(b.tally))
	}
	s.tallies = mergeTallies(s.tallies[:min(len(s.tallies), takeBacksInOp)], named)
	return s
}

// lacked lists what the winner of s needs of an Uncount.
func (s State) lacked(op *Op, winner *Sibling) []takeBack {
	r := wire.NewReader(op.Value)
	backs := wire.ReadList(r, readTakeBack)
	if r.Done() != nil || len(winner.tallies) == 0 || !winner.exists() {
		return nil
	}
	return slices.DeleteFunc(backs, func(b takeBack) bool {
		return b.origin == 0 || b.floor < 0 || !s.hasSeen(b.last.dot) || !winner.carries(b.last) || winner.tally(b.origin, b.floor).count >= b.count
	})
}

// Uncount runs an Op of that kind as the write w, with results like Apply's. It is an increment of 0 that brings the corrections.
func (s State) Uncount(op Op, w Write) (next State, hidden []Sibling, r Result) {
	winner := s.winner()
	var missing []tally
	for _, b := range s.lacked(&op, winner) {
		missing = append(missing, winner.inPlace(b.tally))
	}
	if len(missing) == 0 {
		return s, nil, Result{Status: Skipped}
	}
	next, hidden, r = s.Apply(Op{Kind: Incr, Key: op.Key, Cond: Derived, Several: op.Several}, w)
	for i := range next.siblings {
		if own := &next.siblings[i]; own.Dot == w.Dot {
			own.tallies = mergeTallies(own.tallies, missing)
		}
	}
	return next.Clone(), hidden, Result{Status: r.Status}
}
