package replica

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"atoll/internal/data/secret"
	"atoll/test/sim/memfs"
)

// unpackFolder loads one that release 0.6.0 could not serve from. See testdata/README.md.
func unpackFolder(t *testing.T, name string) *memfs.FS {
	packed, err := os.ReadFile("testdata/release-0.6.0-" + name + ".tar.zst")
	if err != nil {
		t.Fatal(err)
	}
	in, err := zstd.NewReader(bytes.NewReader(packed))
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	fs, files := memfs.New(0), tar.NewReader(in)
	for file, err := files.Next(); err != io.EOF; file, err = files.Next() {
		if err != nil {
			t.Fatal(err)
		}
		data := make([]byte, file.Size)
		if _, err := io.ReadFull(files, data); err != nil {
			t.Fatal(err)
		}
		fs.Replace(file.Name, data)
	}
	return fs
}

func openWhole(t *testing.T, fs *memfs.FS, node string) *rig {
	t.Helper()
	g, err := &rig{t: t, fs: fs}, error(nil)
	g.Replica, err = Open(Config{FS: fs, Mesh: secret.MeshOf(bytes.TrimSpace(fs.Bytes("secret"))).ID(), Node: node, Runner: g})
	if err != nil || g.Damaged() {
		t.Fatalf("the folder is not whole: %v", err)
	}
	return g
}

func TestWritesInALogThatAnEarlierReleaseSetAsideAreBack(t *testing.T) {
	exhaustive(t)
	wantNotes := func(g *rig) {
		for i := range 200 {
			if value, _ := g.Store().Get(nil, fmt.Append(nil, "note:a:", i)); string(value) != fmt.Sprint(i) {
				t.Fatalf("note %d is %q", i, value)
			}
		}
	}
	g := openWhole(t, unpackFolder(t, "log-set-aside"), "a")
	wantNotes(g)
	g.wait(time.Second)
	g.fs.Unlink("damaged-log")
	wantNotes(openWhole(t, g.fs.Synced(), "a"))
}

func TestAFolderThatAnEarlierReleaseFilledIsRescuedByOneOtherDisk(t *testing.T) {
	exhaustive(t)
	fs := unpackFolder(t, "filled")
	full := fs.Used()
	fs.SetCapacity(full)
	g := openWhole(t, fs, "b")
	before := g.Store().Stats()
	b := Unlimited
	b.Cramped, b.MayRewrite, b.Parts, b.Soon, b.Free, b.Reserve = true, true, 7, 256<<10, 0, 1<<20
	g.SetBudget(b)
	g.wait(2 * time.Second)
	g.wantHealthy(false)
	if records, disks := g.NeedsCover(); disks != 1 || !g.Rewrite(records) {
		t.Fatalf("it waits for %d disks", disks)
	}
	g.wait(2 * time.Second)
	g.wantHealthy(true)
	if after := openWhole(t, fs.Synced(), "b").Store().Stats(); after.Fingerprint != before.Fingerprint || before.Bytes < 53*60_000 || fs.Used() > full*3/4 {
		t.Errorf("it had %+v, and has %+v in %d bytes", before, after, fs.Used())
	}
}
