package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// write appends a batch of one origin to the history, on top of all that it has.
func (g *rig) write(origin frontier.Origin, ops ...record.Op) record.Batch {
	s, seq := g.history.join(g.history.records()), uint64(1)
	for _, b := range g.history {
		if b.Range.Origin == origin {
			seq = b.Range.Last + 1
		}
	}
	b := record.NewBuilder(frontier.Dot{Origin: origin, Seq: seq})
	for _, op := range ops {
		state, hidden, _ := s.State(op.Key).Apply(op, record.Write{Dot: b.Next(), Stamp: int64(len(g.history) + 1)})
		b.Add(op.Key, state, hidden)
	}
	g.history = append(g.history, b.Finish())
	return g.history[len(g.history)-1]
}

// writeNoise sets 100 keys to 20 kB each, which does not compress.
func (g *rig) writeNoise() {
	var ops []record.Op
	for k := range 100 {
		op := record.Op{Key: fmt.Append(nil, "key", k), Value: make([]byte, 20_000)}
		for i := range op.Value {
			op.Value[i] = byte(g.random.Uint32())
		}
		ops = append(ops, op)
	}
	g.addAll(history{g.write(1, ops...)})
}

func (g *rig) count(kind disk.Kind) int {
	files, _ := g.folder.Files()
	return len(files[kind])
}

func TestACheckpointInPartsNeedsNoSecondCopy(t *testing.T) {
	g, _ := start(t, 0)
	g.budget.Parts = 8
	g.writeNoise()
	g.checkpointNow()
	g.addAll(history{g.write(1, record.Op{Kind: record.Del, Key: []byte("key1")})})
	g.fs.SetCapacity(g.fs.Used() * 5 / 4)
	if g.checkpointNow(); g.checkpoint.retry.failing() || g.count(disk.Log) != 1 {
		t.Error("it did not fit")
	}
	newRig(t, g.fs.Synced(), g.history, 0).wantKept(g)

	g.fs.SetCapacity(0)
	g.budget.Parts = 0
	if g.checkpointNow(); g.count(disk.Part) > 0 {
		t.Error("the parts have outlived their checkpoint")
	}
	newRig(t, g.fs.Synced(), g.history, 0).wantKept(g)
}

func TestKeysThatCompressOnlySideBySideStayInOneFile(t *testing.T) {
	for _, c := range []struct {
		inParcel bool
		free     int64
	}{{false, 1 << 20}, {true, 1 << 20}, {true, 6 << 20}} { // the last has room for the swollen parts
		g, _ := start(t, 0)
		g.budget.Parts = 16
		if c.inParcel {
			g.addAll(history{g.write(1, record.Op{Key: []byte("first")})})
			g.checkpointNow()
		}
		var ops []record.Op
		for notice := range 200 {
			text := make([]byte, 1000)
			for i := range text {
				text[i] = byte(g.random.Uint32())
			}
			for crew := range 20 {
				ops = append(ops, record.Op{Key: fmt.Append(nil, "inbox:", crew, ":", notice), Value: text})
			}
		}
		if b := g.write(1, ops...); c.inParcel {
			g.AddParcel(g.now, g.history.parcel(1, 2))
			g.wait(0)
		} else {
			g.addAll(history{b})
		}
		g.budget.Free = c.free
		g.fs.SetCapacity(g.fs.Used() + g.budget.Free)
		if g.checkpointNow(); g.checkpoint.retry.failing() || g.count(disk.Checkpoint) != 1 || g.count(disk.Part) > 0 || !g.Files().PoorParts {
			t.Errorf("%+v: it has %+v", c, g.Files())
		}
		newRig(t, g.fs.Synced(), g.history, 0).wantKept(g)
	}
}

func TestAPartThatIsMissingOrOldIsDamage(t *testing.T) {
	g, h := start(t, 40)
	g.budget.Parts = 3
	g.addAll(h[:20])
	g.checkpointNow()
	name := partName(1).String()
	old := g.fs.Bytes(name)
	g.addAll(h[20:])
	g.checkpointNow()
	for _, content := range [][]byte{nil, old} {
		fs := g.fs.Synced()
		fs.Replace(name, content)
		if next := newRig(t, fs, h, 0); !next.Damaged() || next.Held().Covers(h.records()) {
			t.Errorf("with %d bytes in the part, it holds %v", len(content), next.Held())
		}
	}
}

