package order

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// A popHost has its origin for its epoch's tag. It knows how those epochs ended whose hosts it has merged with.
type popHost struct {
	*site
	splitMesh
	t     testing.TB
	ended []epoch.Tag
}

func newPopHost(t testing.TB, origin frontier.Origin, stamp *int64, from ...*popHost) *popHost {
	h := &popHost{site: newSite(origin, stamp), t: t}
	h.Roll, h.tag, h.own = h, epoch.Tag(origin), h.from(1)
	for _, other := range from {
		h.succeed(other)
	}
	return h
}

func (h *popHost) Ended(e epoch.Tag) bool      { return slices.Contains(h.ended, e) }
func (h *popHost) Holds(dot frontier.Dot) bool { return h.held.Has(dot) }

func (h *popHost) takeNotes(from *popHost) {
	if err := from.store.ExportNotes(h.held, h.store.Import); err != nil {
		h.t.Fatal(err)
	}
}

func (h *popHost) succeed(old *popHost) {
	h.takeNotes(old)
	h.merge(old.site)
	h.ended, h.inherited = append(h.ended, old.tag), h.held
}

func (h *popHost) settle(w collection.Waiter, handed bool, id string) bool {
	what := collection.Settlement{Try: w.Name(), Epoch: w.Epoch, Handed: handed}
	if id != "" {
		what.Once = record.KeyOfID([]byte(id))
	}
	h.do(collection.SettleOp(record.TypeList, mergedKey, []collection.Settlement{what}))
	return collection.Settled(h.results[0], 0)
}

func (h *popHost) expectSettled(w collection.Waiter, want bool) {
	h.t.Helper()
	if got := h.settle(w, false, ""); got != want {
		h.t.Errorf("%+v is settled: %v", w, got)
	}
}

// popped goes through all pages.
func (h *popHost) popped() []string {
	all := &collection.Found{Next: []byte{}}
	for all.Next != nil {
		h.do(collection.HeldOp(mergedKey, all.Next))
		page := collection.ReadFound(wire.NewReader(h.results[0].Old))
		all.Members, all.Next = append(all.Members, page.Members...), page.Next
	}
	slices.SortStableFunc(all.Members, collection.NewestHeldFirst)
	return valuesOf(all)
}

// expect takes the list, and then the items that may have reached no client.
func (h *popHost) expect(want string) {
	h.t.Helper()
	if got := fmt.Sprint(h.items(), h.popped()); got != want {
		h.t.Errorf("the host has %.80s, want %s", got, want)
	}
}

// once is a try under an ID.
func (h *popHost) once(id string, w collection.Waiter, notes []byte) []string {
	ops := record.Once(nil, []byte(id), []record.Op{popOf(false, 1)})
	ops[0].Match, ops[1].Value = notes, w.Append(ops[1].Value)
	h.do(ops...)
	return itemsIn(h.results[1])
}

func tryOf(id uint64, h *popHost) collection.Waiter {
	return collection.Waiter{ID: id, Call: 1, Epoch: uint64(h.tag)}
}

