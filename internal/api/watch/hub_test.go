package watch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// A keeper is a store and a clock that moves only when a test says so.
type keeper struct {
	store *store.Store
	held  frontier.Frontier
	shown frontier.Frontier // by other means
	lacks frontier.Frontier // the node itself, which has started on an old disk
	due   frontier.Frontier
	now   time.Duration
	plans map[time.Duration][]func()
	delay time.Duration // of a read
	asked glob.Set      // by the last poll

	pageDelay time.Duration // added for a page of a sweep
	mostAsked int           // bytes of patterns in one query
}

func newKeeper(room int64) (*keeper, *Hub) {
	k := &keeper{store: store.New(), delay: time.Millisecond, plans: map[time.Duration][]func(){}}
	return k, NewHub(k, k.after, room)
}

func (k *keeper) Now() time.Duration      { return k.now }
func (k *keeper) Seen() frontier.Frontier { return k.held.Union(k.shown).Minus(k.lacks) }

func (k *keeper) Read(r *cache.Read) {
	k.mostAsked = max(k.mostAsked, len(strings.Join(r.Query.Match.Patterns(), "")))
	delay := k.delay
	if r.Query.Listing == store.Keys {
		delay += k.pageDelay
	}
	if k.now+delay > r.Deadline {
		k.after(r.Deadline-k.now, func() { r.Done(cache.Answer{Refusal: refusal.Saying("out of time"), Due: k.due}) })
		return
	}
	k.after(delay, func() {
		for !k.store.Sort() {
		}
		if r.Query.Listing == store.Changes {
			k.asked = r.Query.Match
		}
		page, _ := k.store.Query(*r.Query)
		r.Done(cache.Answer{Page: &cache.Page{Page: page, Held: k.held}})
	})
}

func (k *keeper) after(d time.Duration, do func()) { k.plans[k.now+d] = append(k.plans[k.now+d], do) }

func (k *keeper) run(d time.Duration) {
	for end := k.now + d; k.now < end; k.now += time.Millisecond {
		for i := 0; i < len(k.plans[k.now]); i++ {
			k.plans[k.now][i]()
		}
		delete(k.plans, k.now)
	}
}

func (k *keeper) write(op record.Op) {
	b := recordtest.Order(k.store.State, frontier.Dot{Origin: 1, Seq: k.held.Len() + 1}, k.held.Len(), []record.Op{op})
	k.store.Apply(b)
	k.held = k.held.Add(b.Range)
}

// replace stands for a change to another keeper with the same keys.
func (k *keeper) replace() {
	old := k.store
	k.store = store.New()
	_ = old.Export(nil, k.store.Import)
}

// The values are large, so a sweep has many pages, and its watcher falls behind again in the middle.
func TestAWatcherAtAnyPaceEndsWithTheLatestValues(t *testing.T) {
	for seed := range uint64(40) {
		random, want, got, versions := rand.New(rand.NewPCG(seed, 0)), map[string]string{}, map[string]string{}, map[string]string{}
		k, hub := newKeeper(128 << 10)
		w, synced := hub.Values("k", nil, func() {}), 0
		read := func(n int) {
			for u := w.Next(); u != nil; u = w.Next() {
				switch key := string(u.Key); {
				case u.Kind == Synced:
					synced++
				case u.Version < versions[key]:
					t.Fatalf("seed %d: %s went back", seed, key)
				case u.Event == record.WasDeleted:
					delete(got, key)
				default:
					got[key], versions[key] = string(u.Value[:8]), u.Version
				}
				if n--; n == 0 {
					return
				}
			}
		}
		for i := range 150 {
			key, value := fmt.Sprint("k", random.IntN(30)), fmt.Sprintf("%08d", i)
			if _, exists := want[key]; exists && random.IntN(4) == 0 {
				k.write(record.Op{Kind: record.Del, Key: []byte(key)})
				delete(want, key)
			} else {
				k.write(record.Op{Key: []byte(key), Value: append([]byte(value), make([]byte, 16<<10)...)})
				want[key] = value
			}
			if random.IntN(60) == 0 {
				k.replace()
			}
			if k.run(time.Duration(random.IntN(3)) * time.Millisecond); random.IntN(5) == 0 {
				read(1 + random.IntN(6))
			}
		}
		for range 100 {
			k.run(10 * time.Millisecond)
			read(-1)
		}
		if synced != 1 || !maps.Equal(got, want) {
			t.Fatalf("seed %d: synced %d times with\n%v, want\n%v", seed, synced, got, want)
		}
		w.Close()
		if k.run(2 * pollLimit); hub.unread.Load() != 0 || len(k.plans) > 0 {
			t.Fatalf("seed %d: with no watcher, the hub has %d bytes and %d plans", seed, hub.unread.Load(), len(k.plans))
		}
	}
}