// The old parts have the key's marker, and the log its earlier value, which came late. The new parts have neither.
func TestAFreedKeyStaysDeletedThroughACrashBetweenTwoParts(t *testing.T) {
	key := []byte("gone")
	for op, crashed := 1, true; crashed; op++ {
		g := newRig(t, memfs.New(uint64(op)), nil, 0)
		g.budget.Parts = 3
		set, del := g.write(1, record.Op{Key: key, Value: []byte("old")}), g.write(2, record.Op{Kind: record.Del, Key: key})
		g.addAll(history{del})
		b := record.NewBuilder(frontier.Dot{Origin: 2, Seq: 2})
		b.Add(key, g.Store().State(key).Freed(b.Next()), nil)
		floor := record.Floor{Records: g.history.records().Add(frontier.Range{Origin: 2, First: 2, Last: 2})}
		b.Add(record.OfFloor.Key(), record.State{}, []record.Sibling{record.Holding(record.Write{Dot: b.Next()}, floor.Append(nil))})
		g.addAll(history{b.Finish()})
		g.checkpointNow()
		g.addAll(history{set})
		if g.wait(10 * time.Second); g.Store().Stats().Tombstones > 0 {
			t.Fatal("the key is not freed")
		}
		g.fs.CrashAt(op)
		g.checkpointNow()
		crashed = g.fs.Crashed()
		next := newRig(t, g.fs.Crash(), nil, 0)
		if got := next.Store().Inspect(key); next.Damaged() || got.Exists || len(got.Conflicts) > 0 || next.Store().Stats().Fingerprint != g.Store().Stats().Fingerprint {
			t.Fatalf("after a crash at operation %d it is %+v", op, got)
		}
	}
}

// cramp leaves a checkpoint, a log of as much again, a batch in the tail, and so many free bytes.
func cramp(t *testing.T, seed uint64, free int64) *rig {
	g := newRig(t, memfs.New(seed), nil, 0)
	g.writeNoise()
	g.checkpointNow()
	g.writeNoise()
	g.hold(g.write(2, record.Op{Key: []byte("in the tail")}))
	g.wait(0)
	g.fs.SetCapacity(g.fs.Used() + free)
	b := Unlimited
	b.Cramped, b.MayRewrite, b.Parts, b.Soon, b.Free, b.Reserve = true, true, 4, 256<<10, free, 256<<10
	g.SetBudget(b)
	g.wait(time.Second)
	return g
}

func TestACrampedCheckpointIsWrittenIfItsMeasureFits(t *testing.T) {
	g := cramp(t, 0, 3<<20)
	if _, disks := g.NeedsCover(); disks > 0 || g.count(disk.Part) != 4 {
		t.Errorf("it has %d parts, and waits for %d disks", g.count(disk.Part), disks)
	}
}

func TestARewriteWaitsForTwoOtherDisks(t *testing.T) {
	for _, free := range []int64{0, 1 << 20} {
		g := cramp(t, 0, free)
		records, disks := g.NeedsCover()
		if disks != 2 || !slices.Equal(records, g.Held()) || g.Rewrite(g.history[:1].records()) {
			t.Fatalf("it waits for %v on %d disks", records, disks)
		}
		newRig(t, g.fs.Synced(), g.history, 0).wantKept(g)
		if !g.Rewrite(records) || g.Vouches() {
			t.Fatal("it has not begun")
		}
		g.wait(2 * time.Second)
		if g.wantHealthy(true); !g.Vouches() || g.fs.Used() > 3<<20 {
			t.Errorf("the folder takes %d bytes", g.fs.Used())
		}
		newRig(t, g.fs.Synced(), g.history, 0).wantKept(g)
	}
}

func TestNoRewriteBeginsThatWouldNotFit(t *testing.T) {
	g := cramp(t, 0, 0)
	g.budget.Reserve = 2 << 20
	if g.Rewrite(g.Held()) {
		t.Error("it has begun")
	}
}

func TestACrashInARewriteKeepsTheTailAndClaimsOnlyWhatItHas(t *testing.T) {
	exhaustive(t)
	for op, crashed := 1, true; crashed; op += 3 {
		g := cramp(t, uint64(op), 0)
		g.fs.CrashAt(op)
		g.Rewrite(g.Held())
		g.wait(2 * time.Second)
		crashed = g.fs.Crashed()
		next := newRig(t, g.fs.Crash(), g.history, 0)
		if !next.Damaged() {
			next.wantKept(g)
		} else if lacked, _ := next.Lacked(); !next.Held().Union(lacked).Covers(g.Held()) || len(next.Tail()) != 1 {
			t.Fatalf("after operation %d it holds %v, knows that it lacks %v, and has %d in its tail", op, next.Held(), lacked, len(next.Tail()))
		}
	}
}

func TestAParcelIsTakenOnlyIfItsCheckpointWillFit(t *testing.T) {
	g, h := start(t, 20)
	p := h.parcel(0, 20)
	for _, room := range []ParcelRoom{{Now: p.Bytes() - 1}, {AfterCheckpoint: p.Bytes(), ByRewrite: p.Bytes()}} {
		if g.budget.Parcel = room; g.AddParcel(g.now, p) || g.Files().Unfit != p.Bytes() {
			t.Errorf("with %+v, %d bytes are unfit", room, g.Files().Unfit)
		}
	}
	g.budget.Parcel = ParcelRoom{Now: p.Bytes()}
	if !g.AddParcel(g.now, p) || g.Files().Unfit != 0 || g.Files().Unjoined != p.Bytes() {
		t.Errorf("it has %+v", g.Files())
	}
}
