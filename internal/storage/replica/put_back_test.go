package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

func TestAHoleDoesNotExcuseALogThatWasPutBack(t *testing.T) {
	const log = "log-0000000001"
	h := newHistory(3, 20)
	g := newRig(t, memfs.New(1), h, 0)
	g.addAll(h[:10])
	earlier := g.fs.Bytes(log)
	g.addAll(h[10:15])
	g.SaveMeta([]byte("meta"))
	g.wait(0)
	g.addAll(h[15:]) // no ledger names these
	fs := g.fs.Kill()
	copy(earlier[bytes.LastIndex(earlier, h[3].Data):], "!!")
	clear(earlier[disk.GuardsStart:disk.GuardsEnd]) // or the guards would mend that
	fs.Replace(log, earlier)
	next := newRig(t, fs, h, 0)
	next.AddParcel(next.now, h.parcel(0, 15))
	if next.wait(0); !next.Damaged() || next.Regained(false) {
		t.Errorf("it counts as whole without %v", h.records().Minus(next.Held()))
	}
}

func TestAnEarlierCopyOfTheNewestLogIsDoubted(t *testing.T) {
	dir, h := t.TempDir(), newHistory(3, 20)
	open := func() *rig {
		fs, err := disk.OS(dir)
		g := &rig{t: t}
		if err == nil {
			t.Cleanup(func() { fs.Close() })
			g.Replica, err = Open(Config{FS: fs, Mesh: "mesh", Node: "node", Runner: g})
		}
		if err != nil {
			t.Fatal(err)
		} else if fs.Born("meta") == 0 {
			t.Skip("this file system has no birth times")
		}
		return g
	}
	g, log := open(), filepath.Join(dir, "log-0000000001")
	g.addAll(h[:10])
	earlier, err := os.ReadFile(log)
	g.addAll(h[10:])
	g.cfg.FS.Close() // a kill, so no ledger names those
	if g = open(); g.Damaged() {
		t.Error("the node's own log is doubted")
	}
	time.Sleep(30 * time.Millisecond)
	if err := errors.Join(err, g.cfg.FS.Close(), os.Remove(log), os.WriteFile(log, earlier, 0o600)); err != nil {
		t.Fatal(err)
	}
	if g = open(); !g.Damaged() || g.Regained(false) || !g.Regained(true) {
		t.Errorf("doubted %v; whole while a node is absent %v, and with none absent %v", g.Damaged(), g.Regained(false), g.Regained(true))
	}
}