func TestAHubAsksOnlyForWhatIsWanted(t *testing.T) {
	k, hub := newKeeper(1 << 20)
	expect := func(want ...string) {
		t.Helper()
		if k.run(20 * time.Millisecond); !slices.Equal(k.asked.Patterns(), want) {
			t.Fatalf("it asks for %q, want %q", k.asked.Patterns(), want)
		}
	}
	beds, notices := hub.Values("bed:", nil, func() {}), hub.Notices(func() {})
	notices.Want(glob.NewSet("bed:1", "team:*:place"))
	expect("bed:*", "team:*:place")
	beds.Close()
	expect("bed:1", "team:*:place")
	notices.Want(glob.NewSet("stock"))
	expect("stock")
}

func TestWatchersAreToldWhenTheirNodeFallsBehind(t *testing.T) {
	k, hub := newKeeper(8 << 20)
	w, kinds := hub.Notices(func() {}), map[Kind]int{}
	w.Want(glob.NewSet("*"))
	k.run(10 * time.Millisecond)
	k.delay = 100 * time.Millisecond // and a page holds two changes
	burst := func(writes int) {
		for range writes {
			k.write(record.Op{Key: []byte("k"), Value: make([]byte, 32<<10)})
		}
		k.run(10 * time.Second)
		for u := w.Next(); u != nil; u = w.Next() {
			kinds[u.Kind]++
		}
	}
	if burst(30); !maps.Equal(kinds, map[Kind]int{Changed: 30}) {
		t.Errorf("after 1.5 s of lag: %v", kinds)
	}
	if burst(50); !maps.Equal(kinds, map[Kind]int{Changed: 80, Stale: 1, Fresh: 1}) {
		t.Errorf("after 2.5 s of lag: %v", kinds)
	}
}

// The backlog grows slowly, so the hub passes many goals on its way to the limit.
func TestNoChangeIsLateWithoutNotice(t *testing.T) {
	k, hub := newKeeper(8 << 20)
	w := hub.Notices(func() {})
	w.Want(glob.NewSet("*"))
	k.run(10 * time.Millisecond)
	k.delay = 100 * time.Millisecond // and a page holds two changes
	var owed []time.Duration
	for {
		k.write(record.Op{Key: []byte("k"), Value: make([]byte, 32<<10)})
		owed = append(owed, k.now)
		k.run(40 * time.Millisecond)
		for u := w.Next(); u != nil; u = w.Next() {
			if u.Kind != Stale {
				owed = owed[1:]
			} else if lag := k.now - owed[0]; lag < lagLimit*3/4 {
				t.Fatalf("stale at a lag of only %v", lag)
			} else {
				return
			}
		}
		if k.now-owed[0] > 2*time.Second {
			t.Fatalf("at %v the change of %v has not come, nor any notice", k.now, owed[0])
		}
	}
}

// The watcher hears of a key before its first page, and misses the delete, since it has no room.
func TestADeleteDuringTheFirstSweepIsGiven(t *testing.T) {
	for pause := range time.Duration(8) {
		k, hub := newKeeper(64 << 10)
		large := make([]byte, 40<<10)
		for _, key := range []string{"k1", "k2", "k3", "k4"} {
			k.write(record.Op{Key: []byte(key), Value: large})
		}
		k.pageDelay = 20 * time.Millisecond
		w, exists := hub.Values("k", nil, func() {}), false
		k.run((2 + pause) * time.Millisecond)
		k.write(record.Op{Key: []byte("k0"), Value: large})
		k.run(5 * time.Millisecond)
		k.write(record.Op{Kind: record.Del, Key: []byte("k0")})
		for range 20 {
			k.run(50 * time.Millisecond)
			for u := w.Next(); u != nil; u = w.Next() {
				if string(u.Key) == "k0" {
					exists = u.Event != record.WasDeleted
				}
			}
		}
		if exists {
			t.Errorf("after a pause of %d ms, the watcher keeps a deleted key", pause)
		}
	}
}

