package order

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/storage/store"
	"atoll/test/testpace"
)

var histories = flag.Uint64("histories", 1500, "how many random histories of a collection to merge")

// A site is a host with its store, which merges with others when told to.
type site struct {
	sequencer
	held  frontier.Frontier
	stamp *int64

	version, shown string // of the key, after the last step
}

func newSite(origin frontier.Origin, stamp *int64) *site {
	s := &site{stamp: stamp, sequencer: newSequencer(&epoch.Opening{Start: frontier.Dot{Origin: origin, Seq: 1}}, store.New(), func(frontier.Frontier) frontier.Frontier { return nil })}
	s.Roll = splitMesh{}
	s.Torn = func(frontier.Frontier, iter.Seq2[[]byte, record.State]) bool { return false }
	return s
}

func (s *site) do(ops ...record.Op) record.Batch {
	s.steps = s.steps[:0]
	for _, op := range ops {
		s.steps = append(s.steps, step{op: op})
	}
	return s.doSteps(s.steps)
}

func (s *site) doSteps(steps []step) record.Batch {
	*s.stamp += 2
	s.clock.Now = *s.stamp
	s.begin(*s.stamp)
	s.answer(steps, 1, 1)
	b, _ := s.finish()
	s.store.Apply(b)
	s.Applied(b)
	s.held = s.held.Add(b.Range)
	return b
}

func (s *site) merge(from *site) {
	_ = from.store.Export(s.held, s.store.Import) // nothing is on a disk
	s.held = s.held.Union(from.held)
}

var mergedKey = []byte("k")

// contents lists the members of mergedKey, by a query of the whole key and by one for each name.
func contents(t *testing.T, s *store.Store) map[string]string {
	whole := collection.All(max(s.State(mergedKey).Type(), record.TypeHash), mergedKey)
	named := &collection.Query{Type: whole.Type, Keys: whole.Keys, By: collection.Name, Names: bytes.Fields([]byte("a b c"))}
	whole.Gives, named.Gives = collection.Values, collection.Values
	infos := s.Select([][]byte{mergedKey, mergedKey}, []*collection.Query{whole, named}, &collection.Budget{Work: 100, Bytes: 1 << 20}, nil)
	found := [2]map[string]string{{}, {}}
	for way, info := range infos {
		for i, m := range info.Found.Members {
			if !m.Missing {
				found[way][cmp.Or(m.Name, string(named.Names[i]))] = string(m.Value)
			}
			if !m.Missing && whole.Type == record.TypeSortedSet {
				found[way][cmp.Or(m.Name, string(named.Names[i]))] = fmt.Sprint(m.Score)
			}
		}
	}
	if !maps.Equal(found[0], found[1]) || store.Unsettled(infos) {
		t.Fatalf("the index has %v, and the rows %v; unsettled: %v", found[0], found[1], store.Unsettled(infos))
	}
	return found[0]
}

func describe(t *testing.T, s *store.Store) string {
	return fmt.Sprint(contents(t, s), s.Inspect(mergedKey), s.Stats().Keys)
}

func randomWrite(r *rand.Rand, types []record.Type, value string) []record.Op {
	t := types[r.IntN(len(types))]
	row := record.Op{Key: record.AppendRowKey(nil, t, mergedKey, string(rune('a'+r.IntN(3)))), Value: []byte(value)}
	switch n := r.IntN(12); {
	case n == 0:
		return []record.Op{{Kind: record.Del, Key: mergedKey}}
	case n == 1:
		return []record.Op{{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1 + r.Int64N(40)}}
	case t == record.TypeString:
		return []record.Op{{Kind: []record.Kind{record.Set, record.Incr}[n%2], Key: mergedKey, Value: row.Value, Delta: 1}}
	case n < 5:
		row.Kind = record.Del
	case t == record.TypeSet:
		row.Value = nil
	case n < 8:
		row.Kind, row.Delta = record.Incr, 1
	}
	return []record.Op{record.OpenOp(t, mergedKey, 1), row}
}

