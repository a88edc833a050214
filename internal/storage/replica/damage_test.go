package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// fullFolder has a meta file, a checkpoint and history of h[:60], a log of h[60:70],
// a parcel of h[70:75] and another log of h[75:]. h has 80 batches.
func fullFolder(t *testing.T, h history) *memfs.FS {
	fs := memfs.New(1)
	g := newRig(t, fs, h, 0)
	g.SaveMeta([]byte("meta"))
	g.addAll(h[:60])
	g.checkpoint.phase = wanted
	g.wait(0)
	g.addAll(h[60:70])
	g.AddParcel(g.now, h.parcel(70, 75))
	g.wait(0)
	newRig(t, fs, h, 0).addAll(h[75:])
	want := []string{"checkpoint-0000000002", "history-0000000002", "log-0000000002", "log-0000000003", "meta", "meta.spare", "parcel-0000000001"}
	if names, _ := fs.List(); !slices.Equal(names, want) {
		t.Fatalf("files are %v", names)
	}
	return fs
}

func TestDamageIsNoticedAndRepaired(t *testing.T) {
	exhaustive(t)
	h := newHistory(1, 80)
	whole := fullFolder(t, h)
	names, _ := whole.List()
	random := rand.New(rand.NewPCG(1, 1))
	for _, name := range names {
		used := len(strings.TrimRight(string(whole.Bytes(name)), disk.Filler+"\x00"))
		gap, skip := int64(used), disk.GapBytes // most of a small file, if it has one
		if strings.HasPrefix(name, "checkpoint") || strings.HasPrefix(name, "parcel") {
			gap, used = disk.FramesEnd(int64(len(whole.Bytes(name)))), used-disk.GapBytes
		}
		if strings.HasPrefix(name, "log") {
			gap, used, skip = 64, used-disk.GuardsEnd+64, disk.GuardsEnd-64
		}
		for range 40 {
			fs, at := whole.Clone(), random.IntN(used)
			if int64(at) >= gap {
				at += skip
			}
			harm := "flip"
			if random.IntN(3) > 0 {
				_ = fs.FlipBit(name, uint64(at*8+random.IntN(8)))
			} else {
				harm, _ = "cut", fs.Truncate(name, int64(at))
			}
			t.Run(fmt.Sprint(name, " ", harm, " ", at), func(t *testing.T) { checkRepair(t, fs, h, name, whole.Bytes(name)) })
		}
	}
}

func checkRepair(t *testing.T, fs *memfs.FS, h history, name string, sound []byte) {
	g := newRig(t, fs, h, 0)
	standIn := g.wantExactOrStandIn()
	if strings.HasPrefix(name, "meta") {
		g.wantHeld(h.records())
		g.wait(time.Second)
		if mended, err := g.folder.ReadMeta(); g.Damaged() || string(g.Meta()) != "meta" || err != nil || mended.Alone {
			t.Fatalf("one bad meta file gave %q, damaged %v; then %+v, %v", g.Meta(), g.Damaged(), mended, err)
		}
		return
	}
	if !g.Damaged() { // it hit a log's seal or padding
		g.wantHeld(h.records())
		if string(g.Meta()) != "meta" || !strings.HasPrefix(name, "log") {
			t.Fatal("the damage was not noticed")
		}
		return
	}
	if name != "log-0000000003" && !g.Held().Covers(h[75:].records()) {
		t.Fatalf("a good log was not kept: %v", g.Held())
	}
	g.wait(time.Second)
	kind, _, _ := strings.Cut(name, "-")
	if fs.Bytes("damaged-"+kind) == nil && fs.Bytes(name) != nil && !bytes.HasPrefix(fs.Bytes(name), sound) {
		t.Fatal("the file was neither set aside nor mended")
	}
	if !newRig(t, fs.Clone(), h, 0).Damaged() {
		t.Fatal("a restart forgot the damage before the copy was mended")
	}
	g.Mended()
	g.AddParcel(g.now, h.parcel(0, len(h)))
	g.wait(time.Second)
	g.wantHeld(h.records().Union(standIn))
	newRig(t, fs.Crash(), h, 0).wantKept(g)
}

// wantExactOrStandIn requires the join of Held, and a stand-in only beside the parcel of fullFolder.
func (g *rig) wantExactOrStandIn() frontier.Frontier {
	g.t.Helper()
	standIn := g.Held().Minus(g.history.records())
	if len(standIn) > 1 || len(standIn) == 1 && !g.Held().Covers(g.history[70:75].records()) {
		g.t.Fatalf("it holds %v", g.Held())
	}
	g.wantHeld(g.Held())
	return standIn
}

