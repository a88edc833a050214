// Package memfs is a seeded disk.FS in memory that crashes, fails and rots on
// request. It keeps only the promises that disk.FS makes, so it is harsher
// than most real file systems.
package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"atoll/internal/storage/disk"
)

// ErrCrashed is what every operation returns once the disk has lost power.
var ErrCrashed = errors.New("the machine has crashed")

// An FS is one folder. It is safe for concurrent use.
type FS struct {
	// Birth is that of all its files. A Clone keeps it, as a snapshot does.
	Birth uint64

	mu      sync.Mutex
	rand    *rand.Rand
	names   map[string]*inode // as programs see them
	durable map[string]*inode // as of the last SyncDir
	changes []nameChange      // since then

	ops, crashAt          int
	crashed               bool
	failWrites, failSyncs bool
	capacity              int64
}

// A nameChange is a create (no from), a remove (no to) or a rename.
type nameChange struct {
	from, to string
	inode    *inode
}

func (c nameChange) apply(names map[string]*inode) {
	if names[c.from] == c.inode {
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.inode
	}
}

// New returns an empty folder. The seed decides what crashes and failures keep.
func New(seed uint64) *FS {
	return &FS{rand: rand.New(rand.NewPCG(seed, 0)), names: map[string]*inode{}, durable: map[string]*inode{}}
}

// beginLocked counts one operation that changes the disk, and fails it if the
// power is off or broken is set.
func (f *FS) beginLocked(broken bool) error {
	f.ops++
	f.crashed = f.crashed || f.ops == f.crashAt
	switch {
	case f.crashed:
		return ErrCrashed
	case broken:
		return syscall.EIO
	}
	return nil
}

func (f *FS) changeLocked(c nameChange) {
	c.apply(f.names)
	f.changes = append(f.changes, c)
}

func (f *FS) findLocked(name string) (*inode, error) {
	if n := f.names[name]; n != nil {
		return n, nil
	}
	return nil, &fs.PathError{Op: "find", Path: name, Err: fs.ErrNotExist}
}

func (f *FS) usedLocked() (bytes int64) {
	for _, n := range f.names {
		bytes += int64(len(n.data))
	}
	return bytes
}

// Create implements disk.FS.
func (f *FS) Create(name string) (disk.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.beginLocked(f.failWrites); err != nil {
		return nil, err
	}
	n := newInode(nil)
	f.changeLocked(nameChange{to: name, inode: n})
	return &file{f, n}, nil
}

// Open implements disk.FS.
func (f *FS) Open(name string) (disk.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := f.findLocked(name)
	if err != nil {
		return nil, err
	}
	if err := f.syncLocked(n, f.failSyncs && len(n.unsynced) > 0); err != nil {
		return nil, err
	}
	n.data = append(n.data[:0], n.durable...)
	return &file{f, n}, nil
}

// Reopen implements disk.FS.
func (f *FS) Reopen(name string) (disk.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := f.findLocked(name)
	if err != nil {
		return nil, err
	}
	return &file{f, n}, nil
}

// List implements disk.FS.
func (f *FS) List() ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.names)), nil
}

// Stat implements disk.FS. It changes nothing, so it does not count as an operation.
func (f *FS) Stat(name string) (disk.Info, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.crashed {
		return disk.Info{}, ErrCrashed
	}
	n, err := f.findLocked(name)
	if err != nil {
		return disk.Info{}, err
	}
	return disk.Info{Inode: n.number, Size: int64(len(n.data))}, nil
}

// Reattach implements disk.FS. The folder itself never goes, though its files may.
func (f *FS) Reattach(accept func(disk.FS) error) error { return accept(f) }

// Rename implements disk.FS.
func (f *FS) Rename(from, to string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.beginLocked(f.failWrites); err != nil {
		return err
	}
	n, err := f.findLocked(from)
	if err == nil {
		f.changeLocked(nameChange{from, to, n})
	}
	return err
}

// Remove implements disk.FS.
func (f *FS) Remove(name string) error { return f.Rename(name, "") }

// SyncDir implements disk.FS.
func (f *FS) SyncDir() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.beginLocked(f.failSyncs); err != nil {
		return err
	}
	f.durable, f.changes = maps.Clone(f.names), nil
	return nil
}

// Close implements disk.FS. There is no lock to release.
func (f *FS) Close() error { return nil }

// Born implements disk.FS.
func (f *FS) Born(string) uint64 { return f.Birth }
