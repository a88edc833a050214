package replica

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/secret"
	"atoll/internal/storage/disk"
)

// describe lists all that a folder gave, in text that no later version may change.
func describe(r *Replica) string {
	var text strings.Builder
	stats := r.Store().Stats()
	fmt.Fprintf(&text, "meta %q\nheld %v\n%d keys, %d tombstones, %d losers, fingerprint %x\n",
		r.Meta(), r.Held(), stats.Keys, stats.Tombstones, stats.History, r.Store().WholeFingerprint())
	for _, b := range r.Tail() {
		fmt.Fprintln(&text, "tail", b.Range)
	}
	for k := range 20 {
		info := r.Store().Inspect(fmt.Append(nil, "key", k))
		fmt.Fprintf(&text, "key%d %q %v %s %v\n", k, info.Value, info.Exists, info.Version, info.Err)
		for _, c := range info.Conflicts {
			fmt.Fprintf(&text, "  %q %v %s %d\n", c.Value, c.Deleted, c.Version, c.Stamp)
		}
	}
	return text.String()
}

// The folder was written by the last program that wrote format 3. Never write it again.
func TestAFormat3FolderOpensWhole(t *testing.T) { openFixture(t, "testdata/format3", "mesh", "node") }

// A node of release 0.1.0 left this folder; testdata/README.md says what it holds. Never write it again.
func TestAFormat4FolderOpensWhole(t *testing.T) {
	openFixture(t, "testdata/format4", format4Mesh, "a")
}

var format4Mesh = secret.MeshOf([]byte("only-for-the-format-4-fixture")).ID()

func TestABadFrameInAnOldLogIsOfUnknownExtent(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/format4")); err != nil {
		t.Fatal(err)
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "log-*"))
	data, _ := os.ReadFile(slices.Max(logs))
	const headBytes = 20
	data[2*headBytes+binary.LittleEndian.Uint32(data)+2] ^= 0x5a // in the first frame after the header
	if err := os.WriteFile(slices.Max(logs), data, 0o600); err != nil {
		t.Fatal(err)
	}
	fs, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer fs.Close()
	r, err := Offline(Config{FS: fs, Mesh: format4Mesh, Node: "a"}, func(*Replica) error { return nil })
	if err != nil || r.files.ledger.damage != unbounded {
		t.Fatalf("%v, with the ledger %+v", err, r.files.ledger)
	}
}

func openFixture(t *testing.T, folder, mesh, node string) {
	want, err := os.ReadFile(folder + ".txt")
	dir := t.TempDir()
	if err == nil {
		err = os.CopyFS(dir, os.DirFS(folder))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, when := range []string{"as it was written", "with a new log", "with a new checkpoint"} {
		fs, err := disk.OS(dir)
		if err != nil {
			t.Fatal(err)
		}
		g := &rig{t: t}
		if g.Replica, err = Open(Config{FS: fs, Mesh: mesh, Node: node, Runner: g}); err != nil {
			t.Fatal(when, err)
		}
		if got := describe(g.Replica); g.Damaged() || got != string(want) {
			t.Fatalf("%s: damaged is %v, and the folder holds\n%s", when, g.Damaged(), got)
		}
		if g.wait(0); when == "with a new log" {
			g.checkpointNow()
		}
		g.wantHealthy(true)
		if err := g.Close(); err != nil {
			t.Fatal(err)
		}
		fs.Close()
	}
}
