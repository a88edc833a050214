package disk

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A Kind is a sort of file.
type Kind string

// Files of every kind but Meta and Spare are numbered from 1. Checkpoint n holds all
// that the logs before log n do, apart from the tail. History n was begun for
// checkpoint n, and later checkpoints add to it. A checkpoint may keep its keys in parts 1 to n.
const (
	Meta       Kind = "meta"
	Spare      Kind = "meta.spare"
	Log        Kind = "log"
	Parcel     Kind = "parcel"
	Checkpoint Kind = "checkpoint"
	Part       Kind = "part"
	History    Kind = "history"
)

var kinds = []Kind{Meta, Spare, Log, Parcel, Checkpoint, Part, History}

// A Name names one file.
type Name struct {
	Kind   Kind
	Number uint64
}

func (n Name) String() string {
	if n.Kind == Meta || n.Kind == Spare {
		return string(n.Kind)
	}
	return fmt.Sprintf("%s-%010d", n.Kind, n.Number)
}

func parseName(text string) (Name, bool) {
	kind, digits, _ := strings.Cut(text, "-")
	number, _ := strconv.ParseUint(digits, 10, 62)
	name := Name{Kind(kind), number}
	return name, slices.Contains(kinds, name.Kind) && name.String() == text
}

// draft is where a file is written until it is whole.
func (k Kind) draft() string { return string(k) + ".tmp" }

// setAside is where the last damaged file is kept.
func (k Kind) setAside() string { return "damaged-" + string(k) }

// A Folder is the files of one node of one mesh. It leaves other files alone.
// Files of different kinds may be written at once.
type Folder struct {
	FS         FS
	Mesh, Node string
	Inventory  *Inventory
}

// Files returns the numbers of the files of each kind, in order.
func (f Folder) Files() (map[Kind][]uint64, error) {
	all, err := f.FS.List()
	files := map[Kind][]uint64{}
	for _, text := range all {
		if name, ok := parseName(text); ok {
			files[name.Kind] = append(files[name.Kind], name.Number)
		}
	}
	for _, numbers := range files {
		slices.Sort(numbers)
	}
	return files, err
}

// publish gives a name to what fill writes, once all of it is durable. So a
// file that has its name and is not whole was damaged, not torn by a crash.
func (f Folder) publish(name Name, fill func(File) error) (file File, info Info, err error) {
	draft := name.Kind.draft()
	if file, err = f.FS.Create(draft); err != nil {
		return nil, Info{}, err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err == nil {
		info, err = f.FS.Stat(draft)
	}
	if err == nil {
		f.Inventory.forget(name)
		err = f.FS.Rename(draft, name.String())
	}
	if err == nil {
		err = f.FS.SyncDir()
	}
	if err != nil {
		file.Close()
		_ = f.FS.Remove(draft) // frees a full disk; failing that, the next try replaces it
		return nil, Info{}, err
	}
	f.Inventory.put(name, info)
	return file, info, nil
}

// write is publish for a file that gets nothing more.
func (f Folder) write(name Name, fill func(File) error) error {
	file, _, err := f.publish(name, fill)
	if err != nil {
		return err
	}
	return file.Close()
}

func writeAt(file File, b []byte, at int64) error {
	_, err := file.WriteAt(b, at)
	return err
}

// SetAside keeps a damaged file for an operator, in place of the last damaged
// one of its kind. One that could not be opened replaces none, since all of it may be good.
func (f Folder) SetAside(name Name) error {
	f.Inventory.forget(name)
	if f.Inventory.takeUnopened(name) {
		_ = f.FS.Rename(name.String(), "damaged-"+name.String()) // the file system may refuse that too
		return nil
	}
	return f.FS.Rename(name.String(), name.Kind.setAside())
}

// RemoveDrafts removes what a crash left half written. Nothing may be being
// written. A draft that stays does no harm but take up room.
func (f Folder) RemoveDrafts() {
	all, _ := f.FS.List()
	for _, kind := range kinds {
		if slices.Contains(all, kind.draft()) {
			_ = f.FS.Remove(kind.draft())
		}
	}
}

// remove takes away the files of a kind whose numbers are from first up to end.
func (f Folder) remove(kind Kind, first, end uint64) error {
	files, err := f.Files()
	for _, number := range files[kind] {
		if name := (Name{kind, number}); first <= number && number < end {
			f.Inventory.forget(name)
			err = errors.Join(err, f.FS.Remove(name.String()))
		}
	}
	return err
}

// RemoveHistories removes the history files from a number on, which no checkpoint may name.
func (f Folder) RemoveHistories(first uint64) {
	_ = f.remove(History, first, math.MaxUint64) // failing that, a later Sweep will
}

// RemoveParts removes all but the first so many.
func (f Folder) RemoveParts(keep int) error { return f.remove(Part, uint64(keep)+1, math.MaxUint64) }

// RemoveBefore removes the files of a kind below a number, though nothing replaces them yet.
func (f Folder) RemoveBefore(kind Kind, end uint64) error { return f.remove(kind, 0, end) }

// Sweep removes the logs and checkpoints that a durable checkpoint replaces,
// and the parcels and history files before the first ones. Those
// among bad are set aside.
func (f Folder) Sweep(checkpoint, firstParcel, firstHistory uint64, bad []Name) error {
	files, err := f.Files()
	for _, first := range []Name{{Log, checkpoint}, {Parcel, firstParcel}, {Checkpoint, checkpoint}, {History, firstHistory}} {
		for _, number := range files[first.Kind] {
			switch name := (Name{first.Kind, number}); {
			case number >= first.Number:
			case slices.Contains(bad, name):
				err = errors.Join(err, f.SetAside(name))
			default:
				f.Inventory.forget(name)
				err = errors.Join(err, f.FS.Remove(name.String()))
			}
		}
	}
	return err
}
