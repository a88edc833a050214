package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

func TestEachSnapshotStaysAsItWas(t *testing.T) {
	if testing.Short() {
		t.Skip("slow, and runs in one goroutine")
	}
	const keys = 12
	key := func(k int) []byte { return fmt.Append(nil, "key", k) }
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, file, held, dropped := New(), new(recordtest.HistoryFile), frontier.Frontier{}, 0
		taken := map[uint64][]Info{}
		for seq := uint64(1); seq < 300; seq++ {
			k, b := key(random.IntN(min(keys, int(seq/10)+1))), record.NewBuilder(frontier.Dot{Origin: 1, Seq: seq})
			value := fmt.Appendf(nil, "%0*d", random.IntN(60), seq)
			state, hidden, _ := s.State(k).Resolve(record.ReplaceOp(k, value), nil, record.Write{Dot: b.Next(), Stamp: int64(seq)})
			b.Add(k, state, hidden)
			batch := b.Finish()
			s.Apply(batch)
			switch held = held.Add(batch.Range); random.IntN(12) {
			case 0, 1, 2:
				id := s.BeginInspection(nil, Part{Take: true, Now: time.Duration(seq) * snapshotInUse}).Snapshot
				for k := range keys {
					taken[id] = append(taken[id], s.Inspect(key(k)))
				}
			case 3:
				if _, err := s.Seal(held, file); err != nil {
					t.Fatal(err)
				}
			}
			for id, want := range taken { // in any order, so that any one may be the idlest
				k := random.IntN(keys)
				i := s.BeginInspection(key(k), Part{Snapshot: id})
				for !i.Turn() {
				}
				if i.Err == ErrNoSnapshot && len(taken) > maxSnapshots {
					delete(taken, id)
					dropped++
				} else if !reflect.DeepEqual(i.Info, want[k]) {
					t.Fatalf("seed %d: got %+v, want %+v", seed, i.Info, want[k])
				}
			}
		}
		for range snapshotMarks + 1 {
			s.Mark(held)
		}
		if left := len(s.states.snapshots.list); dropped == 0 || left > 0 {
			t.Errorf("%d were crowded out, and %d outlast their time", dropped, left)
		}
	}
}

func TestASnapshotPastTheLimitIsRefusedUntilOneIsIdle(t *testing.T) {
	s, now := New(), time.Hour
	inspect := func(part Part) Info {
		part.Now = now
		i := s.BeginInspection(nil, part)
		for !i.Turn() {
		}
		return i.Info
	}
	var taken []uint64
	for range maxSnapshots {
		taken = append(taken, inspect(Part{Take: true}).Snapshot)
	}
	read := func(ids []uint64) {
		for _, id := range ids {
			if err := inspect(Part{Snapshot: id}).Err; err != nil {
				t.Fatalf("one that is in use got %v", err)
			}
		}
	}
	for range 3 {
		now += snapshotInUse - 1
		if err := inspect(Part{Take: true}).Err; err != ErrTooManySnapshots {
			t.Fatalf("one too many got %v", err)
		}
		read(taken)
	}
	now += snapshotInUse
	read(taken[1:])
	taken[0] = inspect(Part{Take: true}).Snapshot
	read(taken)
}
