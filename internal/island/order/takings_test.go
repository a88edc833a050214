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
	"atoll/internal/data/record"
)

// A popHost has its origin for its epoch's tag. It knows how those epochs ended whose hosts it has merged with.
type popHost struct {
	*site
	splitMesh
	t     *testing.T
	ended []epoch.Tag
}

func newPopHost(t *testing.T, origin frontier.Origin, stamp *int64, from ...*popHost) *popHost {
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

func (h *popHost) errand(w collection.Waiter, errand collection.Errand) record.Result {
	q := collection.All(record.TypeList, mergedKey)
	w.Errand, q.Limit = errand, 0
	h.do(record.Op{Kind: record.Select, Key: mergedKey, Value: w.Append(q.Append(nil))})
	return h.results[0]
}

func (h *popHost) expectSettled(w collection.Waiter, want bool) {
	h.t.Helper()
	if got := h.errand(w, collection.GiveBack).Status == record.Applied; got != want {
		h.t.Errorf("%+v is settled: %v", w, got)
	}
}

// expect takes the list, and then the items that may have reached no client.
func (h *popHost) expect(want string) {
	h.t.Helper()
	if got := fmt.Sprint(h.items(), itemsIn(h.errand(collection.Waiter{}, collection.ListTaken))); got != want {
		h.t.Errorf("the host has %.80s, want %s", got, want)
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
	first.try(&lost, 2)
	pop := popOf(false, 1)
	pop.Value = refused.Append(pop.Value)
	first.do(pop, pushOf(collection.Right, slices.Repeat([]string{strings.Repeat("x", 60000)}, 100)...))
	first.expect("[d] [b c]")

	other.expectSettled(lost, false) // it cannot know
	other.takeNotes(first)
	other.expectSettled(lost, false) // the removal is still to come
	next := newPopHost(t, 3, first.stamp, first, other)
	next.expectSettled(refused, true)
	next.expect("[d] [b c]")
	next.expectSettled(lost, true)
	next.expect("[c d] []") // b has had a client on the other side

	next.do(popOf(false, 1))
	last := newPopHost(t, 4, first.stamp, next)
	last.held = nil // so the open note comes again
	last.takeNotes(first)
	last.expectSettled(lost, true)
	last.expect("[d] []")
}

func TestAnItemThatTwoIslandsHaveTakenGoesBackUnlessAClientHasIt(t *testing.T) {
	pops := [2]collection.Waiter{{ID: 1, Call: 1, Epoch: 1}, {ID: 2, Call: 1, Epoch: 2}}
	for name, c := range map[string]struct {
		inSplit, afterwards func(h *popHost) // of the second pop, before and after the first is given back
		want                string
	}{
		"both are in doubt": {nil, func(h *popHost) { h.expectSettled(pops[1], true) }, "[a b] []"},
		"a third pop comes between": {nil, func(h *popHost) {
			h.try(&collection.Waiter{ID: 3, Call: 1, Epoch: 3}, 1)
			h.expectSettled(pops[1], true)
		}, "[b] [a]"},
		"one has reached its client": {func(h *popHost) { h.errand(collection.Waiter{ID: 2, Handed: 1}, collection.Leave) }, nil, "[b] []"},
		"one is back already":        {func(h *popHost) { h.expectSettled(pops[1], true) }, nil, "[a b] []"},
	} {
		t.Run(name, func(t *testing.T) {
			first := newPopHost(t, 1, new(int64(1e12)))
			first.do(pushOf(collection.Right, "a", "b"))
			second := newPopHost(t, 2, first.stamp)
			second.merge(first.site)
			if second.try(&pops[1], 1); c.inSplit != nil {
				c.inSplit(second)
			}
			first.try(&pops[0], 1)
			merged := newPopHost(t, 3, first.stamp, first, second)
			if merged.expectSettled(pops[0], true); c.afterwards != nil {
				c.afterwards(merged)
			}
			merged.expect(c.want)
		})
	}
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

func TestATakingIsListedUntilItsClientHasIt(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.do(pushOf(collection.Right, "a", "b", "c"))
	for id := range uint64(3) {
		h.try(&collection.Waiter{ID: id, Call: 1, Epoch: 1}, 1)
	}
	h.expect("[] [c b a]")
	h.try(&collection.Waiter{ID: 0, Call: 2, Epoch: 1, Handed: 1}, 1)
	h.errand(collection.Waiter{ID: 1, Handed: 1}, collection.Leave)
	h.expect("[] [c]")

	week := *h.stamp + collection.TakingKept.Milliseconds()
	h.store.ExpireNotes(time.Hour, week+1) // a start, with a clock that may have leapt
	h.store.ExpireNotes(2*time.Hour, week-1000)
	h.expect("[] [c]")
	h.store.ExpireNotes(3*time.Hour, week+1)
	h.expect("[] []")
}

func TestAPopUnderAnIDGivesItsItemToARepeatOrToTheList(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.do(pushOf(collection.Right, "a", "b", "c"))
	pop := func(id string, connection uint64, want string) collection.Waiter {
		t.Helper()
		w, ops := collection.Waiter{ID: connection, Call: 1, Epoch: 1}, record.Once(nil, []byte(id), []record.Op{popOf(false, 1)})
		ops[1].Value = w.Append(ops[1].Value)
		if h.do(ops...); fmt.Sprint(itemsIn(h.results[1])) != want {
			t.Errorf("%s on connection %d gave %v, want %s", id, connection, itemsIn(h.results[1]), want)
		}
		return w
	}
	closed := pop("x", 1, "[a]")
	pop("x", 2, "[a]")
	h.expectSettled(closed, true)

	h.expectSettled(pop("y", 3, "[b]"), true)
	pop("z", 4, "[b]")
	pop("y", 5, "[c]")
	pop("y", 6, "[c]")
	if items := h.items(); len(items) > 0 {
		t.Errorf("the list still has %v", items)
	}
}

// absentPair has two nodes away, which may have saved an attempt.
type absentPair struct{ *popHost }

func (absentPair) Absent(frontier.Dot) int { return 2 }

func TestAPopThatWasPutBackStillWaitsForItsNextAttemptInDoubt(t *testing.T) {
	h := newPopHost(t, 1, new(int64(1e12)))
	h.Roll = absentPair{h}
	h.do(pushOf(collection.Right, "a"))
	pop := func(connection uint64, notes []byte) collection.Waiter {
		w, ops := collection.Waiter{ID: connection, Call: 1, Epoch: 1}, record.Once(nil, []byte("x"), []record.Op{popOf(false, 1)})
		ops[0].Match, ops[1].Value = notes, w.Append(ops[1].Value)
		h.do(ops...)
		return w
	}
	h.expectSettled(pop(1, nil), true)
	if pop(2, record.Note{Fact: record.Doubt, Time: *h.stamp, Epoch: 7}.Append(nil)); h.results[0].Verdict() != record.Unknown {
		t.Errorf("the repeat gets verdict %d", h.results[0].Verdict())
	}
	h.expect("[a] []")
}