func TestABadLogFrameCostsNoParcelThatRequiresIt(t *testing.T) {
	h := newHistory(1, 80)
	fs := fullFolder(t, h)
	const log = "log-0000000002"
	data := fs.Bytes(log)
	copy(data[bytes.Index(data, h[62].Data):], "!!")
	fs.Replace(log, data)
	for range 2 { // the first start sweeps the parcel's file away
		g := newRig(t, fs, h, 0)
		if g.wait(time.Second); !g.Held().Covers(h[63:].records()) {
			t.Fatalf("it has lost %v", h[63:].records().Minus(g.Held()))
		}
		fs = fs.Synced()
	}
	g := newRig(t, fs, h, 0)
	g.addAll(h[62:63])
	if g.wantStore(g.Store(), h.records()); !g.Regained(false) {
		t.Error("the copy is not regained")
	}
}

func TestMissingFileIsDamage(t *testing.T) {
	h := newHistory(1, 80)
	for _, name := range []string{"meta meta.spare", "checkpoint-0000000002", "history-0000000002", "log-0000000002", "log-0000000003", "parcel-0000000001"} {
		fs := fullFolder(t, h)
		for file := range strings.FieldsSeq(name) {
			_ = fs.Remove(file)
		}
		g := newRig(t, fs, h, 0)
		if g.wantHeld(g.Held()); !g.Damaged() {
			t.Errorf("%s was not missed", name)
		}
	}
}

// fuzzyFolder has a checkpoint that claims h[:10] and shows all of h, and has lost the log with the rest.
func fuzzyFolder(t *testing.T, h history) *memfs.FS {
	fs := memfs.New(1)
	g := newRig(t, fs, h, 0)
	g.addAll(h[:10])
	g.checkpoint.phase, g.stuck[CheckpointLane] = wanted, true
	g.wait(0)
	g.addAll(h[10:])
	g.stuck[CheckpointLane] = false
	g.wait(0)
	newRig(t, fs.Clone(), h, 0).wantHeld(h.records())
	_ = fs.Truncate("log-0000000002", 0)
	return fs
}

// Peers must get all that such a copy shows, under a name, or equal frontiers would have different values.
func TestAStandInNamesWhatACheckpointShowsOfALostLog(t *testing.T) {
	h := newHistory(2, 20)
	g := newRig(t, fuzzyFolder(t, h), h, 0)
	standIn := g.Held().Minus(h[:10].records())
	if !g.Damaged() || standIn.Len() != 1 || h.records().Covers(standIn) || !g.Held().Covers(h[:10].records()) || !slices.Equal(g.Seen(), g.Held()) {
		t.Fatalf("damaged %v, held %v, seen %v", g.Damaged(), g.Held(), g.Seen())
	}
	for _, has := range []int{0, 10, 15} {
		from := g
		for range 2 { // from the damaged node, and then from a peer of it
			peer := newRig(t, memfs.New(1), h, 0)
			peer.addAll(h[:has])
			peer.AddParcel(peer.now, from.build(peer.Held()))
			if peer.wait(2 * markEvery); !slices.Equal(peer.Held(), g.Held().Union(h[:has].records())) {
				t.Fatalf("a holder of %d batches came to hold %v", has, peer.Held())
			}
			peer.wantStore(peer.Store(), h.records())
			from = peer
		}
	}
}

func TestAStandInOutlastsTheLossThatItNames(t *testing.T) {
	h := newHistory(2, 25)
	g := newRig(t, fuzzyFolder(t, h[:20]), h, 0)
	g.stuck[CheckpointLane] = true
	needsIt := h.parcel(20, 25)
	needsIt.Requires = g.Held()
	g.AddParcel(g.now, h.parcel(10, 20))
	g.AddParcel(g.now, needsIt)
	g.wait(time.Second)
	if next := newRig(t, g.fs.Crash(), h, 0); !g.Held().Covers(h.records()) || !slices.Equal(next.Held(), g.Held()) {
		t.Fatalf("held %v, and after a restart %v", g.Held(), next.Held())
	}
}

// spoilGuards keeps a log from mending its own last frames.
func spoilGuards(fs *memfs.FS, log string) {
	data := fs.Bytes(log)
	clear(data[disk.GuardsStart:disk.GuardsEnd])
	fs.Replace(log, data)
}

