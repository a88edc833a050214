package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

// A twin is a host with two stores. Both run the same writes, and only the first frees markers.
type twin struct {
	freeing, keeping *Store
	held             frontier.Frontier
	next             frontier.Dot
	versions         map[string]string
}

func newTwin(origin frontier.Origin) *twin {
	return &twin{freeing: New(), keeping: New(), next: frontier.Dot{Origin: origin, Seq: 1}, versions: map[string]string{}}
}

// log makes one record, whose entry may differ between the stores.
func (n *twin) log(key []byte, entry func(s *Store) (record.State, []record.Sibling)) {
	for _, s := range []*Store{n.freeing, n.keeping} {
		b := record.NewBuilder(n.next)
		state, hidden := entry(s)
		b.Add(key, state, hidden)
		s.Apply(b.Finish())
	}
	n.held = n.held.Add(frontier.Range{Origin: n.next.Origin, First: 1, Last: n.next.Seq})
	n.freeing.Holds(n.held)
	n.next.Seq++
}

func (n *twin) write(op record.Op, now int64) {
	clock := record.Clock{Now: now}
	if record.Due(n.freeing.State(op.Key).Due(), now) {
		n.log(op.Key, func(s *Store) (record.State, []record.Sibling) {
			next, hidden, _ := s.State(op.Key).End(clock, n.next)
			return next, hidden
		})
	}
	op.On(clock)
	n.log(op.Key, func(s *Store) (record.State, []record.Sibling) {
		if op.Under = s.Floor(); !s.State(op.Key).Written() {
			op.Under = op.Under.Since(s.FreedAt(op.Key))
		}
		next, hidden, _ := s.State(op.Key).Apply(op, record.Write{Dot: n.next, Stamp: now})
		return next, hidden
	})
}

func (n *twin) onlyFreeing(key []byte, state record.State, hidden ...record.Sibling) {
	n.log(key, func(s *Store) (record.State, []record.Sibling) {
		if s == n.keeping {
			return record.State{}, nil
		}
		return state, hidden
	})
}

func (n *twin) raise(by *record.Floor) {
	n.onlyFreeing(record.OfFloor.Key(), record.State{}, record.Holding(record.Write{Dot: n.next}, by.Append(nil)))
}

func (n *twin) free() (freed int) {
	keys, _, _ := n.freeing.Freeable(0, 1<<30, nil)
	for _, key := range keys {
		n.onlyFreeing(key, n.freeing.State(key).Freed(n.next))
	}
	return len(keys)
}

// fetch takes a parcel from another node.
func (n *twin) fetch(t *testing.T, from *twin) {
	have := n.held.Intersect(from.held)
	n.held = n.held.Union(from.held)
	for source, to := range map[*Store]*Store{from.freeing: n.freeing, from.keeping: n.keeping} {
		to.Expect(n.held)
		for _, export := range []func(frontier.Frontier, func([]byte) error) error{source.ExportNotes, source.Export, source.ExportSurvivors} {
			if err := export(have, to.Import); err != nil {
				t.Fatal(err)
			}
		}
		to.Holds(n.held)
	}
}

// shown leaves out losing counters' totals. Counters on two blank bases are listed apart.
func shown(s *Store, key []byte) string {
	info := s.Inspect(key)
	var losers []string
	for _, c := range info.Conflicts {
		if _, isNumber := record.ParseInt(c.Value); isNumber {
			c.Value = []byte("a number")
		}
		losers = append(losers, fmt.Sprintf("%q %v", c.Value, c.Deleted))
	}
	slices.Sort(losers)
	return fmt.Sprintf("%q %v %v", info.Value, info.Exists, slices.Compact(losers))
}

func (n *twin) check(t *testing.T, keys [][]byte) {
	for _, key := range keys {
		if got, want := shown(n.freeing, key), shown(n.keeping, key); got != want {
			t.Fatalf("%s shows %s, and with its marker %s\n%+v\n%+v", key, got, want, n.freeing.Inspect(key), n.keeping.Inspect(key))
		}
		version := n.freeing.Inspect(key).Version
		if before := n.versions[string(key)]; version < before {
			t.Fatalf("the version of %s fell from %s to %s", key, before, version)
		}
		n.versions[string(key)] = version
	}
}

// A rollCall is one host's rounds, as package reclaim runs them.
type rollCall struct {
	from          *record.Floor
	goal, cleared frontier.Frontier
	present       map[int]bool
}