// Three sites write one key, and merge in pairs. Then their batches must give one result in any order, and however often each comes.
func TestCollectionsMergeTheSameInAnyOrder(t *testing.T) {
	testpace.Long(t)
	t.Parallel()
	seeds := []uint64{2227, 9288, 20409, 26382} // a replaced member came back and went again; a new hash had an old field; an empty set came back; a stray was not listed
	const doubting = 1 << 32                    // from this seed on, each DEL follows an uncertain write
	for seed := range *histories {
		if seeds = append(seeds, seed); seed < *histories/3 {
			seeds = append(seeds, doubting+seed)
		}
	}
	for _, seed := range seeds {
		r, stamp := rand.New(rand.NewPCG(seed, 0)), int64(1000)
		types := []record.Type{record.TypeHash, record.TypeSet, record.TypeSortedSet, record.TypeString}
		if seed%4 < 3 {
			types = types[seed%4:][:1]
		}
		sites := []*site{newSite(1, &stamp), newSite(2, &stamp), newSite(3, &stamp)}
		var batches []record.Batch
		for n := range 60 {
			s := sites[r.IntN(3)]
			read := func() map[string]string { // at the time of the next command
				if ends := record.EndOps(s.store.Overdue([][]byte{mergedKey}, stamp+2)); ends != nil {
					batches, stamp = append(batches, s.do(ends...)), stamp-2
				}
				return contents(t, s.store)
			}
			members := read()
			switch r.IntN(6) {
			case 0, 1:
				s.merge(sites[r.IntN(3)])
				members = read()
			case 2:
				if ops := s.chores(new(record.Holders)); ops != nil {
					listed := s.losers(0)
					if batches = append(batches, s.do(ops...)); s.losers(0) != listed {
						t.Fatalf("seed %d, step %d: archiving has changed the conflicts from %q to %q", seed, n, listed, s.losers(0))
					}
				}
			default:
				ops := randomWrite(r, types, fmt.Sprint(100*n))
				if len(ops) == 1 && ops[0].Kind == record.Del && seed >= doubting {
					ops[0] = delAfterDoubt(stamp + 10 - r.Int64N(30))
				}
				batches = append(batches, s.do(ops...))
				members = modelled(members, ops, s.results)
			}
			after := s.store.State(mergedKey)
			if got := contents(t, s.store); !maps.Equal(got, members) {
				t.Fatalf("seed %d, step %d: the members are %v, want %v", seed, n, got, members)
			}
			if s.version > after.Version() {
				t.Fatalf("seed %d, step %d: the version fell from %s to %s", seed, n, s.version, after.Version())
			}
			if now := fmt.Sprint(contents(t, s.store)); s.version == after.Version() && now != cmp.Or(s.shown, now) {
				t.Fatalf("seed %d, step %d: one version has %s and %s", seed, n, s.shown, now)
			}
			s.version, s.shown = after.Version(), fmt.Sprint(contents(t, s.store))
		}
		sites[0].merge(sites[1])
		sites[0].merge(sites[2])
		want, batches := describe(t, sites[0].store), append(batches, batches[:len(batches)/2]...)
		r.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
		shuffled, reloaded := store.New(), store.New()
		for _, b := range batches {
			shuffled.Apply(b)
		}
		_ = shuffled.ExportImage(reloaded.Reload)
		for _, s := range []*store.Store{shuffled, reloaded} {
			if got := describe(t, s); got != want {
				t.Fatalf("seed %d: another order gives\n%s, want\n%s", seed, got, want)
			}
		}
	}
}

// delAfterDoubt is from a session whose last write of a member, by that stamp, has ended uncertain.
func delAfterDoubt(stamp int64) record.Op {
	del := record.Op{Kind: record.Del, Key: mergedKey}
	token := Doubted(session.Token{}, session.Turn{At: stamp, Ceiling: stamp}, []record.Op{record.OpenOp(record.TypeHash, mergedKey, 1)})
	del.Turn = TurnOf(token, []record.Op{del})
	return del
}

// The write of b ends uncertain, and turns up from the island that the session has left.
func TestADelOfAHashBeatsItsSessionsUncertainWrite(t *testing.T) {
	add := func(s *site, names string) {
		for _, name := range names {
			s.do(record.OpenOp(record.TypeHash, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeHash, mergedKey, string(name))})
		}
	}
	for _, after := range []string{"", "c"} {
		stamp := int64(1000)
		left, joined := newSite(1, &stamp), newSite(2, &stamp)
		add(left, "b")
		joined.do(delAfterDoubt(stamp))
		add(joined, after)
		joined.merge(left)
		if got := contents(t, joined.store); len(got) != len(after) {
			t.Errorf("the hash has %v, want %q", got, after)
		}
	}
}

