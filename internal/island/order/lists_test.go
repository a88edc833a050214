package order

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

func pushOf(where collection.Where, items ...string) record.Op {
	p := collection.Push{Where: where}
	for _, item := range items {
		p.Items = append(p.Items, []byte(item))
	}
	return record.Op{Kind: record.Push, Key: mergedKey, Value: p.Append(nil)}
}

func popOf(right bool, count int64) record.Op {
	q := collection.All(record.TypeList, mergedKey)
	q.Reverse, q.Limit, q.Gives = right, count, collection.Values
	return record.Op{Kind: record.Remove, Key: mergedKey, Value: q.Append(nil), WantOld: true}
}

func insertOf(where collection.Where, index int, item string) []record.Op {
	q, push := collection.All(record.TypeList, mergedKey), pushOf(where, item)
	q.Start, q.Stop, push.Cond = int64(index), int64(index), record.Derived
	return []record.Op{{Kind: record.Select, Key: mergedKey, Value: q.Append(nil), Delta: 1}, push}
}

func valuesOf(found *collection.Found) (items []string) {
	for _, m := range found.Members {
		items = append(items, string(m.Value))
	}
	return items
}

func itemsIn(result record.Result) []string {
	return valuesOf(cmp.Or(collection.ReadFound(wire.NewReader(result.Old)), new(collection.Found)))
}

func (s *site) items() []string {
	q := collection.All(record.TypeList, mergedKey)
	q.Gives = collection.Values
	return valuesOf(s.store.Select(q.Keys, []*collection.Query{q}, &collection.Budget{Work: 1e6, Bytes: 1 << 30}, nil)[0].Found)
}

// A lister is a site, with the items that it has had and those that it knows to be gone.
type lister struct {
	*site
	had, gone map[string]bool
}

// edit runs a random command, and gives what a plain slice would be afterwards.
func (l *lister) edit(r *rand.Rand, list []string, item string) []string {
	list, at := slices.Clone(list), r.IntN(len(list)+1)
	switch n := r.IntN(20); {
	case n < 6:
		l.do(pushOf(collection.Right, item, item+"'"))
		return append(list, item, item+"'")
	case n < 9:
		l.do(pushOf(collection.Left, item, item+"'"))
		return slices.Insert(list, 0, item+"'", item)
	case n < 13 && at < len(list):
		l.do(insertOf(collection.Before+collection.Where(n%2), at, item)...)
		return slices.Insert(list, at+n%2, item)
	case n < 16:
		l.do(popOf(false, 3))
		return list[min(3, len(list)):]
	case n < 19:
		l.do(popOf(true, 2))
		return list[:max(len(list)-2, 0)]
	}
	l.do(record.Op{Kind: record.Del, Key: mergedKey})
	return nil
}

// Three sites with clocks far apart edit one list. They merge in pairs, some merges are cut short, and hosts change.
func TestAListKeepsEveryPushEveryRemovalAndEachSidesOrder(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 6 {
		r, origins := rand.New(rand.NewPCG(seed, 0)), frontier.Origin(1000)
		var sites []*lister
		changeHost := func(l *lister) {
			origins--
			s := newSite(origins, l.stamp)
			s.store, s.held, s.Lacks = l.store, l.held, s.lacks
			l.site = s
		}
		for range 3 {
			l := &lister{site: newSite(1, new(1e12+r.Int64N(100))), had: map[string]bool{}, gone: map[string]bool{}}
			changeHost(l)
			sites = append(sites, l)
		}
		precedes, rightmost := map[[2]string]bool{}, map[*lister][]string{}
		check := func(l *lister) {
			list := l.items()
			for i, item := range list {
				for _, later := range list[i+1:] {
					if precedes[[2]string{item, later}] = true; precedes[[2]string{later, item}] {
						t.Fatalf("seed %d: %s has come before %s, and now %v", seed, later, item, list)
					}
				}
			}
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(l.had)), func(item string) bool { return l.gone[item] })
			if got := slices.Sorted(slices.Values(list)); !slices.Equal(got, want) || l.store.Inspect(mergedKey).Conflicts != nil {
				t.Fatalf("seed %d: the list has %v, want %v; conflicts: %v", seed, got, want, l.store.Inspect(mergedKey).Conflicts)
			}
		}
		merge := func(l, from *lister) {
			l.merge(from.site)
			l.store.Holds(l.held)
			maps.Copy(l.had, from.had)
			maps.Copy(l.gone, from.gone)
			l.do(record.Op{Kind: record.End, Key: mergedKey})
			check(l)
		}
		for turn := range 60 {
			l, other := sites[r.IntN(3)], sites[r.IntN(3)]
			switch n := r.IntN(20); {
			case n < 3:
				merge(l, other)
			case n == 3:
				*l.stamp -= r.Int64N(50)
				changeHost(l)
			case n == 4:
				l.tidyAll(new(record.Holders))
			case n == 5 && l != other: // a push brings the other's head, and the rest of the merge follows
				item := fmt.Sprint(turn)
				l.doSteps([]step{{op: pushOf(collection.Right, item), carries: true, carried: other.store.State(mergedKey).Clone()}})
				for _, earlier := range rightmost[other] {
					precedes[[2]string{earlier, item}] = true
				}
				l.had[item] = true
				merge(l, other)
			default:
				before := l.items()
				want := l.edit(r, before, fmt.Sprint(turn))
				if got := l.items(); !slices.Equal(got, want) {
					t.Fatalf("seed %d: %v has become %v, want %v", seed, before, got, want)
				}
				for _, item := range before {
					if !slices.Contains(want, item) {
						l.gone[item] = true
					}
				}
				for _, item := range want {
					l.had[item] = true
				}
				rightmost[l] = want
				check(l)
			}
		}
		for _, l := range append(sites, sites...) {
			merge(l, sites[0])
			merge(sites[0], l)
		}
	}
}

