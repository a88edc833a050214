package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// smallOne makes a collection of three members.
func smallOne(t record.Type, n int) []record.Op {
	key := fmt.Append(nil, "team:", n)
	ops := []record.Op{record.OpenOp(t, key, 3)}
	for i, name := range []string{"lat", "lon", "crew"} {
		row := record.Op{Key: record.AppendRowKey(nil, t, key, name), Value: []byte([]string{"12.34567", "45.6789", "4"}[i])}
		if t == record.TypeSet {
			row.Value = nil
		}
		ops = append(ops, row)
	}
	return ops
}

// crowd writes more small collections than a store leaves unpacked.
func (s *site) crowd() {
	var ops []record.Op
	var touches []record.Entry // each unpacks its key, which then waits behind the others
	for n := range 1100 {
		touches = append(touches, record.Entry{Key: fmt.Append(nil, n)})
		ops = append(ops, record.OpenOp(record.TypeSet, fmt.Append(nil, n), 1), record.Op{Key: record.AppendRowKey(nil, record.TypeSet, fmt.Append(nil, n), "x")})
	}
	stamp := *s.stamp
	other := newSite(99, &stamp)
	other.do(ops...)
	_ = other.store.Export(nil, s.store.Import)
	s.store.Join(touches)
}

func TestAPackedCollectionIsAsAnyOther(t *testing.T) {
	t.Parallel()
	types := []record.Type{record.TypeHash, record.TypeSet, record.TypeSortedSet, record.TypeString}
	var worlds [2][2]*site
	for w := range worlds {
		stamp := new(int64(1e12))
		worlds[w] = [2]*site{newSite(1, stamp), newSite(2, stamp)}
	}
	r := rand.New(rand.NewPCG(1, 1))
	for step := range 120 {
		at, ops, meets := r.IntN(2), randomWrite(r, types[step/30:][:1+step/15%2*(3-step/30)], fmt.Sprint(step)), r.IntN(4) == 0
		var told [2]string
		for w, sites := range worlds {
			s := sites[at]
			if w == 1 {
				s.crowd()
			}
			old := collection.All(max(s.store.State(mergedKey).Type(), record.TypeHash), mergedKey)
			old.Snapshot = s.store.BeginInspection(mergedKey, store.Part{Take: true}).Snapshot
			before := contents(t, s.store)
			if s.do(ops...); meets {
				s.merge(sites[1-at])
			}
			s.tidyRows()
			inSnapshot := s.store.Select(old.Keys, []*collection.Query{old}, &collection.Budget{Work: 100, Bytes: 1 << 20}, nil)[0].Found.Members
			s.store.BeginInspection(mergedKey, store.Part{Snapshot: old.Snapshot, Release: true})
			told[w] = fmt.Sprint(before, inSnapshot, contents(t, s.store), s.losers(0))
		}
		if told[0] != told[1] {
			t.Fatalf("step %d gives %s, and with a packed collection %s", step, told[0], told[1])
		}
	}
}

// moved is some ops of randomWrite, for another key.
func moved(ops []record.Op, key []byte) []record.Op {
	for i := range ops {
		if op := &ops[i]; record.IsRow(op.Key) {
			t, _, name := record.SplitRowKey(op.Key)
			op.Key = record.AppendRowKey(nil, t, key, name)
		} else {
			op.Key = key
		}
	}
	return ops
}

// indexed gives what a store's index says of a key, and checks a read of it against the rows.
func indexed(t *testing.T, s *store.Store, key []byte) string {
	index, head, settled := s.Members(key)
	q := collection.All(max(head.Type, record.TypeHash), key)
	q.Gives = collection.Values
	members := s.Select(q.Keys, []*collection.Query{q}, &collection.Budget{Work: 100, Bytes: 1 << 20}, nil)[0].Found.Members
	for _, m := range members {
		value, ok := head.Shown(q.Type, s.State(record.AppendRowKey(nil, q.Type, key, m.Name))).Value(nil)
		if !ok || string(value) != string(m.RowValue(q.Type)) {
			t.Fatalf("%s gives %q for %s, whose row shows %q", key, m.RowValue(q.Type), m.Name, value)
		}
	}
	lives := slices.SortedFunc(slices.Values(index.Lives()), record.CompareDots)
	return fmt.Sprint(members, index.Len(), lives, settled, s.Contested(key, 9), s.Buried(key, 9))
}

