package disk

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// ErrLost marks a file or folder that something else has taken from a running node.
// Writes and syncs go on succeeding on an open file, so only a look at its name shows that.
var ErrLost = errors.New("was removed, replaced or cut short")

// An Inventory is the files that a start would need, each with its least size.
// A Folder keeps it up to date. A nil one notes nothing.
type Inventory struct {
	mu    sync.Mutex
	files map[Name]*Info // a new pointer for each change
	bytes map[Kind]int64 // their sizes
	// unopened are files that the file system would not open. No start needs them, and they may yet hold data.
	unopened []string
	// spareWhole is set while the last write of the spare is known to have ended well.
	spareWhole bool
}

// setSpareWhole returns the earlier setting.
func (v *Inventory) setSpareWhole(whole bool) (was bool) {
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	was, v.spareWhole = v.spareWhole, whole
	return was
}

func (v *Inventory) noteUnopened(name string) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.unopened = append(v.unopened, name)
}

// takeUnopened reports whether a file was one of those, which it then no longer is.
func (v *Inventory) takeUnopened(name Name) bool {
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	before := len(v.unopened)
	v.unopened = slices.DeleteFunc(v.unopened, func(text string) bool { return text == name.String() })
	return len(v.unopened) < before
}

func (v *Inventory) put(name Name, info Info) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setLocked(name, &info)
}

// setLocked takes nil for a file that has gone.
func (v *Inventory) setLocked(name Name, info *Info) {
	if v.files == nil {
		v.files, v.bytes = map[Name]*Info{}, map[Kind]int64{}
	}
	if old := v.files[name]; old != nil {
		v.bytes[name.Kind] -= old.Size
	}
	if delete(v.files, name); info != nil {
		v.files[name] = info
		v.bytes[name.Kind] += info.Size
	}
}

// Bytes adds up the files of some kinds.
func (v *Inventory) Bytes(kinds ...Kind) (bytes int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, kind := range kinds {
		bytes += v.bytes[kind]
	}
	return bytes
}

// Size is that of one file, or 0.
func (v *Inventory) Size(name Name) int64 {
	if info := v.get(name); info != nil {
		return info.Size
	}
	return 0
}

func (v *Inventory) grow(name Name, size int64) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if old := v.files[name]; old != nil && old.Size < size {
		v.setLocked(name, &Info{old.Device, old.Inode, size})
	}
}

// forget must come before the node itself takes a name from its file.
func (v *Inventory) forget(name Name) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setLocked(name, nil)
}

func (v *Inventory) get(name Name) *Info {
	if v == nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.files[name]
}

func (v *Inventory) names() []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.SortedFunc(maps.Keys(v.files), func(a, b Name) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number))
	})
}

// TakeInventory notes the files as they are. Nothing may be being written.
func (f Folder) TakeInventory() error {
	files, err := f.Files()
	for kind, numbers := range files {
		for _, number := range numbers {
			name := Name{kind, number}
			if info, statErr := f.FS.Stat(name.String()); !broken(statErr) {
				err = errors.Join(err, statErr)
				f.Inventory.put(name, info)
			}
		}
	}
	return err
}

// check returns ErrLost unless the name still leads to that file, at its size or more.
func (f Folder) check(name string, want Info) error {
	got, err := f.FS.Stat(name)
	if missing(err) || err == nil && (!got.sameFile(want) || got.Size < want.Size) {
		return lost(name)
	}
	return err
}

func lost(name string) error { return fmt.Errorf("file %s %w", name, ErrLost) }

// Audit returns ErrLost if a file of the inventory is, and takes each such file out of it.
// It may run beside any other use of the folder.
func (f Folder) Audit() (err error) {
	for _, name := range f.Inventory.names() {
		want := f.Inventory.get(name)
		if want == nil {
			continue
		}
		fault := f.check(name.String(), *want)
		if fault == nil || errors.Is(fault, ErrLost) && !f.Inventory.strike(name, want) {
			continue
		}
		if !errors.Is(err, ErrLost) {
			err = fault
		}
	}
	return err
}

// strike takes out a lost file, unless the node itself has changed that name since.
func (v *Inventory) strike(name Name, was *Info) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.files[name] != was {
		return false
	}
	v.setLocked(name, nil)
	return true
}

// Reclaim makes the folder fit to write again after ErrLost, and leaves in the
// inventory only what is still there. It refuses a folder that is another node's.
func (f Folder) Reclaim() (map[Kind][]uint64, error) {
	err := f.FS.Reattach(func(found FS) error {
		_, err := Folder{FS: found, Mesh: f.Mesh, Node: f.Node}.ReadMeta()
		if errors.Is(err, ErrDamaged) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := f.Audit(); err != nil && !errors.Is(err, ErrLost) {
		return nil, err
	}
	return f.Files()
}
