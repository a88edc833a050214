package replica

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

func start(t *testing.T, batches int) (*rig, history) {
	h := newHistory(1, batches)
	g := newRig(t, memfs.New(1), h, 0)
	g.wait(0)
	return g, h
}

func TestFoundKeepsItsMeta(t *testing.T) {
	fs := memfs.New(1)
	if err := Found(fs, "mesh", "node", []byte("founder")); err != nil {
		t.Fatal(err)
	}
	g := newRig(t, fs.Crash(), nil, 0)
	if string(g.Meta()) != "founder" || g.Damaged() {
		t.Fatalf("meta %q, damaged %v", g.Meta(), g.Damaged())
	}
	g.SaveMeta([]byte("closing"))
	if err := g.Close(); err != nil {
		t.Fatal(err)
	}
	if meta := newRig(t, g.fs.Crash(), nil, 0).Meta(); string(meta) != "closing" {
		t.Fatalf("meta after Close is %q", meta)
	}
}

func TestBatchesShareASync(t *testing.T) {
	g, h := start(t, 20)
	before := g.fs.Ops()
	for _, b := range h[:10] {
		g.Add(g.now, b, false)
	}
	if g.wait(10 * time.Millisecond); g.Held() != nil || g.Add(g.now, h[0], false) {
		t.Fatal("a batch was synced early, or accepted twice")
	}
	g.wait(15 * time.Millisecond)
	g.wantHeld(h[:10].records())
	for _, b := range h[10:] { // the first goes alone, and the rest wait for it
		g.Add(g.now, b, true)
	}
	g.wait(0)
	g.wantHeld(h.records())
	if ops := g.fs.Ops() - before; ops > 3*5+5 { // each with two guards, a frame and a seal; and five pages of filler
		t.Errorf("%d operations for what should be three syncs", ops)
	}
}

func TestFailingDiskShowsAndConfirmsNothing(t *testing.T) {
	for how := range 3 {
		g, h := start(t, 200)
		g.breakDisk(how)
		if how == 2 {
			g.fs.SetCapacity(g.fs.Used())
		}
		g.stuck[LogLane] = true // so that one group outgrows the log's room
		g.checkpoint.phase = wanted
		for i, b := range h[:100] {
			g.Add(g.now, b, true)
			g.hold(h[100+i])
		}
		g.stuck[LogLane] = false
		g.wait(time.Minute)
		g.wantHealthy(false)
		if names, _ := g.fs.List(); g.Seen() != nil || g.confirmed != nil || len(names) > 3 {
			t.Fatalf("fault %d: seen %v, confirmed %d, files %v", how, g.Seen(), len(g.confirmed), names)
		}
		g.breakDisk(-1)
		g.wait(lastRetry)
		g.wantHealthy(true)
		wantBatches(t, "applied", g.applied, h[:100])
		wantBatches(t, "confirmed", g.confirmed, h[100:])
		wantBatches(t, "tail", newRig(t, g.fs.Crash(), h, 0).Tail(), h[100:])
	}
}

func TestOpenNeedsNoFreeSpace(t *testing.T) {
	g, h := start(t, 10)
	g.addAll(h)
	g.fs.SetCapacity(1)
	g = newRig(t, g.fs, h, 0)
	g.wait(time.Second)
	g.wantHeld(h.records())
	g.wantHealthy(false)
}

func (g *rig) wantStall(want time.Duration) {
	g.t.Helper()
	if got := g.Stall(); got != want {
		g.t.Fatalf("the stall is %v at %v, want %v", got, g.now, want)
	}
}

func TestAHungWriteButNotAFrozenProcessIsAStall(t *testing.T) {
	g, h := start(t, 2)
	g.Add(g.now, h[0], true)
	g.now += time.Minute
	g.Step(g.now)
	g.wantStall(watchEvery)
	g.wait(0)

	g.stuck[LogLane] = true
	g.Add(g.now, h[1], true)
	g.wait(time.Second)
	g.wantStall(time.Second)
	g.SetHung(true)
	g.wantHealthy(false)
	g.stuck[LogLane] = false
	g.wait(0)
	g.wantStall(0)
	g.SetHung(false)
	g.wantHealthy(true)
}

