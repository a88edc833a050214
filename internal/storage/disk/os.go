package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ErrLocked is returned by OS for a folder that another process has open.
var ErrLocked = errors.New("in use by another process")

// OS opens the real folder dir, making it if need be, and locks it against a
// second process until Close or exit.
func OS(dir string) (FS, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	o, err := openOS(dir)
	if err != nil {
		return nil, err
	}
	return o, nil
}

func openOS(dir string) (*osFS, error) {
	if err := makeDir(dir); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	handle, err := os.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("open the data folder: %w", err)
	}
	info, err := stat(int(handle.Fd()), ".")
	if err == nil {
		err = unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err != nil {
		handle.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("data folder %s is %w", dir, ErrLocked)
		}
		return nil, fmt.Errorf("lock data folder %s: %w", dir, err)
	}
	o := &osFS{dir: dir}
	o.locked.Store(&lockedDir{handle, info})
	return o, nil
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
	locked atomic.Pointer[lockedDir]
}

type lockedDir struct {
	handle *os.File // holds the lock
	info   Info
}

// stat asks for no times: once they are read, Linux updates the inode at the next write.
func stat(dirFD int, path string) (Info, error) {
	var x unix.Statx_t
	err := unix.Statx(dirFD, path, 0, unix.STATX_INO|unix.STATX_SIZE, &x)
	info := Info{unix.Mkdev(x.Dev_major, x.Dev_minor), x.Ino, int64(x.Size)}
	if err == unix.ENOSYS || err == unix.EPERM { // an old kernel or container
		var s unix.Stat_t
		err = unix.Fstatat(dirFD, path, &s, 0)
		info = Info{uint64(s.Dev), s.Ino, s.Size}
	}
	switch err {
	case nil:
		return info, nil
	case unix.EINTR:
		return stat(dirFD, path)
	}
	return Info{}, &os.PathError{Op: "stat", Path: path, Err: err}
}

// missing reports whether a path leads nowhere.
func missing(err error) bool { return errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

// broken reports whether an error is the fault of one file. Any other, such as a lack of permission or of descriptors, says nothing of the data.
func broken(err error) bool {
	return slices.ContainsFunc([]error{os.ErrNotExist, unix.EIO, unix.EUCLEAN, unix.EBADMSG, unix.ESTALE, unix.ELOOP}, func(kind error) bool { return errors.Is(err, kind) })
}

// attached keeps this process out of a folder that it has not locked.
func (o *osFS) attached() error {
	info, err := stat(unix.AT_FDCWD, o.dir)
	if missing(err) || err == nil && !info.sameFile(o.locked.Load().info) {
		return fmt.Errorf("folder %s %w", o.dir, ErrLost)
	}
	return err
}

func (o *osFS) Reattach(accept func(FS) error) error {
	if err := o.attached(); !errors.Is(err, ErrLost) {
		return cmp.Or(err, accept(o))
	}
	// Under a disk that was unmounted lies another, which nobody chose for this data.
	path := o.dir
	info, err := stat(unix.AT_FDCWD, path)
	for errors.Is(err, os.ErrNotExist) && path != "/" {
		path = filepath.Dir(path)
		info, err = stat(unix.AT_FDCWD, path)
	}
	if err != nil {
		return err
	} else if info.Device != o.locked.Load().info.Device {
		return fmt.Errorf("%s is now on another file system; restart the node to use that one", o.dir)
	}
	next, err := openOS(o.dir)
	if err != nil {
		return err
	}
	if err = accept(next); err == nil {
		next.locked.Store(o.locked.Swap(next.locked.Load()))
	}
	_ = next.Close() // whichever folder is not wanted
	return err
}

func (o *osFS) path(name string) string { return o.dir + "/" + name }

func (o *osFS) Stat(name string) (Info, error) { return stat(unix.AT_FDCWD, o.path(name)) }

func (o *osFS) Born(name string) uint64 {
	var x unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, o.path(name), 0, unix.STATX_BTIME, &x); err != nil || x.Mask&unix.STATX_BTIME == 0 {
		return 0 // a fault of the file shows when it is read or written
	}
	return uint64(x.Btime.Sec)*100 + uint64(x.Btime.Nsec)/1e7
}

func (o *osFS) Create(name string) (File, error) {
	// A log is read back after each sync, which should not update its inode.
	const flags = os.O_RDWR | os.O_CREATE | os.O_TRUNC
	file, err := o.openFile(name, flags|unix.O_NOATIME)
	if errors.Is(err, unix.EPERM) { // the file system gives files another owner
		return o.openFile(name, flags)
	}
	return file, err
}

// Reopen is how a cache gets at the files that it syncs again and again.
func (o *osFS) Reopen(name string) (File, error) {
	f, err := o.openFile(name, os.O_RDWR)
	if err != nil {
		return nil, err
	}
	return aioFile{f.(osFile)}, nil
}

func (o *osFS) openFile(name string, flags int) (File, error) {
	if err := o.attached(); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(o.path(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (o *osFS) Open(name string) (File, error) {
	f, err := o.openFile(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	if err := f.Sync(); err != nil {
		f.Close()
		return nil, err
	}
	// After a failed sync Linux marks the unwritten pages clean and goes on
	// serving them. A file system with no cache to drop may refuse the advice.
	_ = unix.Fadvise(int(f.(osFile).Fd()), 0, 0, unix.FADV_DONTNEED)
	return f, nil
}

func (o *osFS) List() ([]string, error) {
	if err := o.attached(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(o.dir)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (o *osFS) Rename(from, to string) error {
	if err := o.attached(); err != nil {
		return err
	}
	return os.Rename(o.path(from), o.path(to))
}

func (o *osFS) Remove(name string) error {
	if err := o.attached(); err != nil {
		return err
	}
	return os.Remove(o.path(name))
}

func (o *osFS) SyncDir() error { return cmp.Or(o.locked.Load().handle.Sync(), o.attached()) }

// Close unlocks first: a child that is between fork and exec shares the handle, and so the lock.
func (o *osFS) Close() error {
	handle := o.locked.Load().handle
	_ = unix.Flock(int(handle.Fd()), unix.LOCK_UN) // closing is the other way to let go
	return handle.Close()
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

// CheckOwner gives ErrOtherMesh, ErrOtherNode or ErrVersion if a start would. It takes
// no lock and changes nothing, so the folder's node may be running.
func CheckOwner(dir, mesh, node string) error {
	_, err := Folder{FS: peekFS{dir: dir}, Mesh: mesh, Node: node}.ReadMeta()
	if errors.Is(err, ErrDamaged) { // or missing: neither stops a start
		return nil
	}
	return err
}

// A peekFS can only open files.
type peekFS struct {
	FS
	dir string
}

func (p peekFS) Open(name string) (File, error) {
	f, err := os.Open(filepath.Join(p.dir, name))
	return osFile{File: f}, err
}

func (peekFS) Born(string) uint64 { return 0 }

// SpaceOf measures a real folder.
func SpaceOf(dir string) (s Space, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return s, err
	}
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return s, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	s.Total, s.Free = int64(fs.Blocks)*int64(fs.Frsize), int64(fs.Bavail)*int64(fs.Frsize)
	for _, entry := range entries {
		count := s.Part(entry.Name())
		if count == nil {
			continue
		}
		info, err := stat(unix.AT_FDCWD, filepath.Join(dir, entry.Name()))
		if err != nil { // a file that has just gone has made room that Free lacks
			return s, err
		}
		*count += info.Size
	}
	return s, nil
}