func TestPlacesStayShort(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for name, test := range map[string]struct {
		index   func(length int) int
		longest int
	}{
		"always second":       {func(int) int { return 1 }, 750},
		"always next to last": {func(length int) int { return length - 1 }, 750},
		"always last":         {func(length int) int { return length }, 1},
		"anywhere":            {func(length int) int { return 1 + r.IntN(length-1) }, 40},
		"in the middle":       {func(length int) int { return length / 2 }, 750},
	} {
		w := record.Write{Dot: frontier.Dot{Origin: 7}, Stamp: 1e12}
		ahead, _ := collection.PlaceBetween("", "", false, record.Write{Stamp: 2e12})
		places := []string{collection.NumberedPlace(0), ahead}
		for range 3000 {
			at := test.index(len(places))
			w.Dot.Seq++
			place, ok := collection.PlaceBetween(places[at-1], append(places, "")[at], false, w)
			if _, parses := collection.ParsePlace([]byte(place)); !ok || !parses || len(place) > len(ahead)+test.longest {
				t.Fatalf("%s: place %d is %q", name, len(places), place)
			}
			places = slices.Insert(places, at, place)
		}
		if !slices.IsSorted(places) {
			t.Errorf("%s: the places are out of order", name)
		}
	}
}

func TestAQueueThatIsFilledAndEmptiedStaysSmall(t *testing.T) {
	s := newSite(1, new(int64(1e12)))
	for round := range 12 {
		for job := range 300 {
			s.do(pushOf(collection.Right, "a job", "another"))
			s.do(popOf(false, int64(1+job%2*2))) // so it is empty every other time
		}
		for range 3 {
			s.store.Holds(s.held)
			s.tidyAll(&record.Holders{Here: s.held})
			floor := s.store.Floor().Next(s.held, *s.stamp)
			s.do(floor.Op())
			s.store.Holds(s.held)
			keys, _, _ := s.store.Freeable(0, 1e6, nil)
			for _, key := range keys {
				s.do(record.Op{Kind: record.Free, Key: key})
			}
			s.store.ReapNow()
		}
		if markers, _ := s.store.Markers(); markers > 2*600+1 || s.store.Stats().Bytes > 300<<10 {
			t.Fatalf("after round %d, the store has %d markers and %d bytes", round, markers, s.store.Stats().Bytes)
		}
	}
}

// Two sets of islands play one history, and only one of them frees markers.
func TestFreeingUnseenItemsChangesNoList(t *testing.T) {
	t.Parallel()
	dropped := 0
	for seed := range *histories / 10 {
		r := rand.New(rand.NewPCG(seed, 60))
		worlds := []*unseenWorld{newUnseenWorld(nil), newUnseenWorld(func(honest record.Absentee) record.Absentee { return honest })}
		for turn := range 80 {
			at, from, kind, edit := r.IntN(4)*r.IntN(2), r.IntN(4), r.IntN(8), r.Uint64()
			keys, _, _ := worlds[1].sites[at].store.Freeable(0, 1000, worlds[1].holders(at))
			var lists [2][]string
			for i, w := range worlds {
				s := w.sites[at].site
				if turn == 0 { // the stream that they begin with
					for _, other := range w.sites {
						other.do(record.Op{Kind: record.Del, Key: mergedKey})
					}
				}
				switch {
				case kind == 0:
					w.fetch(at, from)
				case kind == 1:
					w.free(at, keys)
				case kind == 2:
					s.do(insertOf(collection.Over, 0, "set")...)
				case kind == 3:
					w.oldDisk.takeParcel(w.sites[0])
					s = w.oldDisk.site
				default:
					(&lister{site: s}).edit(rand.New(rand.NewPCG(edit, 0)), s.items(), fmt.Sprint(turn))
				}
				lists[i] = s.items()
			}
			if !slices.Equal(lists[0], lists[1]) {
				t.Fatalf("seed %d, turn %d: the list has %v, and with its markers %v", seed, turn, lists[1], lists[0])
			}
		}
		dropped += worlds[0].sites[0].store.Stats().Tombstones - worlds[1].sites[0].store.Stats().Tombstones
	}
	if t.Log(dropped); dropped < int(*histories/10) {
		t.Errorf("only %d rows were dropped", dropped)
	}
}