func TestACopyIsRegainedOnlyIfItKnowsWhatItLost(t *testing.T) {
	h := newHistory(3, 40)
	const log = "log-0000000001"
	overwrite := func(fs *memfs.FS, at, size int) {
		data := fs.Bytes(log)
		copy(data[at:], bytes.Repeat([]byte("!"), size))
		fs.Replace(log, data)
	}
	find := func(fs *memfs.FS, i int) int { return bytes.Index(fs.Bytes(log), h[i].Data) }
	for name, c := range map[string]struct {
		harm     func(*memfs.FS)
		regained bool
	}{
		"a frame in the middle":          {func(fs *memfs.FS) { overwrite(fs, find(fs, 20), 2) }, true},
		"stray bytes in place of a seal": {func(fs *memfs.FS) { overwrite(fs, find(fs, 39)+len(h[39].Data), 200) }, true},
		"the last frame":                 {func(fs *memfs.FS) { overwrite(fs, find(fs, 39), 2) }, false},
		"a cut":                          {func(fs *memfs.FS) { _ = fs.Truncate(log, int64(find(fs, 20))) }, false},
		"a cut to nothing":               {func(fs *memfs.FS) { _ = fs.Truncate(log, 0) }, false},
		"the whole log":                  {func(fs *memfs.FS) { overwrite(fs, 0, len(fs.Bytes(log))) }, false},
		"no log":                         {func(fs *memfs.FS) { fs.Unlink(log) }, false},
		"no ledger":                      {func(fs *memfs.FS) { fs.Unlink("meta"); fs.Unlink("meta.spare") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, memfs.New(1), h, 0)
			g.addAll(h)
			fs := g.fs.Kill()
			spoilGuards(fs, log)
			c.harm(fs)
			for range 2 { // the first start clears the evidence away
				g = newRig(t, fs, h, 0)
				if g.wait(time.Second); !g.Damaged() || g.Regained(true) && !g.Held().Covers(h.records()) {
					t.Fatalf("damaged %v, regained %v with %v", g.Damaged(), g.Regained(true), g.Held())
				}
				fs = g.fs.Synced()
			}
			g.AddParcel(g.now, h.parcel(0, len(h)))
			if g.wait(0); g.Regained(true) != c.regained || !g.Held().Covers(h.records()) {
				t.Errorf("regained is %v, with %v and the ledger %+v", g.Regained(true), g.Held(), g.files.ledger)
			}
			if want := name == "a frame in the middle"; g.Regained(false) != want {
				t.Errorf("with nodes absent, regained is %v", !want)
			}
		})
	}
}

// A merge by batches brings the last records of an origin, so no later batch shows that they existed.
func TestACopyKnowsWhatAnyLostFramesHeld(t *testing.T) {
	h := newHistory(3, 20)
	const log = "log-0000000001"
	for _, asTail := range []bool{false, true} {
		g := newRig(t, memfs.New(1), h, 0)
		for _, b := range h {
			if asTail {
				g.hold(b)
			} else {
				g.Add(g.now, b, true)
			}
			g.wait(0)
		}
		for first := range len(h) - 1 { // all from there on are lost, but for the last
			fs := g.fs.Clone()
			data := fs.Bytes(log)
			for _, b := range h[first : len(h)-1] {
				copy(data[bytes.Index(data, b.Data):], "!!")
			}
			fs.Replace(log, data)
			next := newRig(t, fs, h, 0)
			if l := next.files.ledger; l.damage != bounded || !slices.Equal(l.held, h.records()) {
				t.Fatalf("from %d, as tail %v: the ledger is %+v, want %v", first, asTail, l, h.records())
			}
		}
	}
}

func TestALedgerBoundsTheLossOfAnOriginsLastRecords(t *testing.T) {
	h := newHistory(3, 20)
	g := newRig(t, memfs.New(1), h, 0)
	for i := range 19 {
		g.addAll(h[i : i+1])
		g.SaveMeta([]byte{byte(i)}) // the ledger names each, so no frame reminds of it
		g.wait(0)
	}
	g = newRig(t, g.fs.Synced(), h, 0)
	g.addAll(h[19:])
	const log = "log-0000000001"
	for i := range 18 {
		fs := g.fs.Clone()
		spoilGuards(fs, log)
		data := fs.Bytes(log)
		copy(data[bytes.Index(data, h[i].Data):], "!!")
		fs.Replace(log, data)
		next := newRig(t, fs, h, 0)
		before := next.Regained(true)
		if next.addAll(h[i : i+1]); before || !next.Regained(false) {
			t.Errorf("with batch %d lost, regained was %v, and the ledger is %+v", i, before, next.files.ledger)
		}
	}
}

