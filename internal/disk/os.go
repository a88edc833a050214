package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrLocked is returned by OS for a folder that another process has open.
var ErrLocked = errors.New("in use by another process")

// OS opens the real folder dir, making it if need be, and locks it against a
// second process until Close or exit.
func OS(dir string) (FS, error) {
	if err := makeDir(filepath.Clean(dir)); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	handle, err := os.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("open the data folder: %w", err)
	}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		handle.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("data folder %s is %w", dir, ErrLocked)
		}
		return nil, fmt.Errorf("lock data folder %s: %w", dir, err)
	}
	return osFS{dir, handle}, nil
}

// makeDir makes dir and its parents so that a power cut cannot undo it.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(dir))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

type osFS struct {
	dir    string
	handle *os.File // holds the lock
}

func (o osFS) path(name string) string { return filepath.Join(o.dir, name) }

func (o osFS) Create(name string) (File, error) {
	return o.openFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
}

func (o osFS) Reopen(name string) (File, error) { return o.openFile(name, os.O_RDWR) }

func (o osFS) openFile(name string, flags int) (File, error) {
	f, err := os.OpenFile(o.path(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (o osFS) Open(name string) (File, error) {
	f, err := os.Open(o.path(name))
	if err != nil {
		return nil, err
	}
	if err := (osFile{f}).Sync(); err != nil {
		f.Close()
		return nil, err
	}
	// After a failed sync Linux marks the unwritten pages clean and goes on
	// serving them. A file system with no cache to drop may refuse the advice.
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	return osFile{f}, nil
}

func (o osFS) List() ([]string, error) {
	entries, err := os.ReadDir(o.dir)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (o osFS) Rename(from, to string) error { return os.Rename(o.path(from), o.path(to)) }
func (o osFS) Remove(name string) error     { return os.Remove(o.path(name)) }
func (o osFS) SyncDir() error               { return o.handle.Sync() }

// Close unlocks first: a child that is between fork and exec shares the handle, and so the lock.
func (o osFS) Close() error {
	_ = unix.Flock(int(o.handle.Fd()), unix.LOCK_UN) // closing is the other way to let go
	return o.handle.Close()
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Sync is fdatasync, which skips the journal when only a timestamp changed.
func (f osFile) Sync() error {
	for {
		switch err := unix.Fdatasync(int(f.Fd())); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}