// told is what a watcher of values has been given.
func told(w *Watcher) (updates []string) {
	for u := w.Next(); u != nil; u = w.Next() {
		switch {
		case u.Kind == Synced:
			updates = append(updates, "synced")
		case u.Event == record.WasDeleted:
			updates = append(updates, "-"+string(u.Key))
		default:
			updates = append(updates, string(u.Key)+"="+string(u.Value))
		}
	}
	return updates
}

// The writes come in one poll, after the watch began and before its first page, as on a node that is a little behind.
func TestAWatcherThatHasBeenGivenNothingIsToldOfNoDelete(t *testing.T) {
	set := record.Op{Key: []byte("k"), Value: []byte("new")}
	del := record.Op{Kind: record.Del, Key: []byte("k")}
	for _, c := range []struct {
		name                 string
		writes               []record.Op
		beforePage, fromPage []string
	}{
		{"a delete", []record.Op{del}, nil, []string{"synced"}},
		{"a set that is already deleted", []record.Op{set, del}, nil, []string{"synced"}},
		{"a delete that is already overwritten", []record.Op{del, set}, []string{"k=new"}, []string{"k=new", "synced"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			k, hub := newKeeper(1 << 20)
			k.write(record.Op{Key: []byte("k"), Value: []byte("old")})
			hub.Values("k", nil, func() {}) // takes each key's first entry in a poll
			k.run(20 * time.Millisecond)
			k.pageDelay = 100 * time.Millisecond
			w := hub.Values("k", nil, func() {})
			k.run(20 * time.Millisecond)
			for _, op := range c.writes {
				k.write(op)
			}
			for _, want := range [][]string{c.beforePage, c.fromPage} {
				k.run(50 * time.Millisecond)
				if got := told(w); !slices.Equal(got, want) {
					t.Errorf("at %v it is told %q, want %q", k.now, got, want)
				}
			}
		})
	}
}

// heard is what a subscriber has been told.
func heard(w *Watcher) (updates []string) {
	for u := w.Next(); u != nil; u = w.Next() {
		updates = append(updates, map[Kind]string{Changed: fmt.Sprintf("%s %d", u.Key, u.Event), Stale: "stale", Fresh: "fresh"}[u.Kind])
	}
	return updates
}

// Each case makes three writes to a key, and hides the delete among them in another way.
func TestASubscriberThatMissesAnEventIsTold(t *testing.T) {
	told := []string{"stale", "k 0", "fresh"}
	for name, c := range map[string]struct {
		deliver func(k *keeper, source *store.Store, batches []record.Batch)
		want    []string
	}{
		"in order": {func(k *keeper, _ *store.Store, batches []record.Batch) {
			for _, b := range batches {
				k.store.Apply(b)
			}
		}, []string{"k 0", "k 1", "k 0"}},
		"another keeper": {func(k *keeper, source *store.Store, _ []record.Batch) { k.store = source }, told},
		"a parcel":       {func(k *keeper, source *store.Store, _ []record.Batch) { _ = source.Export(nil, k.store.Import) }, told},
		"overtaken": {func(k *keeper, _ *store.Store, batches []record.Batch) {
			for _, i := range []int{0, 2, 1} {
				k.store.Apply(batches[i])
			}
		}, []string{"stale", "k 0", "k 0", "k 0", "fresh"}},
		"overtaken in a merge": {func(k *keeper, source *store.Store, batches []record.Batch) {
			k.store.Missing(frontier.Of(batches[0].Range).Add(batches[1].Range))
			k.store.Apply(batches[2])
			_ = source.Export(frontier.Of(batches[2].Range), k.store.Import)
		}, told},
		"lost in a merge": {func(k *keeper, source *store.Store, _ []record.Batch) {
			k.store.Apply(recordtest.Order(k.store.State, frontier.Dot{Origin: 2, Seq: 1}, 100, []record.Op{{Key: []byte("k")}}))
			k.run(100 * time.Millisecond)
			_ = source.Export(nil, k.store.Import)
		}, []string{"k 0", "stale", "fresh"}},
	} {
		t.Run(name, func(t *testing.T) {
			k, hub := newKeeper(1 << 20)
			w, values := hub.Notices(func() {}), hub.Values("k", nil, func() {})
			w.Want(glob.NewSet("k"))
			k.run(100 * time.Millisecond)
			source := store.New()
			var batches []record.Batch
			for i, kind := range []record.Kind{record.Set, record.Del, record.Set} {
				b := recordtest.Order(source.State, frontier.Dot{Origin: 1, Seq: uint64(i + 1)}, uint64(i), []record.Op{{Kind: kind, Key: []byte("k")}})
				source.Apply(b)
				batches, k.held = append(batches, b), k.held.Add(b.Range)
			}
			c.deliver(k, source, batches)
			k.run(time.Second)
			if got := heard(w); !slices.Equal(got, c.want) {
				t.Errorf("the subscriber hears %q, want %q", got, c.want)
			}
			if got := heard(values); slices.Contains(got, "stale") {
				t.Errorf("a watcher of values hears %q", got)
			}
		})
	}
}

