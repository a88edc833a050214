package order

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/test/lives"
)

var (
	explored  = flag.Int("explored", 4000, "how many of the model's histories to run on the sequencer and the store")
	firstSeed = flag.Int("first-history", 0, "the seed of the first of those")
)

func TestTheSequencerAndTheStoreAgreeWithTheModel(t *testing.T) {
	explore(t, *explored, func(seed int) string { return lives.Explore(seed, newIslands) })
}

// Here an item has one of two places, as if a restore had put it there.
func TestListsAgreeWithTheModelOfSortedSets(t *testing.T) {
	explore(t, *explored/8, func(seed int) string {
		return lives.Explore(seed, func(n int) lives.Product {
			x := newIslands(n).(*islands)
			x.withLists = true
			return x
		})
	})
}

func TestAPinnedKeyIsAsIfItsWriteInDoubtHadNeverRun(t *testing.T) {
	explore(t, *explored/8, func(seed int) string { return lives.ExplorePins(seed, newPinningIslands) })
}

func explore(t *testing.T, count int, differs func(seed int) string) {
	t.Parallel()
	const parts = 32
	var found atomic.Int32
	for part := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for n := part; n < count && found.Load() < 10; n += parts {
				if fault := differs(*firstSeed + n); fault != "" {
					t.Error(fault)
					found.Add(1)
				}
			}
		})
	}
}

// journal/bugs/what-a-million-histories-found.md says what was wrong with each.
func TestHistoriesThatOnceDiffered(t *testing.T) {
	for _, seed := range []int{10096895, 10100531, 10114723, 10040327, 10042883, 10114649, 10079064, 10384094, 10454919, 10565169, 10366445, 10211539, 13040039, 15120498, 9060, 9948} {
		if fault := lives.Explore(seed, newIslands); fault != "" {
			t.Error(fault)
		}
	}
	for _, seed := range []int{212, 891} {
		if fault := lives.ExplorePins(seed, newPinningIslands); fault != "" {
			t.Error(fault)
		}
	}
}

func newPinningIslands(n int) lives.Pinning { return newIslands(n).(*islands) }

// islands are the product as the model's explorer drives it. Each is a host with its store.
type islands struct {
	sites   []*site
	stamp   int64
	origins frontier.Origin
	births  map[frontier.Dot]int64 // the amount that began each life of a collection
	// told[a][b] is the most that b may have, as far as a knows. heard[a][b] is what b held when a last had all its writes.
	told, heard [][]frontier.Frontier

	withLists      bool // in the place of sorted sets
	inDoubt, moved bool // see InDoubt
}

// modelEpoch is the mesh time at the model's 0.
const modelEpoch = 1_800_000_000_000

var modelRows = [lives.Rows]struct {
	kind   record.Type
	member string
}{{}, {record.TypeHash, "f"}, {record.TypeHash, "g"}, {record.TypeSortedSet, "f"}, {record.TypeSortedSet, "g"}}

func (x *islands) kindOf(row int) record.Type {
	if x.withLists && modelRows[row].kind == record.TypeSortedSet {
		return record.TypeList
	}
	return modelRows[row].kind
}

func (x *islands) keyOf(row int) []byte {
	if row == 0 {
		return mergedKey
	}
	return record.AppendRowKey(nil, x.kindOf(row), mergedKey, modelRows[row].member)
}

func newIslands(n int) lives.Product {
	x := &islands{sites: make([]*site, n), births: map[frontier.Dot]int64{}}
	for at := range n {
		x.told, x.heard = append(x.told, make([]frontier.Frontier, n)), append(x.heard, make([]frontier.Frontier, n))
		x.ChangeHost(at)
	}
	return x
}

func (x *islands) ChangeHost(at int) {
	x.origins++
	s := newSite(x.origins, &x.stamp)
	if old := x.sites[at]; old != nil {
		s.store, s.held = old.store, old.held
	}
	s.Lacks = s.lacks
	s.Gone = func(births []frontier.Dot, notice frontier.Dot) bool {
		return x.holders(at).HoldOfString(births, notice) == record.NotHeld
	}
	x.sites[at] = s
}

func (x *islands) holders(at int) *record.Holders {
	holders := &record.Holders{Here: x.sites[at].held}
	for other := range x.sites {
		if other != at {
			holders.Add(record.Absentee{Untold: holders.Here.Minus(x.told[at][other]), Heard: x.heard[at][other]})
		}
	}
	return holders
}

// open is the start of a merge, whole or cut.
func (x *islands) open(at, from int) {
	sent := x.sites[from].held.Union(x.sites[from].store.State(mergedKey).Past())
	x.told[at][from], x.told[from][at] = x.told[at][from].Union(sent), x.told[from][at].Union(sent)
}