func (c *rollCall) ask(host *twin, nodes []*twin, i int, now int64) {
	if c.from == nil {
		c.from, c.goal, c.present = host.freeing.Floor(), host.held, map[int]bool{}
	}
	if nodes[i].held.Covers(c.goal) && host.held.Covers(nodes[i].held) {
		c.present[i] = true
	}
	if len(c.present) == len(nodes) {
		host.raise(c.from.Next(c.cleared, now))
		c.from, c.cleared = nil, c.goal
	}
}

var freeingSeeds = flag.Int("freeing-seeds", 60, "how many histories TestFreeingChangesNoAnswer runs")

// Every node is a host here, and hears of the others only now and then, so all writes that can be concurrent are.
func TestFreeingChangesNoAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("slow, and runs in one goroutine")
	}
	var freed, dropped int
	for seed := range uint64(*freeingSeeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		nodes, calls, old := []*twin{newTwin(1), newTwin(2), newTwin(3)}, make([]rollCall, 3), newTwin(4)
		var keys [][]byte
		for i := range 12 {
			keys = append(keys, fmt.Append(nil, "key", i))
		}
		quiet, now := 1+r.IntN(12), int64(1_000_000)
		for step := range 1500 {
			now += 1 + r.Int64N(1500)
			i, j := r.IntN(3), r.IntN(3)
			n, key := nodes[i], keys[r.IntN(len(keys))]
			switch choice := r.IntN(8); {
			case choice < 2 && r.IntN(quiet) == 0:
				op := []record.Op{{Kind: record.Del}, {Kind: record.Del}, {Kind: record.Incr, Delta: 1 + r.Int64N(1000)}, {Kind: record.Set, Value: fmt.Append(nil, "v", step)},
					{Kind: record.Set, Value: []byte("7"), Timing: record.After, Delta: 5000}, {Kind: record.Expire, Timing: record.After, Delta: 1 + r.Int64N(200_000)}}[r.IntN(5+int(seed%2))]
				op.Key = key
				n.write(op, now)
				if other := nodes[j]; op.Kind == record.Incr { // whatever it has made of the marker
					other.write(op, now+1)
					now++
				}
			case choice < 4:
				n.fetch(t, nodes[j])
			case choice < 7:
				host := nodes[i%2]
				nodes[j].fetch(t, host)
				host.fetch(t, nodes[j])
				calls[i%2].ask(host, nodes, j, now)
			case r.IntN(2) == 0:
				freed += n.free()
			default:
				before := n.freeing.Stats().Tombstones
				n.freeing.ReapNow()
				dropped += before - n.freeing.Stats().Tombstones
			}
			if r.IntN(400) == 0 { // an old disk, which others may copy from before it catches up
				n.fetch(t, old)
				old.fetch(t, n)
				old.check(t, keys)
			}
			nodes[j].check(t, keys)
			n.check(t, keys)
		}
		for _, n := range slices.Concat(nodes, []*twin{old, newTwin(5)}) {
			for _, other := range nodes {
				nodes[0].fetch(t, other)
			}
			n.fetch(t, nodes[0])
			if n.check(t, keys); n.freeing.Stats().Fingerprint != nodes[0].freeing.Stats().Fingerprint {
				t.Fatalf("seed %d: the stores differ", seed)
			}
		}
	}
	if freed < 5**freeingSeeds || dropped < 5**freeingSeeds {
		t.Errorf("only %d keys were freed, and %d dropped", freed, dropped)
	}
}

// freeAll has a lone host free its markers, and drop them.
func (n *twin) freeAll(now int64) {
	for range 8 {
		n.raise(n.freeing.Floor().Next(n.held, now))
	}
	n.free()
	n.raise(n.freeing.Floor().Next(n.held, now))
	n.freeing.ReapNow()
}

func (n *twin) setAndDelete(first, count int, now int64, keep func(i int) bool) {
	for i := first; i < first+count; i++ {
		key := fmt.Appendf(nil, "session:%07d", i)
		if n.write(record.Op{Kind: record.Set, Key: key, Value: key}, now); !keep(i) {
			n.write(record.Op{Kind: record.Del, Key: key}, now)
		}
	}
}