// Each story gives the list, the held items, and what else the key has. A site's try is named by the site.
func TestAHeldItemMeetsOtherWrites(t *testing.T) {
	x, other := "x"+strings.Repeat(" ", 300), []byte("other")
	for story, want := range map[string]string{
		"a push x y; a hold":                                   "[y] [x]",
		"a push x y; a hold; a tidy; a release":                "[x y] []",
		"a push x y; a hold; a receipt; a tidy":                "[y] []",
		"a push x; a hold; a tidy":                             "[] [x] missing",
		"a push x; a hold; a tidy; a tidy; a release":          "[x] []",
		"a push x; a hold; a push y; a release":                "[x y] []",
		"a push x y; a hold; a pop; a tidy; a release":         "[x] []",
		"a push x; a expire; a hold; a tidy; a release":        "[x] [] timed",
		"a push x; a expire; a hold; a late":                   "[] [] missing",
		"a push x; a expire; a hold; a late; a release":        "[] [] missing",
		"a push x; a expire; a hold; a push y; a late":         "[y] [x]",
		"a push x y; a hold; a del":                            "[] [] missing",
		"a push x y; a hold; a del; a tidy; a release":         "[] [] missing",
		"a push x; a hold; a del; a release":                   "[] [] missing",
		"a push x; a hold; a set; a release":                   "[] []",
		"a push x; a expire; a hold; a push y; a del":          "[] [] missing",
		"a push x y; a hold; a drain; a tidy; a release":       "[x] []",
		"a push x; a hold; a drain; a release":                 "[x] []",
		"a push x y; a hold; a watched-del; a release":         "[x] []",
		"a push x y; a hold; a rename; a tidy; a release":      "[x] []",
		"a push x; a hold; a sadd; a tidy; a receipt; a tidy":  "[] []",
		"a push x; a hold; a sadd; a tidy":                     "[] [x]",
		"a push x; a hold; a sadd; a tidy; a release; a tidy":  "[] [] conflicts: x",
		"a push x; b merge; a hold; a release; b pop; a merge": "[] [] missing",
		"a push x; b merge; b pop; a hold; a merge; a release": "[] [] missing",
		"a push x; b merge; b del; a hold; a release; a merge": "[] [] missing",

		"a push x; b merge; a hold; a push y; b expire; a receipt; a merge; a late": "[y] []",
		"a push x; b merge; a hold; b hold; b release; a merge":                     "[] [x] missing",
		"a push x; b merge; a hold; b hold; b release; a merge; a release":          "[x] []",
		"a push x; b merge; a hold; b hold; b receipt; a merge; a release":          "[] [] missing",
		"a push x; b merge; b lset; a hold; a merge; a tidy; a release":             "[y] []",
	} {
		stamp := new(int64(1e12))
		hosts := map[string]*popHost{"a": newPopHost(t, 1, stamp), "b": newPopHost(t, 2, stamp)}
		for step := range strings.SplitSeq(story, "; ") {
			words := strings.Fields(step)
			h, del := hosts[words[0]], record.Op{Kind: record.Del, Key: mergedKey}
			switch words[1] {
			case "push":
				h.do(pushOf(collection.Right, strings.Split(strings.ReplaceAll(strings.Join(words[2:], ","), "x", x), ",")...))
			case "hold":
				h.try(new(tryOf(uint64(h.tag), h)), 1)
			case "release", "receipt":
				h.settle(tryOf(uint64(h.tag), h), words[1] == "receipt", "")
			case "pop":
				h.do(popOf(false, 1))
			case "lset":
				h.do(insertOf(collection.Over, 0, "y")...)
			case "del":
				h.do(del)
			case "set":
				h.do(record.Op{Key: mergedKey, Value: other})
			case "sadd":
				h.onRow(record.TypeSet, record.Set, "m")
			case "drain":
				h.do(record.Op{Kind: record.Select, Key: mergedKey, Value: collection.All(record.TypeList, mergedKey).Append(nil)}, del)
			case "watched-del":
				h.do(record.Op{Kind: record.Require, Key: mergedKey, Cond: record.IfVersion, Match: []byte(h.store.State(mergedKey).Version()), Delta: 2}, del)
			case "rename":
				h.do(record.Op{Kind: record.Require, Key: mergedKey, Cond: record.IfPresent, Delta: 3}, record.Op{Kind: record.Copy, Key: other, Match: mergedKey}, del)
			case "expire":
				h.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 300000})
			case "late":
				*stamp += 400000
			case "tidy":
				h.tidyAll(&record.Holders{Here: h.held})
			case "merge":
				h.merge(hosts[map[string]string{"a": "b", "b": "a"}[words[0]]].site)
				h.tidyAll(new(record.Holders))
			default:
				t.Fatal(step)
			}
		}
		a := hosts["a"]
		held := a.popped()
		got, state := fmt.Sprint(a.items(), held), a.store.State(mergedKey)
		if _, exists := state.Value(nil); !exists {
			got += " missing"
		} else if state.Deadline() != 0 {
			got += " timed"
		}
		if lost := a.losers(0); lost != "" {
			got += " conflicts: " + lost
		}
		if got = strings.ReplaceAll(got, x, "x"); got != want {
			t.Errorf("%s: %s, want %s", story, got, want)
		}
	}
}