func TestALostParcelThatNoLedgerNamesIsNotForgotten(t *testing.T) {
	h := newHistory(3, 20)
	const parcel = "parcel-0000000001"
	for _, noted := range []bool{false, true} {
		g := newRig(t, memfs.New(1), h, 0)
		g.addAll(h[:10])
		g.addUnjoined(h.parcel(10, 20))
		g.stuck = [Lanes]bool{FileLane: true, LogLane: !noted}
		g.wait(0)
		g.wantHeld(h.records())
		fs := g.fs.Crash()
		if noted {
			fs.Unlink(parcel)
		} else {
			_ = fs.Truncate(parcel, 10)
		}
		if next := newRig(t, fs, h, 0); !next.Damaged() || next.Regained(true) {
			t.Errorf("noted %v: it holds %v, and the ledger is %+v", noted, next.Held(), next.files.ledger)
		}
	}
}

func TestFolderOfAnotherIsRefused(t *testing.T) {
	fs := fullFolder(t, newHistory(1, 80))
	if err := Found(fs, "mesh", "node", nil); !errors.Is(err, ErrHoldsData) {
		t.Errorf("Found: %v", err)
	}
	for range 2 { // the second time, only the other files can tell
		before := fs.Used()
		if _, err := Open(Config{FS: fs, Mesh: "other", Node: "node"}); !errors.Is(err, disk.ErrOtherMesh) {
			t.Errorf("other mesh: %v", err)
		}
		if _, err := Open(Config{FS: fs, Mesh: "mesh", Node: "other"}); !errors.Is(err, disk.ErrOtherNode) {
			t.Errorf("other node: %v", err)
		}
		if fs.Used() != before {
			t.Error("the folder was changed")
		}
		_ = fs.FlipBit("meta", 200)
	}
}

func TestBadBytesInACheckpointParcelOrHistoryLoseNothing(t *testing.T) {
	h := newHistory(1, 80)
	for _, name := range []string{"checkpoint-0000000002", "history-0000000002", "parcel-0000000001"} {
		fs := fullFolder(t, h)
		data := fs.Bytes(name)
		copy(data[len(data)%disk.GapBytes/4:], "bad bytes") // among the frames
		fs.Replace(name, data)
		g := newRig(t, fs, h, 0)
		if g.wantHeld(h.records()); !g.Damaged() || !g.Regained(false) {
			t.Errorf("%s: damaged %v, regained %v", name, g.Damaged(), g.Regained(false))
		}
		g.Mended()
		g.wait(time.Second)
		newRig(t, fs.Crash(), h, 0).wantKept(g)
	}
}

// An unopenable disk has files that the file system refuses.
type unopenable struct {
	*memfs.FS
	names []string
	err   error
}

func (f unopenable) Open(name string) (disk.File, error) {
	if slices.Contains(f.names, name) {
		return nil, f.err
	}
	return f.FS.Open(name)
}

func TestFilesThatCannotBeOpenedAreDamageAndAreKept(t *testing.T) {
	h := newHistory(1, 80)
	for _, names := range [][]string{{"meta", "meta.spare"}, {"checkpoint-0000000002"}, {"history-0000000002"}, {"parcel-0000000001"}, {"log-0000000002", "log-0000000003"}} {
		fs := fullFolder(t, h)
		nothing := func(*Replica) error { return nil }
		if _, err := Offline(Config{FS: unopenable{fs, names, syscall.EACCES}, Mesh: "mesh", Node: "node"}, nothing); !errors.Is(err, syscall.EACCES) {
			t.Errorf("%v with no permission: %v", names, err)
		}
		before := fs.Clone()
		if r, err := Offline(Config{FS: unopenable{fs, names, syscall.EIO}, Mesh: "mesh", Node: "node"}, nothing); err != nil || !r.Damaged() {
			t.Fatalf("%v: %v", names, err)
		}
		for _, name := range names {
			if !bytes.Equal(fs.Bytes("damaged-"+name), before.Bytes(name)) {
				t.Errorf("%s was not kept", name)
			}
		}
	}
}