func TestKeysThatComeAndGoLeaveMemoryFlatAndScansRight(t *testing.T) {
	if testing.Short() {
		t.Skip("slow, and runs in one goroutine")
	}
	const lot, keptEvery = 8000, 100
	n, kept := newTwin(1), func(i int) bool { return i%keptEvery == 0 }
	for round := range 12 {
		now := int64(1000 * (round + 1))
		n.setAndDelete(round*lot, lot, now, kept)
		for range round { // a sort may be at any turn
			n.freeing.Sort()
		}
		n.freeAll(now + 500)
		if round%3 == 1 {
			continue
		}
		for !n.freeing.Sort() {
		}
		var listed int
		for page := (Page{More: true}); page.More; {
			page, _ = n.freeing.Query(Query{Listing: Keys, Match: glob.NewSet("*"), Limit: 1000, From: page.Next})
			for _, e := range page.Entries {
				if value, _ := n.freeing.Get(nil, e.Key); string(value) != fmt.Sprintf("session:%07d", listed*keptEvery) {
					t.Fatalf("entry %d of round %d is %s, with %q", listed, round, e.Key, value)
				}
				listed++
			}
		}
		if stats := n.freeing.Stats(); listed != (round+1)*lot/keptEvery || stats.Keys != listed || stats.Tombstones != 0 {
			t.Fatalf("round %d lists %d keys of %+v", round, listed, stats)
		}
	}
	before := n.freeing.Stats().Bytes
	n.setAndDelete(1e6, 20*lot, 20_000, func(int) bool { return false })
	n.freeAll(21_000)
	if after := n.freeing.Stats().Bytes; before > 256<<10 || after > 2*before {
		t.Errorf("960 keys take %d bytes, and %d after a burst of others", before, after)
	}
	n.setAndDelete(2e6, lot, 22_000, func(int) bool { return true })
	if copied := New(); n.freeing.Export(nil, copied.Import) != nil || copied.Stats().Fingerprint != n.keeping.Stats().Fingerprint {
		t.Error("an export differs")
	}
}

func TestASnapshotKeepsWhatIsFreedAndLacksWhatTakesItsRow(t *testing.T) {
	n, none := newTwin(1), func(int) bool { return false }
	n.setAndDelete(0, 2, 1000, func(i int) bool { return i == 1 })
	snapshot := n.freeing.BeginInspection(nil, Part{Take: true}).Snapshot
	n.write(record.Op{Kind: record.Del, Key: []byte("session:0000001")}, 1001)
	n.freeAll(2000)
	n.setAndDelete(2, 1, 3000, none)
	n.setAndDelete(3, 1, 3000, func(int) bool { return true })
	for i, want := range []bool{false, true, false, false} {
		if got := n.freeing.BeginInspection(fmt.Appendf(nil, "session:%07d", i), Part{Snapshot: snapshot}); got.Exists != want || got.Version != "" && i > 1 && !record.NamesNoWrite(got.Version) {
			t.Errorf("key %d is %+v", i, got.Info)
		}
	}
}

func TestAReaderOfChangesGetsEachDeleteOrIsToldThatSomeAreGone(t *testing.T) {
	n := newTwin(1)
	n.setAndDelete(0, 1, 1000, func(int) bool { return true })
	start, _ := n.freeing.Query(Query{Listing: Changes})
	since := n.held
	n.write(record.Op{Kind: record.Del, Key: []byte("session:0000000")}, 1001)
	for range 9 {
		n.raise(n.freeing.Floor().Next(n.held, 2000))
		n.free()
	}
	read := func() Page {
		page, _ := n.freeing.Query(Query{Listing: Changes, Match: glob.NewSet("*"), Limit: 10, At: start.At, Since: since})
		return page
	}
	if n.freeing.ReapDue(time.Second) || n.freeing.ReapDue(watchedFor) {
		t.Fatal("a watched store drops freed keys at once")
	}
	if page := read(); page.Gone || len(page.Entries) != 1 || page.Entries[0].Event != record.WasDeleted {
		t.Fatalf("got %+v", page)
	}
	if !n.freeing.ReapDue(time.Second + watchedFor) {
		t.Fatal("they are never dropped")
	}
	if n.freeing.Reap(); !read().Gone {
		t.Error("the reader is not told")
	}
	if n.freeing.Touched(n.held, n.held.Minus(since), nil, nil) == nil {
		t.Error("a list of changed keys leaves the deleted one out")
	}
}

func TestKeysThatASnapshotHasKeptAreDroppedAfterIt(t *testing.T) {
	n := newTwin(1)
	n.setAndDelete(0, 1, 1000, func(int) bool { return true })
	n.freeing.BeginInspection(nil, Part{Take: true})
	n.write(record.Op{Kind: record.Del, Key: []byte("session:0000000")}, 1001)
	n.freeAll(2000)
	for now := time.Second; n.freeing.Stats().Tombstones > 0; now += time.Second {
		if n.freeing.Mark(n.held); now > time.Minute { // which ends a snapshot that nobody reads
			t.Fatal("the key has stayed")
		} else if n.freeing.ReapDue(now) {
			n.freeing.Reap()
		}
	}
}