// bulky is a batch of one record that takes up about 64 KiB.
func bulky(seq uint64) record.Batch {
	builder := record.NewBuilder(frontier.Dot{Origin: 9, Seq: seq})
	op := record.Op{Kind: record.Set, Key: []byte("k"), Value: make([]byte, record.MaxValueBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(op.Value) // so that it does not compress
	state, _, _ := record.State{}.Apply(op, record.Write{Dot: builder.Next(), Stamp: 1})
	builder.Add(op.Key, state, nil)
	return builder.Finish()
}

func TestFullQueueRefusesBatchesButNotProposals(t *testing.T) {
	g, _ := start(t, 0)
	g.stuck[LogLane] = true
	seq := uint64(1)
	for ; g.Add(g.now, bulky(seq), true); seq++ {
		if seq > maxQueueBytes/record.MaxValueBytes {
			t.Fatal("the queue has no bound")
		}
	}
	first, second := bulky(seq), bulky(seq+1)
	g.hold(first)
	g.stuck[LogLane] = false
	g.wait(0)
	g.hold(second)
	g.wait(0)
	wantBatches(t, "confirmed", g.confirmed, history{first, second})
	wantBatches(t, "tail", newRig(t, g.fs.Crash(), nil, 0).Tail(), history{first, second})
}

func TestParcelWaitsForWhatItRequires(t *testing.T) {
	g, h := start(t, 10)
	if g.AddParcel(g.now, h.parcel(5, 10)) {
		t.Fatal("took a parcel whose needs are not accepted")
	}
	g.stuck[LogLane] = true
	for _, b := range h[:5] {
		g.Add(g.now, b, true)
	}
	g.AddParcel(g.now, h.parcel(5, 10))
	if g.wait(0); g.Seen() != nil || g.fs.Bytes("parcel-0000000001") == nil {
		t.Fatalf("the parcel should be on disk and not shown; seen %v", g.Seen())
	}
	newRig(t, g.fs.Clone(), h, 0).wantHeld(nil)
	g.stuck[LogLane] = false
	g.wait(0)
	g.wantHeld(h.records())
}

func TestMalformedParcelIsDroppedWithThoseThatNeedIt(t *testing.T) {
	g, h := start(t, 15)
	g.addAll(h[:5])
	bad := h.parcel(5, 10)
	bad.Chunks = append(bad.Chunks, []byte("not a chunk"))
	if !g.AddParcel(g.now, bad) || !g.AddParcel(g.now, h.parcel(10, 15)) {
		t.Fatal("a parcel was refused")
	}
	g.wait(time.Second)
	g.wantHeld(h[:5].records())
	g.wantHealthy(true)
	newRig(t, g.fs.Crash(), h, 0).wantHeld(h[:5].records())
}

// nearlyFull has room for its meta file and its log, but not for the parcel of h[5:] that it has taken.
func nearlyFull(t *testing.T) (*rig, history) {
	g, h := start(t, 400)
	g.addAll(h[:5])
	g.fs.SetCapacity(g.fs.Used() + 500)
	g.AddParcel(g.now, h.parcel(5, len(h)))
	g.wait(0)
	return g, h
}

func TestParcelThatDoesNotFitIsKeptAndTheDiskStaysUnhealthy(t *testing.T) {
	g, h := nearlyFull(t)
	for i := range 100 {
		g.SaveMeta([]byte{byte(i)})
		g.wait(50 * time.Millisecond)
		if g.wantHealthy(false); !g.MetaSaved() || !g.Accepted().Covers(h.records()) {
			t.Fatalf("the meta file is saved: %v; accepted: %v", g.MetaSaved(), g.Accepted())
		}
	}
	g.fs.SetCapacity(0)
	g.wait(lastRetry)
	g.wantHealthy(true)
	g.wantHeld(h.records())
	newRig(t, g.fs.Crash(), h, 0).wantHeld(h.records())
}

func TestParcelThatDoesNotFitGoesWithTheCopy(t *testing.T) {
	g, _ := nearlyFull(t)
	if !g.Drop(g.now, nil) {
		t.Fatal("not dropped")
	}
	g.wait(time.Second)
	g.wantHeld(nil)
	g.wantHealthy(true)
}

func TestCheckpointThatDoesNotFitLeavesTheDiskHealthy(t *testing.T) {
	g, _ := start(t, 0)
	g.addAll(history{bulky(1)})
	g.fs.SetCapacity(g.fs.Used() + 2*disk.GuardsEnd + record.MaxValueBytes/4)
	g.checkpoint.repair = true
	for range 1000 {
		g.wait(10 * time.Millisecond)
		g.wantHealthy(true)
	}
	if !g.checkpoint.retry.failing() {
		t.Fatal("the checkpoint had room")
	}
}

func TestWaitingParcelsAreBounded(t *testing.T) {
	g, h := start(t, maxParcels+1)
	for i := range h {
		if took := g.AddParcel(g.now, h.parcel(i, i+1)); took != (i < maxParcels) {
			t.Fatalf("parcel %d: taken is %v", i, took)
		}
	}
}

func TestCheckpointsBoundTheFolderAndKeepTheTail(t *testing.T) {
	h := newHistory(1, 600)
	g := newRig(t, memfs.New(1), h, 2000)
	g.hold(h[0])
	for i := 1; i < len(h); i++ {
		g.addAll(h[i : i+1])
		// The parity of a small file is a copy of it. The checkpoint has the history's, and its own.
		names, _ := g.fs.List()
		history := int64(2*len(g.fs.Bytes("history-0000000002")) + len(g.fs.Bytes(names[0]))/2)
		if strings.HasPrefix(names[0], "checkpoint") { // this disk counts the hole in it, and half is in that sum
			history += disk.GapBytes / 2
		}
		if len(names) > 5 || g.fs.Used()-history > 24<<10+2*disk.GuardsEnd {
			t.Fatalf("after %d batches: %d bytes in %v", i, g.fs.Used(), names)
		}
	}
	for range 2 * maxFiles { // each boot starts a log
		g = newRig(t, g.fs, h, 0)
		g.wait(0)
	}
	if names, _ := g.fs.List(); len(names) > maxFiles+4 {
		t.Fatalf("%d files after many boots", len(names))
	}
	g.wantHeld(h[1:].records())
	wantBatches(t, "tail", g.Tail(), h[:1])
}