func TestAnyLaterHostGivesBackWhatAPopTook(t *testing.T) {
	first := newPopHost(t, 1, new(int64(1e12)))
	first.do(pushOf(collection.Right, "a", "b", "c", "d"))
	other := newPopHost(t, 2, first.stamp)
	other.merge(first.site)
	other.do(popOf(false, 2))
	handed, lost, refused := collection.Waiter{ID: 1, Call: 1, Epoch: 1}, collection.Waiter{ID: 1, Call: 2, Epoch: 1}, collection.Waiter{ID: 2, Call: 1, Epoch: 1}
	first.try(&handed, 1)
	first.settle(handed, true, "")
	first.try(&lost, 2)
	pop := popOf(false, 1)
	pop.Value = refused.Append(pop.Value)
	first.do(pop, pushOf(collection.Right, slices.Repeat([]string{strings.Repeat("x", 60000)}, 100)...))
	first.expect("[d] [c b]")

	other.expectSettled(lost, false) // it cannot know
	next := newPopHost(t, 3, first.stamp, first, other)
	next.expectSettled(refused, true)
	next.expect("[d] [c]") // b has had a client on the other side
	next.expectSettled(lost, true)
	next.expect("[c d] []")

	next.do(popOf(false, 1))
	last := newPopHost(t, 4, first.stamp, next, first)
	last.expectSettled(lost, true)
	last.expect("[d] []")
}

func TestATryTakesNothingOnceItsNodeCouldNotLearnOfIt(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.do(pushOf(collection.Right, "a"))
	late := collection.Waiter{ID: 1, Call: 1, Epoch: 1}
	h.expectSettled(late, true)
	h.try(&late, 1)
	h.try(&collection.Waiter{ID: 2, Call: 1, Epoch: 2}, 1)
	h.expect("[a] []")
}

func TestEveryHeldItemIsListedForAWeek(t *testing.T) {
	const items = 3000
	h, start := newPopHost(t, 1, new(int64(1e12))), int64(1e12)
	for n := range uint64(items) {
		h.do(pushOf(collection.Right, fmt.Sprintf("%-1000d", n)))
		h.try(new(tryOf(n+1, h)), 1)
	}
	held := h.popped()
	if len(held) != items || len(slices.Compact(held)) != items || strings.TrimSpace(held[items-1]) != "0" {
		t.Fatalf("%d of %d items are listed", len(held), items)
	}
	if lives := len(new(h.store.State(mergedKey).Head()).Lives()); lives != 1 || h.store.Stats().Bytes < items*1000 {
		t.Errorf("the head has %d lives, and the store %d bytes", lives, h.store.Stats().Bytes)
	}
	for _, c := range []struct{ before, left int64 }{{start, items}, {start + 4*items/3 + 1, 2 * items / 3}, {*h.stamp, 0}} {
		var sweep store.HoldSweep
		for done := false; !done; {
			var ops []record.Op
			ops, done = sweep.Next(h.store, c.before)
			h.doAny(ops)
		}
		if left := len(h.popped()); int64(left) != c.left {
			t.Errorf("%d items are left, want %d", left, c.left)
		}
	}
}

