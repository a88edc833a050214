package watch

import (
	"fmt"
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
