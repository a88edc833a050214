package memfs

import (
	"bytes"
	"maps"
	"slices"
)

// Crash cuts the power, if CrashAt has not, and returns the disk as the next
// boot finds it: all that was synced, and a seeded share of the other writes,
// creates, renames and removes. The new disk has no faults set. The old one
// stays dead; calling Crash on it again draws another outcome.
func (f *FS) Crash() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.crashed = true
	names := maps.Clone(f.durable)
	share := float64(f.rand.IntN(3)) / 2
	for _, c := range f.changes {
		if f.rand.Float64() < share {
			c.apply(names)
		}
	}
	return f.copyOf(f.rand.Uint64(), names, func(n *inode) []byte { return n.torn(bytes.Clone(n.durable), f.rand) })
}

// Kill is Crash for a process that dies, here or where CrashAt struck, while
// the machine stays up: all is still there, and what was unsynced still is.
// The files move to the new disk, so the old one has no further use.
func (f *FS) Kill() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := New(f.rand.Uint64())
	next.names, next.durable, next.changes, next.Birth = f.names, f.durable, f.changes, f.Birth
	f.crashed, f.names, f.durable, f.changes = true, nil, nil, nil
	return next
}

// Clone returns a synced copy of all that programs can see now, with no faults
// set, as a backup would be.
func (f *FS) Clone() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.copyOf(f.rand.Uint64(), f.names, func(n *inode) []byte { return bytes.Clone(n.data) })
}

// Synced returns a copy of what any crash would keep. It draws nothing, so it does not change a run.
func (f *FS) Synced() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.copyOf(0, f.durable, func(n *inode) []byte { return bytes.Clone(n.durable) })
}

func (f *FS) copyOf(seed uint64, names map[string]*inode, content func(*inode) []byte) *FS {
	out := New(seed)
	out.Birth = f.Birth
	for _, name := range slices.Sorted(maps.Keys(names)) {
		out.names[name] = newInode(content(names[name]))
	}
	out.durable = maps.Clone(out.names)
	return out
}

func locked[T any](f *FS, field *T) T {
	f.mu.Lock()
	defer f.mu.Unlock()
	return *field
}

func set[T any](f *FS, field *T, value T) {
	f.mu.Lock()
	defer f.mu.Unlock()
	*field = value
}

// Ops is the number of creates, opens, writes, syncs, renames and removes so far.
func (f *FS) Ops() int { return locked(f, &f.ops) }

// CrashAt cuts the power just before the nth operation from now; 1 is the
// next, and 0 disarms. That operation and all later ones return ErrCrashed.
func (f *FS) CrashAt(n int) { set(f, &f.crashAt, f.Ops()+n) }

// Crashed reports whether the power is off.
func (f *FS) Crashed() bool { return locked(f, &f.crashed) }

// FailWrites makes writes, creates, renames and removes fail, or work again.
func (f *FS) FailWrites(fail bool) { set(f, &f.failWrites, fail) }

// FailSyncs makes syncs fail, or work again.
func (f *FS) FailSyncs(fail bool) { set(f, &f.failSyncs, fail) }

// SetCapacity makes the disk full once its files hold that many bytes.
// 0 removes the limit.
func (f *FS) SetCapacity(bytes int64) { set(f, &f.capacity, bytes) }

// Used is the size of all files together.
func (f *FS) Used() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.usedLocked()
}

// Bytes returns a copy of a file's content, or nil if there is no such file.
func (f *FS) Bytes(name string) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.names[name]; n != nil {
		return bytes.Clone(n.data)
	}
	return nil
}

// Truncate cuts a file down to at most size bytes, for good.
func (f *FS) Truncate(name string, size int64) error {
	return f.rot(name, func(b []byte) []byte { return b[:min(size, int64(len(b)))] })
}

// Unlink takes a name away for good, as another program would. Whoever has the file open can go on using it.
func (f *FS) Unlink(name string) { f.Replace(name, nil) }

// Replace is Unlink, and then gives the name to a new file unless data is nil.
func (f *FS) Replace(name string, data []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.names, name)
	delete(f.durable, name)
	f.changes = slices.DeleteFunc(f.changes, func(c nameChange) bool { return c.to == name })
	if data != nil {
		n := newInode(bytes.Clone(data))
		f.names[name], f.durable[name] = n, n
	}
}

// FlipBit inverts one bit of a file for good. The bit's index wraps around the
// file's size, so any random number will do.
func (f *FS) FlipBit(name string, bit uint64) error {
	return f.rot(name, func(b []byte) []byte {
		if len(b) > 0 {
			b[bit/8%uint64(len(b))] ^= 1 << (bit % 8)
		}
		return b
	})
}

func (f *FS) rot(name string, change func([]byte) []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := f.findLocked(name)
	if err == nil {
		n.data = change(n.data)
		n.durable, n.unsynced = bytes.Clone(n.data), nil
	}
	return err
}

// Durable reports whether some file would hold data after any crash.
// Any one of several forms of it will do.
func (f *FS) Durable(forms ...[]byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.durable {
		// From the end, where a long log has what was just written.
		const window = 16 << 10
		for end := len(n.durable); end > 0; end -= window {
			for _, data := range forms {
				if bytes.Contains(n.durable[max(0, end-window-len(data)):end], data) {
					return true
				}
			}
		}
	}
	return false
}
