package watch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

// free has the keeper free a deleted key, and drop it.
func (k *keeper) free(key string) {
	b := record.NewBuilder(frontier.Dot{Origin: 1, Seq: k.held.Len() + 1})
	b.Add([]byte(key), k.store.State([]byte(key)).Freed(b.Next()), nil)
	floor := record.Floor{Records: frontier.Of(frontier.Range{Origin: 1, First: 1, Last: k.held.Len() + 1})}
	b.Add(record.OfFloor.Key(), record.State{}, []record.Sibling{record.Holding(record.Write{Dot: b.Next()}, floor.Append(nil))})
	batch := b.Finish()
	k.store.Apply(batch)
	k.held = k.held.Add(batch.Range)
	k.store.Holds(k.held)
	k.store.ReapNow()
}

func TestOnlyAWatcherThatHasMissedAFreedDeleteIsEnded(t *testing.T) {
	k, hub := newKeeper(128 << 10)
	slow, quick := hub.Values("k", nil, func() {}), hub.Notices(func() {})
	quick.Want(glob.NewSet("kept"))
	last := func(w *Watcher) (kind Kind) {
		for range 100 {
			for u := w.Next(); u != nil; u = w.Next() {
				kind = u.Kind
			}
			k.run(10 * time.Millisecond)
		}
		return kind
	}
	k.write(record.Op{Key: []byte("k")})
	if last(slow) != Synced {
		t.Fatal("the watch did not start")
	}
	for i := range 20 {
		k.write(record.Op{Key: fmt.Append(nil, "k", i), Value: make([]byte, 16<<10)})
		k.run(10 * time.Millisecond)
	}
	k.write(record.Op{Kind: record.Del, Key: []byte("k")})
	k.run(time.Second)
	k.free("k")
	if got := last(slow); got != Ended {
		t.Errorf("the slow watcher's last update is of kind %d", got)
	}
	if got := last(quick); got == Ended {
		t.Error("a watcher that had kept up was ended")
	}
}

// onAnOldDisk is a node that cannot read yet, and has seen nothing of a delete that its keeper has freed.
func onAnOldDisk() (*keeper, *Hub) {
	k, hub := newKeeper(128 << 10)
	k.write(record.Op{Key: []byte("k")})
	k.write(record.Op{Kind: record.Del, Key: []byte("k")})
	k.free("k")
	k.lacks, k.due, k.delay = frontier.Of(frontier.Range{Origin: 1, First: 2, Last: 1000}), k.held, time.Hour
	return k, hub
}

func subscribeToAll(hub *Hub) *Watcher {
	w := hub.Notices(func() {})
	w.Want(glob.NewSet("*"))
	return w
}

// heardBy gives the keys of a subscriber's notices, and the kind of its last update.
func heardBy(w *Watcher) (keys []string, last Kind) {
	for u := w.Next(); u != nil; u = w.Next() {
		if last = u.Kind; last == Changed {
			keys = append(keys, string(u.Key))
		}
	}
	return keys, last
}

func TestADeleteFromBeforeASubscriptionDoesNotEndIt(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(k *keeper)
		want      Kind
	}{
		"nothing else":        {func(*keeper) {}, Fresh},
		"reads could miss it": {func(k *keeper) { k.due = nil }, Ended},
		"a later one": {func(k *keeper) {
			k.write(record.Op{Kind: record.Del, Key: []byte("new")})
			k.free("new")
		}, Ended},
	} {
		k, hub := onAnOldDisk()
		w := subscribeToAll(hub)
		k.run(2 * time.Second)
		k.write(record.Op{Key: []byte("new")})
		c.meanwhile(k)
		k.run(2 * time.Second)
		k.due, k.delay = k.held, 0
		k.run(2 * time.Second)
		if keys, last := heardBy(w); last != c.want || last == Fresh && !slices.Equal(keys, []string{"new"}) {
			t.Errorf("%s: it heard of %q, and its last update is of kind %d", name, keys, last)
		}
	}
}

func TestASubscriberIsNotEndedForWhatAnEarlierOneMissed(t *testing.T) {
	k, hub := onAnOldDisk()
	k.due = nil
	first := subscribeToAll(hub)
	k.run(2 * time.Second)
	k.delay = 100 * time.Millisecond
	second := subscribeToAll(hub)
	k.run(2 * time.Second)
	k.write(record.Op{Key: []byte("new")})
	k.run(time.Second)
	if _, last := heardBy(first); last != Ended {
		t.Errorf("the first one's last update is of kind %d", last)
	}
	if keys, last := heardBy(second); last == Ended || !slices.Equal(keys, []string{"new"}) {
		t.Errorf("the second heard of %q, and its last update is of kind %d", keys, last)
	}
}