func TestAHoldLogsItsItemOnlyIfAKeeperMayLackIt(t *testing.T) {
	first, item := newPopHost(t, 1, new(int64(1e12))), strings.Repeat("x", 10000)
	pushed := first.do(pushOf(collection.Right, item, item))
	next := newPopHost(t, 2, first.stamp, first)
	for h, logs := range map[*popHost]bool{first: false, next: true} {
		pop, w := popOf(false, 1), tryOf(1, h)
		pop.Value = w.Append(pop.Value)
		held := h.do(pop)
		if hasCopy := len(held.Data) > 2*len(item); hasCopy != logs { // the answer has one
			t.Errorf("host %d logs %d bytes", h.tag, len(held.Data))
		}
		released := h.do(collection.SettleOp(record.TypeList, mergedKey, []collection.Settlement{{Try: w.Name(), Epoch: w.Epoch}}))
		keeper := newSite(3, first.stamp)
		for _, b := range []record.Batch{held, released, pushed} {
			keeper.store.Apply(b)
		}
		if got := keeper.items(); !slices.Equal(got, []string{item, item}) || keeper.store.Stats().Fingerprint != h.store.Stats().Fingerprint {
			t.Errorf("a keeper of host %d has %.20s", h.tag, got)
		}
	}
}

// Each push finds no key and gives it a deadline, and the receipts lag.
func TestAQueueThatIsAlwaysMadeAgainKeepsASmallHead(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	for n := range uint64(500) {
		h.do(pushOf(collection.Right, "x"), record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 300000})
		if h.try(new(tryOf(n+1, h)), 1); n >= 10 {
			h.settle(tryOf(n-9, h), true, "")
		}
	}
	if size := h.store.State(mergedKey).Size(); size > 500 {
		t.Errorf("the head has %d bytes", size)
	}
}

func TestTheTakingsOfFormat8AreListedForTheirWeek(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.do(pushOf(collection.Right, "held"))
	h.try(new(tryOf(1, h)), 1)
	before, log := h.store.Stats().Bytes, record.NewBuilder(frontier.Dot{Origin: 8, Seq: 1})
	note := func(connection byte, call uint64, key string, items ...string) {
		b, found := wire.AppendUint(nil, call), new(collection.Found)
		for _, item := range items {
			found.Members = append(found.Members, collection.Member{Name: "place", Value: []byte(item)})
		}
		if len(items) > 0 {
			b = found.Append(wire.AppendBytes(wire.AppendBytes(append(b, byte(record.TypeList)), key), ""))
		}
		log.Add(append(record.OfTaking.Key(), 0, 0, 0, 0, 0, 0, 0, connection), record.State{}, []record.Sibling{record.Holding(record.Write{Dot: log.Next(), Stamp: 1e12}, b)})
	}
	note(1, 1, "k", "a", "b")
	note(2, 1, "k", "closed")
	note(2, 1, "")
	note(3, 1, "other", strings.Repeat("x", 50000))
	h.store.Apply(log.Finish())
	h.expect("[] [held a b]")
	if grown := h.store.Stats().Bytes - before; grown < 50000 {
		t.Errorf("they count for %d bytes", grown)
	}

	week := 1e12 + collection.HoldKept.Milliseconds()
	h.store.ExpireNotes(time.Hour, week+1) // a start, with a clock that may have leapt
	h.store.ExpireNotes(2*time.Hour, week-1000)
	h.expect("[] [held a b]")
	h.store.ExpireNotes(3*time.Hour, week+1)
	h.expect("[] [held]")
}

