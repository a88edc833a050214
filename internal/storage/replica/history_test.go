package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

const historyName = "history-0000000002"

func TestCheckpointsOnlyAddToTheHistoryFile(t *testing.T) {
	h := newHistory(3, 400)
	g := newRig(t, memfs.New(1), h, 0)
	var before []byte
	for part := range slices.Chunk(h, 100) {
		g.addAll(part)
		g.checkpointNow()
		after := g.fs.Bytes(historyName)
		if len(after) <= len(before) || !bytes.HasPrefix(after, before) || g.Store().Stats().Unsealed != 0 {
			t.Fatalf("the file went from %d to %d bytes, with %+v", len(before), len(after), g.Store().Stats())
		}
		before, g = after, newRig(t, g.fs.Crash(), h, 0)
		if g.wantHeld(g.Held()); g.Store().Stats().Unsealed != 0 {
			t.Fatal("a start loaded sealed history")
		}
	}
	g.checkBuild(150)
	g.wait(0)
}

// The workloads of the crash tests must reach the history file, or they say nothing about it.
func TestCrashWorkloadsSealHistory(t *testing.T) {
	for seed := range uint64(6) {
		g, _ := tryRig(t, memfs.New(seed), newHistory(seed, crashBatches), seed, smallLimit)
		if g.work(false); g.history.join(g.Held()).Stats().History < 5 || g.Replica.history.file.End() == 0 {
			t.Errorf("seed %d sealed too little", seed)
		}
	}
}

// rottenHistory has bad bytes where no start looks.
func rottenHistory(t *testing.T, h history) *rig {
	g := newRig(t, memfs.New(1), h, 0)
	g.addAll(h[:100])
	g.checkpointNow()
	old := g.Replica.history.file.End()
	g.Replica.history.marks = [2]int64{old, old} // as if much had been added since
	g.addAll(h[100:])
	g.checkpointNow()
	_ = g.fs.FlipBit(historyName, uint64(old-10)*8)
	return newRig(t, g.fs.Crash(), h, 0)
}

func TestRotInOldHistoryIsNeitherServedNorSent(t *testing.T) {
	h := newHistory(3, 200)
	g := rottenHistory(t, h)
	g.stuck[CheckpointLane] = true // so that it is not mended yet
	want, refused := h.join(h.records()), 0
	for k := range 20 {
		key := fmt.Append(nil, "key", k)
		if got := g.Store().Inspect(key); errors.Is(got.Err, store.ErrHistory) && got.Conflicts == nil {
			refused++
		} else if fmt.Sprint(got) != fmt.Sprint(want.Inspect(key)) {
			t.Fatalf("%s is %v", key, got)
		}
	}
	if p := g.build(nil); g.Damaged() || refused == 0 || len(p.Chunks) > 0 || p.Gives != nil {
		t.Fatalf("damaged at start %v, %d keys refused, a parcel gives %v", g.Damaged(), refused, p.Gives)
	}
	g.checkBuild(100) // needs none of the old blocks
	g.wait(0)
	g.stuck[CheckpointLane] = false
	g.wait(time.Minute)
	g.wantHealthy(true)
	g.wantHeld(h.records())
	newRig(t, g.fs.Crash(), h, 0).wantHeld(h.records())
	if p := g.build(nil); g.Err() != nil || !slices.Equal(p.Gives, h.records()) {
		t.Fatalf("Err is %v, and a parcel gives %v", g.Err(), p.Gives)
	}
}

func TestHistoryThatCannotBeMendedIsFetchedAfterARestart(t *testing.T) {
	h := newHistory(3, 200)
	g := rottenHistory(t, h)
	clear(g.Replica.history.file.Parity()) // as more faults in a longer file would
	g.build(nil)
	g.wait(mendTries * 2 * mendGap)
	if g.wantHealthy(false); !errors.Is(g.Err(), ErrRotten) {
		t.Fatalf("Err is %v", g.Err())
	}

	g = newRig(t, g.fs.Crash(), h, 0)
	if !g.Damaged() || g.Err() != nil {
		t.Fatalf("after a restart: damaged %v, Err %v", g.Damaged(), g.Err())
	}
	g.Mended()
	g.AddParcel(g.now, h.parcel(0, len(h)))
	g.wait(time.Second)
	g.wantHeld(h.records())
	newRig(t, g.fs.Crash(), h, 0).wantKept(g)
}

func TestMergesDoNotWaitForACheckpoint(t *testing.T) {
	g, h := start(t, 60)
	g.addAll(h[:40])
	g.stuck[CheckpointLane] = true
	g.checkpointNow()
	g.AddParcel(g.now, h.parcel(40, 60))
	g.wait(0)
	g.wantHeld(h.records())
	if p := g.build(nil); !slices.Equal(p.Gives, h.records()) {
		t.Fatalf("a parcel gives %v", p.Gives)
	}
	g.stuck[CheckpointLane] = false
	g.wait(0)
	newRig(t, g.fs.Crash(), h, 0).wantKept(g)
}

func TestAParcelOrCheckpointStallsOnlyIfItStandsStill(t *testing.T) {
	for _, on := range []Lane{FileLane, CheckpointLane} {
		g, h := start(t, 10)
		g.stuck[on] = true
		g.AddParcel(g.now, h.parcel(0, 10))
		g.checkpointNow()
		for range 3 { // slow, but moving
			g.wait(bulkSlack)
			g.wantStall(0)
			g.lanes[on].moved()
		}
		g.wait(bulkSlack + 2*time.Second)
		g.wantStall(2 * time.Second)
		g.stuck[on] = false
		g.wait(0)
		g.wantStall(0)
	}
}

func TestAnOldCopyOfTheNewestLogIsDamage(t *testing.T) {
	g, h := start(t, 30)
	g.addAll(h[:5])
	stale := g.fs.Bytes("log-0000000001")
	for _, b := range h[5:] {
		g.addAll(history{b})
		g.wait(markEvery)
	}
	file, _ := g.fs.Create("log-0000000001")
	_, _ = file.WriteAt(stale, 0)
	if !newRig(t, g.fs, h, 0).Damaged() {
		t.Fatal("the loss was not noticed")
	}
}