// A store follows a whole command in one go, and leaves a cold collection packed. Its twin here gets one entry at a time.
func TestACommandLeavesWhatItsEntriesDoOneByOne(t *testing.T) {
	t.Parallel()
	const keys = 3000
	types := []record.Type{record.TypeHash, record.TypeSet, record.TypeSortedSet, record.TypeString}
	stamp, r := new(int64(1e12)), rand.New(rand.NewPCG(2, 1))
	sites, twins := [2]*site{newSite(1, stamp), newSite(2, stamp)}, [2]*store.Store{store.New(), store.New()}
	for round := range 10 {
		at := round / 5 * (round % 2)
		s, twin := sites[at], twins[at]
		for _, n := range r.Perm(keys) {
			kinds := types[n%3:][:1+r.IntN(40)/39]
			ops := moved(randomWrite(r, kinds, fmt.Sprint(round)), fmt.Append(nil, "key:", n))
			for e := range s.do(ops...).Entries {
				if held := twin.State(e.Key); held.SameVersion(e.State) != (held.Version() == e.State.Version()) {
					t.Fatalf("SameVersion is wrong about %s and %s", held.Version(), e.State.Version())
				}
				twin.Join([]record.Entry{e})
			}
		}
		if round >= 5 {
			_ = sites[1-at].store.Export(s.held, twin.Import)
			s.merge(sites[1-at])
		}
		for n := range keys {
			key := fmt.Append(nil, "key:", n)
			if got, want := indexed(t, s.store, key), indexed(t, twin, key); got != want {
				t.Fatalf("round %d leaves %s as %s, and entry by entry as %s", round, key, got, want)
			}
		}
	}
}

func TestManySmallCollectionsTakeLittleMoreThanTheirRows(t *testing.T) {
	t.Parallel()
	const count = 20_000
	s := newSite(1, new(int64(1e12)))
	for n := range count {
		s.do(smallOne(record.TypeHash, n)...)
	}
	if each := s.store.Stats().Bytes / count; each > 400 {
		t.Errorf("each takes %d bytes", each)
	}
}

// BenchmarkColdCollections has far more small collections than stay unpacked, and picks among them evenly.
func BenchmarkColdCollections(b *testing.B) {
	const count = 200_000
	for _, t := range []record.Type{record.TypeHash, record.TypeSet, record.TypeSortedSet} {
		s, r := newSite(1, new(int64(1e12))), rand.New(rand.NewPCG(1, 1))
		for n := range count {
			s.do(smallOne(t, n)...)
		}
		read := func(by collection.Way) func(*testing.B) {
			return func(b *testing.B) {
				for b.Loop() {
					q := collection.All(t, fmt.Append(nil, "team:", r.IntN(count)))
					q.By, q.Gives, q.Names = by, collection.Values, [][]byte{[]byte("crew")}
					s.store.Select(q.Keys, []*collection.Query{q}, &collection.Budget{Work: 100, Bytes: 1 << 20}, nil)
				}
				b.ReportMetric(float64(s.store.Stats().Bytes)/count, "B/key")
			}
		}
		b.Run(t.String()+"/one member", read(collection.Name))
		b.Run(t.String()+"/whole", read(collection.Rank))
		b.Run(t.String()+"/write", func(b *testing.B) {
			for b.Loop() {
				ops := smallOne(t, r.IntN(count))
				s.do(record.OpenOp(t, ops[0].Key, 1), ops[3])
			}
		})
	}
}

// No Tidier runs while a log is replayed, so the key still waits for one when it is packed.
func TestAKeyThatWasAStreamCanBePacked(t *testing.T) {
	t.Parallel()
	for _, kind := range []record.Type{record.TypeHash, record.TypeSet, record.TypeSortedSet} {
		s := newLogSites(1)[0]
		s.write("XADD k * job 1")
		if !s.store.IsLoose(mergedKey) {
			t.Fatal("the stream does not wait for a Tidier")
		}
		row := record.Op{Key: record.AppendRowKey(nil, kind, mergedKey, "a"), Value: []byte("1")}
		if kind == record.TypeSet {
			row.Value = nil
		}
		s.do(record.Op{Kind: record.Del, Key: mergedKey}, record.OpenOp(kind, mergedKey, 1), row)
		s.tidyRows()
		s.crowd()
		new(store.Tidier).NextStreams(s.store, 100, collection.Budget{})
		if got := contents(t, s.store); len(got) != 1 || s.store.HasLooseStreams() {
			t.Errorf("a %v has %v; a stream still waits: %v", kind, got, s.store.HasLooseStreams())
		}
	}
}