func TestAnIDsAnswerStandsUntilEachOfItsTriesIsReleased(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.do(pushOf(collection.Right, "a", "b", "c", "d"))
	pop := func(id string, connection uint64, want string) collection.Waiter {
		t.Helper()
		w := tryOf(connection, h)
		if got := fmt.Sprint(h.once(id, w, nil)); got != want {
			t.Errorf("%s on connection %d gave %s, want %s", id, connection, got, want)
		}
		return w
	}
	closed, repeat := pop("x", 1, "[a]"), pop("x", 2, "[a]")
	h.settle(closed, false, "x")
	h.expect("[b c d] [a]")
	h.settle(pop("x", 3, "[a]"), true, "x")
	h.settle(repeat, false, "x")
	h.expect("[b c d] []")

	closed, repeat = pop("y", 4, "[b]"), pop("y", 5, "[b]")
	h.settle(repeat, false, "y")
	h.settle(closed, false, "y")
	pop("z", 6, "[b]")
	pop("y", 7, "[c]")
	pop("y", 8, "[c]")
	h.expect("[d] [c b]")

	if got := h.once("y", collection.Waiter{ID: 9, Call: 1, Epoch: 2}, nil); got != nil || h.results[0].Verdict() != record.StillWaiting || !h.results[1].Existed {
		t.Errorf("a repeat for another epoch gets %v, with verdict %d", got, h.results[0].Verdict())
	}
}

func TestThePopsAnswersCountInTheStoreAndUseUpNoIDs(t *testing.T) {
	const jobs, size = 100, 50000
	h := newPopHost(t, 1, new(int64(1e12)))
	h.NoteRoom = jobs * size / 10
	for n := range uint64(jobs) {
		h.do(pushOf(collection.Right, strings.Repeat("x", size)))
		ops := []record.Op{popOf(false, 1)}
		if n%3 == 2 { // a move
			ops = []record.Op{ops[0], {Kind: record.Push, Key: []byte("working"), Value: collection.Push{}.Append(nil), Cond: record.Derived}, ops[0]}
			ops[0].Kind, ops[2].WantOld = record.Select, false
		}
		if n%3 == 0 {
			h.once(fmt.Sprint(n), tryOf(n+1, h), nil)
		} else {
			h.do(record.Once(nil, fmt.Append(nil, n), ops)...)
		}
		if v := h.results[0].Verdict(); v != record.Ran {
			t.Fatalf("pop %d gets verdict %d", n, v)
		}
		h.settle(tryOf(n+1, h), true, "")
	}
	if counted := h.store.Stats().Bytes; counted < jobs*size || h.store.Footprint() > counted+jobs*200 {
		t.Errorf("the store counts %d bytes of %d", counted, h.store.Footprint())
	}
}

// absentPair has two nodes away, which may have saved an attempt.
type absentPair struct{ *popHost }

func (absentPair) Absent(frontier.Dot) int { return 2 }

func TestAPopThatWasPutBackStillWaitsForItsNextAttemptInDoubt(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.Roll = absentPair{h}
	h.do(pushOf(collection.Right, "a"))
	h.once("x", tryOf(1, h), nil)
	h.settle(tryOf(1, h), false, "x")
	if h.once("x", tryOf(2, h), record.Note{Fact: record.Doubt, Time: *h.stamp, Epoch: 7}.Append(nil)); h.results[0].Verdict() != record.Unknown {
		t.Errorf("the repeat gets verdict %d", h.results[0].Verdict())
	}
	h.expect("[a] []")
}

// A push and a blocked pop, with the receipts of so many pops in one op.
func BenchmarkBlockedPop(b *testing.B) {
	for _, size := range []int{100, 10000} {
		for _, together := range []int{1, 16} {
			b.Run(fmt.Sprint(size, "B/", together), func(b *testing.B) {
				h, job := newPopHost(b, 1, new(int64(1e12))), fmt.Sprintf("%*d", size, 0)
				h.do(pushOf(collection.Right, slices.Repeat([]string{job}, 10)...))
				push, pop, w, logged := pushOf(collection.Right, job), popOf(false, 1), tryOf(1, h), 0
				query := slices.Clip(pop.Value)
				var receipts []collection.Settlement
				for b.ReportAllocs(); b.Loop(); w.Call++ {
					pop.Value = w.Append(query)
					logged += len(h.do(push).Data) + len(h.do(pop).Data)
					if receipts = append(receipts, collection.Settlement{Try: w.Name(), Epoch: w.Epoch, Handed: true}); len(receipts) == together {
						logged += len(h.do(collection.SettleOp(record.TypeList, mergedKey, receipts)).Data)
						receipts = receipts[:0]
					}
				}
				b.ReportMetric(float64(logged)/float64(w.Call-1), "logged-B/op")
			})
		}
	}
}