// run orders one request at exactly the model's time.
func (x *islands) run(at, now int, steps ...step) {
	if len(steps) > 0 {
		x.stamp = modelEpoch + int64(now) - 2
		x.sites[at].doSteps(steps)
		x.sites[at].store.Holds(x.sites[at].held)
	}
}

func (x *islands) do(at, now int, ops ...record.Op) {
	var steps []step
	for _, op := range ops {
		steps = append(steps, step{op: op, writer: 1})
	}
	if x.inDoubt {
		steps[0].op.Turn, steps[0].writer = session.Turn{Session: movedSession, At: modelEpoch + int64(now), Ceiling: modelEpoch + int64(now) + 1800}, leftNode
	} else if len(ops) == 1 && ops[0].Kind == record.Expire && x.moved {
		steps[0].op.Turn, steps[0].writer = afterDoubt(modelEpoch+int64(now)), record.Writer(10+now)
		steps[0].op.Turn.Session, x.moved = movedSession, false
	} else if len(ops) > 0 && now%3 == 0 && !slices.ContainsFunc(ops, func(op record.Op) bool { return op.IsChore() || op.Kind == record.Del || op.Kind.Adds() }) {
		steps[0].op.Turn = afterDoubt(modelEpoch + int64(now))
		for i := range steps {
			steps[i].writer = record.Writer(10 + now)
		}
	}
	x.run(at, now, steps...)
}

// movedSession is that of the app whose write through leftNode is in doubt.
const movedSession, leftNode = 7, 2

func (x *islands) InDoubt(command func()) {
	x.inDoubt = true
	command()
	x.inDoubt, x.moved = false, true
}

// afterDoubt is the turn of a session that has moved after a write which was never saved. Its pins must change nothing.
// Increments and deletes get none, since those count on, or beat, any island's earlier write.
func afterDoubt(now int64) session.Turn {
	overwrites := session.Overwrites(nil).With(mergedKey, now).WithValue(mergedKey, now)
	return session.Turn{Session: uint64(record.Digest(now).With(1)), At: now, Ceiling: now + 1800, Life: 2400, Overwrites: overwrites, Left: session.Moves{{Key: leftNode, Floor: now}}}
}

func timed(op record.Op, deadline int) record.Op {
	if deadline != 0 {
		op.Timing, op.Delta = record.At, modelEpoch+int64(deadline)
	}
	return op
}

func (x *islands) writeRow(at, row, now, deadline int, op record.Op) {
	open := record.OpenOp(x.kindOf(row), mergedKey, 1)
	if deadline != 0 {
		open.Until(record.At, modelEpoch+int64(deadline))
	}
	op.Key = x.keyOf(row)
	x.do(at, now, open, op)
	for _, birth := range new(x.sites[at].store.State(mergedKey).Head()).Births() {
		if x.births[birth] == 0 {
			x.births[birth] = max(op.Delta, amountIn(string(op.Value)))
		}
	}
}

func (x *islands) Claims(at, now int) (amounts int64) {
	if s := x.sites[at]; !s.store.State(mergedKey).Within(s.held) { // any command would first correct the head
		x.do(at, now, record.Op{Kind: record.End, Key: mergedKey})
	}
	for _, birth := range new(x.sites[at].store.State(mergedKey).Head()).Births() {
		amounts |= x.births[birth]
	}
	return amounts
}

func (x *islands) Put(at, row int, amount int64, now, deadline int) {
	op := record.Op{Key: mergedKey, Value: strconv.AppendInt(nil, amount, 10)}
	if row == 0 {
		x.do(at, now, timed(op, deadline))
		return
	}
	if x.kindOf(row) == record.TypeSortedSet {
		op.Kind = record.SetScore
	}
	x.writeRow(at, row, now, deadline, op)
}

func (x *islands) Add(at, row int, amount int64, now, deadline int) {
	incr := record.Op{Kind: record.Incr, Key: mergedKey, Delta: amount}
	switch {
	case x.kindOf(row) == record.TypeSortedSet:
		x.writeRow(at, row, now, deadline, record.Op{Kind: record.AddScore, Value: strconv.AppendInt(nil, amount, 10)})
	case row > 0:
		x.writeRow(at, row, now, deadline, incr)
	case deadline != 0 && x.Read(at, now).Values == [lives.Rows]int64{} && x.Claims(at, now) == 0: // as a limiter does
		x.do(at, now, incr, timed(record.Op{Kind: record.Expire, Key: mergedKey}, deadline))
	default:
		x.do(at, now, incr)
	}
}

