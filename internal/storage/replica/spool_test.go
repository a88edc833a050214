package replica

import (
	"io"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

// A brittleFS has files that can be read only so many times.
type brittleFS struct {
	disk.FS
	reads int
}

type brittleFile struct {
	disk.File
	fs *brittleFS
}

func (fs *brittleFS) Create(name string) (disk.File, error) {
	file, err := fs.FS.Create(name)
	return brittleFile{file, fs}, err
}

func (f brittleFile) ReadAt(b []byte, at int64) (int, error) {
	if f.fs.reads--; f.fs.reads < 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return f.File.ReadAt(b, at)
}

func TestAParcelWhoseTemporaryFileFailsIsTakenAgain(t *testing.T) {
	h := newHistory(1, 20)
	for reads := range 6 { // two each for the check, the parcel's own file and the join
		g := newRig(t, memfs.New(1), h, 0)
		p := Parcel{Gives: h.records(), Chunks: make([][]byte, 2), Spool: disk.Folder{FS: &brittleFS{memfs.New(2), reads}}.NewSpool()}
		if err := p.Spool.Add(store.Pack(h[:10])[0], store.Pack(h[10:])[0]); err != nil {
			t.Fatal(err)
		}
		g.AddParcel(g.now, p)
		if g.wait(0); len(g.Accepted()) > 0 {
			t.Fatalf("after %d reads, it still counts on %v", reads, g.Accepted())
		}
		g.wantHealthy(true)
		if restarted := newRig(t, g.fs.Synced(), h, 0); len(restarted.Seen()) > 0 {
			restarted.wantHeld(h.records())
		}
		g.AddParcel(g.now, h.parcel(0, 20))
		g.wait(0)
		g.wantHeld(h.records())
		newRig(t, g.fs.Crash(), h, 0).wantHeld(h.records())
	}
}