func TestDrainsBesideHeldItemsKeepTheHeadSmall(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	for n := range uint64(300) {
		h.now = h.work.restUntil
		h.do(pushOf(collection.Right, slices.Repeat([]string{"x"}, 20)...))
		h.try(new(tryOf(n+1, h)), 1)
		h.do(record.Op{Kind: record.Select, Key: mergedKey, Value: collection.All(record.TypeList, mergedKey).Append(nil)}, record.Op{Kind: record.Del, Key: mergedKey})
		if len(h.items()) > 0 {
			t.Fatalf("drain %d leaves %v", n, h.items())
		}
		if h.settle(tryOf(n, h), true, ""); n%10 == 9 {
			h.tidyAll(&record.Holders{Here: h.held})
		}
	}
	if h.expect("[] [x]"); h.store.State(mergedKey).Size() > 500 {
		t.Errorf("the head has %d bytes", h.store.State(mergedKey).Size())
	}
}

func TestAFlushListsAKeyWhoseItemsAreAllHeld(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.do(pushOf(collection.Right, "x"))
	h.try(new(tryOf(1, h)), 1)
	for !h.store.Sort() {
	}
	if page, _ := h.store.Query(store.Query{Listing: store.Written, Match: glob.NewSet("*"), Limit: 10, Bare: true}); len(page.Entries) != 1 || page.Entries[0].Event.Removes() {
		t.Errorf("the listing has %+v", page.Entries)
	}
}

// aNodeShort is a host in a split.
type aNodeShort struct{ *popHost }

func (aNodeShort) Missing() int { return 1 }

func TestInASplitANewListSharesNoLifeWithTheOtherSides(t *testing.T) {
	a := newPopHost(t, 1, new(int64(1e12)))
	a.do(pushOf(collection.Right, "old"))
	b := newPopHost(t, 2, a.stamp, a)
	a.Roll = aNodeShort{a}
	for n := range uint64(50) {
		a.try(new(tryOf(n+1, a)), 1)
		a.do(pushOf(collection.Right, "new"), record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 5000})
	}
	if lives := len(new(a.store.State(mergedKey).Head()).Lives()); lives != 2 {
		t.Errorf("the head has %d lives", lives)
	}
	b.do(pushOf(collection.Right, "theirs"))
	*a.stamp += 10000
	a.merge(b.site)
	a.popped() // which logs the end
	a.expect("[theirs] [old]")
}

func TestThePlaceOfAnyPageOfHeldMembersFitsAnOp(t *testing.T) {
	key := make([]byte, record.MaxKeyBytes)
	op := collection.HeldOp(key, record.AppendRowKey(nil, record.TypeSortedSet, key, make([]byte, record.TypeSortedSet.MaxNameBytes())))
	if err := op.Check(); err != nil {
		t.Error(err)
	}
}

func TestADrainLeavesNoLifeOrRangeForEachHeldItem(t *testing.T) {
	for _, c := range []struct{ drains, held int }{{50, 1}, {1, 1000}} {
		h := newPopHost(t, 1, new(int64(1e12)))
		for n := range c.drains {
			for range c.held + 1 {
				h.now = h.work.restUntil
				h.do(pushOf(collection.Right, "x"))
			}
			h.try(new(tryOf(uint64(n+1), h)), int64(c.held))
			h.do(record.Op{Kind: record.Select, Key: mergedKey, Value: collection.All(record.TypeList, mergedKey).Append(nil)}, record.Op{Kind: record.Del, Key: mergedKey})
		}
		if size := h.store.State(mergedKey).Size(); size > 500 || len(h.items()) > 0 {
			t.Errorf("%+v: the head has %d bytes, and %v are left", c, size, h.items())
		}
	}
}