func TestADelOfASetBeatsOnlyTheAddsThatAreAsEarlyAsItsSessionsUncertainOne(t *testing.T) {
	for kind, value := range map[record.Type][]byte{record.TypeSet: nil, record.TypeSortedSet: []byte("1")} {
		add := func(s *site, names string) {
			for _, name := range names {
				s.do(record.OpenOp(kind, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, kind, mergedKey, string(name)), Value: value})
			}
		}
		for _, c := range []struct{ before, again, elsewhere string }{{}, {"", "c", ""}, {"a", "", ""}, {"a", "", "c"}, {"", "a", "c"}, {"a", "b", "c"}} {
			stamp := int64(1000)
			left, joined := newSite(1, &stamp), newSite(2, &stamp)
			add(left, c.before)
			joined.merge(left)
			add(left, "b")
			joined.do(delAfterDoubt(stamp + 100))
			add(joined, c.again)
			stamp += 1000
			add(left, c.elsewhere)
			joined.merge(left)
			left.merge(joined)
			joined.tidyRows()
			for _, s := range []*site{left, joined} {
				lost := s.store.Inspect(mergedKey).Conflicts
				if got := strings.Join(slices.Sorted(maps.Keys(contents(t, s.store))), ""); got != c.again+c.elsewhere || len(lost) != 1 {
					t.Errorf("%+v: the %v has %q, and the conflicts %v", c, kind, got, lost)
				}
			}
		}
	}
}

// modelled is what Redis would make of some members, whatever merges have brought them together.
func modelled(members map[string]string, ops []record.Op, results []record.Result) map[string]string {
	op := ops[len(ops)-1]
	if len(ops) == 1 && (op.Kind == record.Set || op.Kind == record.Del) {
		clear(members)
	}
	if len(ops) == 1 || results[0].Status == record.OtherType {
		return members
	}
	_, _, name := record.SplitRowKey(op.Key)
	switch n, _ := strconv.Atoi(members[string(name)]); op.Kind {
	case record.Del:
		delete(members, string(name))
	case record.Incr:
		members[string(name)] = strconv.Itoa(n + 1)
	default:
		members[string(name)] = string(op.Value)
	}
	return members
}

// BenchmarkMembers times a host's whole work on one member of a million, beside that on one key of as many.
func BenchmarkMembers(b *testing.B) {
	const size = 1_000_000
	r, value := rand.New(rand.NewPCG(1, 1)), []byte("1234567890")
	member := func(t record.Type, kind record.Kind) func([]byte) []record.Op {
		return func(name []byte) []record.Op {
			return []record.Op{record.OpenOp(t, mergedKey, 1), {Kind: kind, Key: record.AppendRowKey(nil, t, mergedKey, name), Value: fmt.Append(nil, r.IntN(1e10))}}
		}
	}
	plain := func(name []byte) []record.Op { return []record.Op{{Key: name, Value: value}} }
	field, score := member(record.TypeHash, record.Set), member(record.TypeSortedSet, record.SetScore)
	for name, ops := range map[string][2]func([]byte) []record.Op{"SET": {plain, plain}, "HSET": {field, field}, "HDEL": {field, member(record.TypeHash, record.Del)}, "ZADD": {score, score}} {
		b.Run(name, func(b *testing.B) {
			s := newSite(1, new(int64(1e12)))
			var request []record.Op
			run := func(ops []record.Op) {
				if request = append(request, ops...); len(request) >= 32 {
					s.do(request...)
					request = request[:0]
				}
			}
			for _, i := range r.Perm(size) {
				run(ops[0](fmt.Append(nil, "f", i)))
			}
			b.ReportAllocs()
			for b.Loop() {
				run(ops[1](fmt.Append(nil, "f", r.IntN(size))))
			}
			b.ReportMetric(float64(s.store.Stats().Bytes)/size, "B/member")
		})
	}
}

// BenchmarkSmallCollections times a host's whole work on a new hash, and on a set that each removal empties.
func BenchmarkSmallCollections(b *testing.B) {
	write := func(t record.Type, kind record.Kind, key []byte) []record.Op {
		return []record.Op{record.OpenOp(t, key, 1), {Kind: kind, Key: record.AppendRowKey(nil, t, key, "f"), Value: []byte("1")}}
	}
	for name, ops := range map[string]func(n int) []record.Op{
		"new hash": func(n int) []record.Op { return write(record.TypeHash, record.Set, fmt.Append(nil, n)) },
		"queue":    func(n int) []record.Op { return write(record.TypeSet, record.Kind(n%2), mergedKey) },
	} {
		b.Run(name, func(b *testing.B) {
			s, n := newSite(1, new(int64(1e12))), 0
			var request []record.Op
			for b.ReportAllocs(); b.Loop(); n++ {
				if request = append(request, ops(n)...); len(request) >= 32 {
					s.do(request...)
					request = request[:0]
				}
			}
			b.ReportMetric(float64(s.store.Stats().Bytes)/float64(n), "B/key")
		})
	}
}