func TestASlowWatcherIsGivenNoValueThatHasBeenReplaced(t *testing.T) {
	for _, room := range []int64{16 << 10, 8 << 20} { // in the first it falls behind
		k, hub := newKeeper(room)
		w, latest, given := hub.Values("k", nil, func() {}), map[string]string{}, 0
		for i := range 3000 {
			key, value := fmt.Sprint("k", i*7%200), fmt.Sprint(i)
			k.write(record.Op{Key: []byte(key), Value: []byte(value)})
			latest[key] = value
			if k.run(10 * time.Millisecond); i%10 != 0 {
				continue
			}
			if u := w.Next(); u != nil && u.Kind == Changed {
				if given++; string(u.Value) != latest[string(u.Key)] {
					t.Fatalf("it is given %s for %s, which has %s", u.Value, u.Key, latest[string(u.Key)])
				}
			}
		}
		if given < 250 {
			t.Errorf("it was given only %d values", given)
		}
		k.delay = time.Minute
		k.run(3 * lagLimit)
		if got := heard(w); !slices.Equal(got, []string{"stale"}) || hub.unread.Load() != 0 {
			t.Errorf("once its node has served no read for long, it hears %q", got)
		}
	}
}

func TestASlowSubscriberOfManyLongKeysIsToldAndCatchesUp(t *testing.T) {
	k, hub := newKeeper(64 << 10)
	keys := make([]string, 2000)
	for i := range keys {
		keys[i] = fmt.Sprintf("%05d:%0900d", i, 0)
	}
	w := hub.Notices(func() {})
	w.Want(glob.NewSet(keys...))
	k.run(20 * time.Millisecond)
	owed := map[string]bool{}
	for _, key := range keys[:200] {
		k.write(record.Op{Key: []byte(key)})
		k.write(record.Op{Key: []byte(key + "unwanted")})
		owed[key+" 0"] = true
	}
	var rest []string
	for range 20 {
		k.run(100 * time.Millisecond)
		for _, update := range heard(w) {
			if _, wanted := owed[update]; wanted {
				owed[update] = false
			} else {
				rest = append(rest, update)
			}
		}
	}
	if slices.Contains(slices.Collect(maps.Values(owed)), true) || !slices.Equal(rest, []string{"stale", "fresh"}) {
		t.Errorf("a change is missing, or these are not stale and fresh: %.20q", rest)
	}
	if k.mostAsked > pollPatternBytes {
		t.Errorf("a query had %d bytes of patterns, which a cache may refuse", k.mostAsked)
	}
}

func TestAWatcherOfAnIdleHubOwesNothingToTheLast(t *testing.T) {
	for idle := lagLimit - 100*time.Millisecond; idle < lagLimit+100*time.Millisecond; idle += 5 * time.Millisecond {
		k, hub := newKeeper(1 << 20)
		k.delay = 20 * time.Millisecond
		for _, pause := range []time.Duration{idle, idle} { // since the start, and since the last watcher
			k.run(pause)
			w := hub.Notices(func() {})
			w.Want(glob.NewSet("*"))
			k.run(time.Second)
			if u := w.Next(); u != nil {
				t.Fatalf("after %v with no watcher, a new one is told %+v", idle, *u)
			}
			w.Close()
		}
	}
}

func TestAWatcherHearsInTimeThatItLacksWhatItsNodeHasShown(t *testing.T) {
	k, hub := newKeeper(128 << 10)
	w := hub.Values("k", nil, func() {})
	k.run(time.Second)
	if u := w.Next(); u == nil || u.Kind != Synced {
		t.Fatalf("it began with %+v", u)
	}
	k.shown = frontier.Of(frontier.Range{Origin: 1, First: 1, Last: 1})
	k.run(lagLimit / 2)
	k.delay = time.Hour
	k.run(lagLimit/2 + backstop)
	if u := w.Next(); u == nil || u.Kind != Stale {
		t.Errorf("it has heard %+v", u)
	}
}