// try is one of a blocked client's. It gives the items, and keeps the client's place.
func (s *site) try(w *collection.Waiter, count int64) string {
	op := popOf(false, count)
	op.Value = w.Append(op.Value)
	s.do(op)
	items := itemsIn(s.results[0])
	if len(items) == 0 {
		w.Since, w.Again = s.results[0].Number, true
	}
	return fmt.Sprint(items)
}

func TestBlockedClientsAreServedInTurn(t *testing.T) {
	var s *site
	var clients [4]*collection.Waiter
	expect := func(client int, count int64, want string) {
		t.Helper()
		if got := s.try(clients[client], count); got != want {
			t.Errorf("client %d got %s, want %s", client, got, want)
		}
	}
	begin := func(waiting int, items ...string) {
		s = newSite(1, new(int64(1e12)))
		s.now = time.Hour
		for i := range clients {
			if clients[i] = (&collection.Waiter{ID: uint64(100 - i), Call: 1, For: time.Minute}); i < waiting {
				expect(i, 1, "[]")
			}
		}
		s.do(pushOf(collection.Right, items...))
	}

	begin(3, "a", "b", "c") // whatever the order of their tries
	expect(2, 1, "[]")
	expect(1, 1, "[]")
	expect(3, 1, "[]")
	expect(0, 1, "[a]")
	expect(1, 1, "[b]")
	expect(3, 1, "[]")
	expect(2, 1, "[c]")

	begin(2, "a", "b", "c", "d") // a newcomer may have what is to spare
	expect(2, 10, "[a b]")
	expect(1, 1, "[]")
	s.now += firstPick // and a far client holds up no other for long
	expect(1, 1, "[c]")
	expect(0, 1, "[d]")

	begin(3, "a", "b", "c") // one that has been held back does not hold up the next anew
	expect(2, 1, "[]")
	s.now += firstPick - 1
	expect(1, 1, "[]")
	s.now++
	expect(2, 1, "[a]")

	begin(3, "a") // clients that have vanished cost one wait between them
	expect(3, 1, "[]")
	s.now += turnKept
	expect(3, 1, "[a]")

	begin(2, "a") // one that has left or timed out costs none
	clients[0].Errand = collection.Leave
	expect(0, 0, "[]")
	s.now += time.Minute
	expect(2, 1, "[a]")
	if len(s.lines.byID)+len(s.lines.byKey)+s.lines.bytes > 0 {
		t.Errorf("the lines still have %+v", s.lines)
	}

	begin(2, "a") // places hold under the next host
	old := s
	s = newSite(2, s.stamp)
	s.now = time.Hour
	old.do(popOf(false, 1))
	expect(1, 1, "[]")
	expect(0, 1, "[]")
	s.do(pushOf(collection.Right, "b"))
	expect(1, 1, "[]")
	expect(0, 1, "[b]")
}

// BenchmarkQueue times a host's whole work on a push and a pop, each in a batch of its own.
func BenchmarkQueue(b *testing.B) {
	for _, length := range []int{0, 10, 1000, 1_000_000} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			s, job := newSite(1, new(int64(1e12))), fmt.Sprintf("%100d", 0)
			for left := length; left > 0; left -= 1000 {
				s.do(pushOf(collection.Right, slices.Repeat([]string{job}, min(left, 1000))...))
			}
			push, pop := pushOf(collection.Right, job), popOf(false, 1)
			for b.ReportAllocs(); b.Loop(); {
				s.do(push)
				s.do(pop)
			}
		})
	}
}

func TestAPopWithACountGivesWhatFits(t *testing.T) {
	const jobs = 1200
	for name, c := range map[string]struct {
		right   bool
		request func(pop record.Op) []record.Op
	}{
		"left":  {false, func(pop record.Op) []record.Op { return []record.Op{pop} }},
		"right": {true, func(pop record.Op) []record.Op { return []record.Op{pop} }},
		"twice": {false, func(pop record.Op) []record.Op { return []record.Op{pop, pop} }},
		"under an ID": {true, func(pop record.Op) []record.Op {
			return record.Once(nil, fmt.Append(nil, rand.Int()), []record.Op{pop})
		}},
	} {
		s := newSite(1, new(int64(1e12)))
		var want, got []string
		for n := range jobs {
			want = append(want, fmt.Sprintf("%-1000d", n))
		}
		for some := range slices.Chunk(want, 100) {
			s.now = s.work.restUntil
			s.do(pushOf(collection.Right, some...))
		}
		for range 30 {
			s.now = s.work.restUntil
			s.do(c.request(popOf(c.right, 20000))...)
			for _, result := range s.results {
				got = append(got, itemsIn(result)...)
			}
		}
		if c.right {
			slices.Reverse(got)
		}
		if !slices.Equal(got, want) || len(s.items()) > 0 {
			t.Errorf("%s: the pops have given %d of %d jobs, or out of order, and left %d", name, len(got), jobs, len(s.items()))
		}
	}
}
