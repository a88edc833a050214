package memfs

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
)

// sectorBytes is the unit in which a write tears. It is far below a real
// sector, so that the small writes of a test tear too.
const sectorBytes = 64

type inode struct {
	number   uint64  // only ever compared, so no run depends on it
	data     []byte  // as programs see it
	durable  []byte  // as of the last sync
	unsynced []write // since then
}

var inodes atomic.Uint64

func newInode(durable []byte) *inode {
	return &inode{number: inodes.Add(1), data: durable, durable: bytes.Clone(durable)}
}

type write struct {
	at   int
	data []byte
}

func (w write) onto(b []byte) []byte {
	if short := w.at + len(w.data) - len(b); short > 0 {
		b = append(b, make([]byte, short)...)
	}
	copy(b[w.at:], w.data)
	return b
}

// torn adds to b, a copy of the durable bytes, a random share of the unsynced
// sectors: none, all, those up to some point, or any.
func (n *inode) torn(b []byte, r *rand.Rand) []byte {
	share := []float64{0, 1, 1, 0.5, 0.9}[r.IntN(5)]
	stops := r.IntN(2) == 0
	for _, w := range n.unsynced {
		if stops && r.IntN(2) == 0 {
			return w.scatter(b, r.IntN(len(w.data)+1), share, r)
		}
		b = w.scatter(b, len(w.data), share, r)
	}
	return b
}

// scatter puts a share of the sectors among the first limit bytes of w onto b.
func (w write) scatter(b []byte, limit int, share float64, r *rand.Rand) []byte {
	for from := 0; from < limit; {
		to := min(limit, from+sectorBytes-(w.at+from)%sectorBytes)
		if r.Float64() < share {
			b = write{w.at + from, w.data[from:to]}.onto(b)
		}
		from = to
	}
	return b
}

// syncLocked makes n durable. As on Linux, a failed sync forgets the writes
// that it missed: they stay readable, and no later sync saves them.
func (f *FS) syncLocked(n *inode, broken bool) error {
	err := f.beginLocked(broken)
	switch {
	case f.crashed:
		return err
	case err != nil:
		n.durable = n.torn(n.durable, f.rand)
	default:
		for _, w := range n.unsynced {
			n.durable = w.onto(n.durable)
		}
	}
	n.unsynced = nil
	return err
}

type file struct {
	fs    *FS
	inode *inode
}

func (h *file) ReadAt(p []byte, at int64) (int, error) {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	return bytes.NewReader(h.inode.data).ReadAt(p, at)
}

// WriteAt may write part of p before it fails, as a real disk does.
func (h *file) WriteAt(p []byte, at int64) (int, error) {
	f, n := h.fs, h.inode
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.beginLocked(f.failWrites)
	switch {
	case f.crashed:
		return 0, err
	case err != nil:
		p = p[:f.rand.IntN(len(p)+1)]
	case f.capacity > 0:
		free := max(0, f.capacity-f.usedLocked())
		if room := max(0, int64(len(n.data))+free-at); room < int64(len(p)) {
			p, err = p[:room], syscall.ENOSPC
		}
	}
	if len(p) > 0 {
		w := write{int(at), bytes.Clone(p)}
		n.data, n.unsynced = w.onto(n.data), append(n.unsynced, w)
	}
	return len(p), err
}

func (h *file) Size() (int64, error) {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	return int64(len(h.inode.data)), nil
}

func (h *file) Sync() error {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	return h.fs.syncLocked(h.inode, h.fs.failSyncs)
}

func (h *file) Close() error { return nil }