func (x *islands) Remove(at, row, now int) { x.writeRow(at, row, now, 0, record.Op{Kind: record.Del}) }

func (x *islands) Delete(at, now int) { x.do(at, now, record.Op{Kind: record.Del, Key: mergedKey}) }

func (x *islands) Expire(at, now, deadline int) {
	x.do(at, now, timed(record.Op{Kind: record.Expire, Key: mergedKey}, deadline))
}

func (x *islands) Merge(at, from, now int) {
	s, other := x.sites[at], x.sites[from]
	x.open(at, from)
	x.heard[at][from] = x.heard[at][from].Union(other.held)
	for third := range x.sites {
		x.told[at][third], x.heard[at][third] = x.told[at][third].Union(x.told[from][third]), x.heard[at][third].Union(x.heard[from][third])
	}
	_ = other.store.ExportNotes(s.held, s.store.Import) // nothing is on a disk
	s.merge(other)
	s.store.Holds(s.held)
	x.do(at, now, s.store.Orphans(1<<20)...)
}

func (x *islands) Cut(at, from, row, now int) { x.cutAt(at, from, x.keyOf(row), now) }

func (x *islands) cutAt(at, from int, row []byte, now int) {
	x.open(at, from)
	var parcel []record.Entry
	for _, key := range [][]byte{row, mergedKey} {
		if state := x.sites[from].store.State(key); !state.Within(x.sites[at].held) {
			parcel = append(parcel, record.Entry{Key: key, State: state.Clone()})
		}
	}
	x.sites[at].store.Holds(x.sites[at].held)
	x.sites[at].store.Join(parcel)
	x.do(at, now, x.sites[at].store.Orphans(1<<20)...)
}

func (x *islands) RunChores(at, now int) {
	x.do(at, now, record.Op{Kind: record.End, Key: mergedKey})
	for range 2 { // a life's notice comes before its drop
		x.do(at, now, x.sites[at].chores(x.holders(at))...)
	}
	sheds, _, _ := x.sites[at].store.NextSpare(0, 1<<20, x.sites[at].Gone)
	x.do(at, now, sheds...)
	keys, _, _ := x.sites[at].store.Freeable(0, 100, nil)
	for _, key := range keys {
		x.do(at, now, record.Op{Kind: record.Free, Key: key})
	}
}

// RaiseFloor names what all hold, which leaves out the chores that have run since they met.
func (x *islands) RaiseFloor(at, now int) {
	s := x.sites[at]
	shared := s.held
	for _, other := range x.sites {
		shared = shared.Intersect(other.held)
	}
	floor := s.store.Floor().Next(shared, modelEpoch+int64(now))
	x.do(at, now, floor.Op())
	s.store.Holds(s.held)
}

func (x *islands) Read(at, now int) (a lives.Answer) {
	x.do(at, now, record.Op{Kind: record.End, Key: mergedKey})
	s := x.sites[at]
	info, state := s.store.Inspect(mergedKey), s.store.State(mergedKey)
	a.Version, a.Values, a.Conflicts = info.Version, x.valuesAt(s), conflictsAt(s)
	if _, exists := state.Value(nil); exists && state.Deadline() != 0 {
		a.Deadline = int(state.Deadline() - modelEpoch)
	}
	for range 4 { // so that what it has listed is not just passing by
		s.store.Review(s.held, true)
	}
	return a
}

func (x *islands) valuesAt(s *site) (values [lives.Rows]int64) {
	if kind := s.store.State(mergedKey).Type(); kind == record.TypeString {
		values[0] = amountIn(string(s.store.Inspect(mergedKey).Value))
	} else {
		all := collection.All(kind, mergedKey)
		all.Gives = collection.Values
		for _, m := range s.store.Select(all.Keys, []*collection.Query{all}, &collection.Budget{Work: 100, Bytes: 1 << 20}, nil)[0].Found.Members {
			for row, r := range modelRows {
				if x.kindOf(row) != kind || r.member != m.Name {
					continue
				}
				if values[row] = int64(m.Score); kind.HasValues() {
					values[row] = amountIn(string(m.Value))
				}
			}
		}
	}
	return values
}

func amountIn(value string) int64 {
	n, _ := strconv.ParseFloat(value, 64)
	return int64(n)
}

// This is an expected failure; see docs/known-issues.md.
func TestOpenAHashHasTheHealsDeadlineAfterACut(t *testing.T) {
	const differs = "until 55, and the oracle [0 8 0 0 0] until 0"
	if fault := lives.Explore(15045973, newIslands); strings.Contains(fault, differs) {
		t.Log("expected failure:", fault)
	} else {
		t.Errorf("the history gives %q", fault)
	}
}
