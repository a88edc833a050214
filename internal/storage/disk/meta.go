package disk

import (
	"bytes"
	"errors"
	"hash/crc32"

	"atoll/internal/data/wire"
)

// The small state is kept twice, so that the loss of one file loses nothing. A file is written over only
// while the other is known to be whole. So both are done in two syncs, as replacing one would be.

// firstWithBirth is a format version. Since then each of the two files names its own birth time.
const firstWithBirth = 6

// One save in wholeEvery, by its checksum, writes every sector. Otherwise one could rot in both files while the kernel's copy hid that.
const wholeEvery = 32

// A MetaFile is what ReadMeta found.
type MetaFile struct {
	Body    []byte
	Version uint64
	// Copied says that this is not the file that the node wrote, so the folder may be an old one.
	Copied bool
	// Alone says that only one of the two files has this body.
	Alone bool
	// Fault is why the other could not be read, if it should have been there.
	Fault error
}

// WriteMeta saves the small state, atomically and durably.
func (f Folder) WriteMeta(body []byte) error {
	lastSaved := f.Inventory.setSpareWhole(false)
	err := f.writeMeta(Name{Kind: Meta}, body, lastSaved && f.intact(Name{Kind: Spare}), lastSaved)
	if err == nil {
		err = f.writeMeta(Name{Kind: Spare}, body, true, lastSaved)
	}
	f.Inventory.setSpareWhole(err == nil)
	return err
}

// intact reports whether a name still leads to the file that the inventory has.
func (f Folder) intact(name Name) bool {
	want := f.Inventory.get(name)
	return want != nil && f.check(name.String(), *want) == nil
}

// writeMeta is told whether the last save worked. If not, what the file reads as may not be on the disk.
func (f Folder) writeMeta(name Name, body []byte, mayTear, lastSaved bool) error {
	fill := func(file File, path string) error {
		data := f.header(name.String(), append(wire.AppendUint(nil, f.FS.Born(path)), body...), 0)
		return writeSectors(file, data, lastSaved && crc32.Checksum(body, castagnoli)%wholeEvery != 0)
	}
	if mayTear && f.intact(name) {
		if file, err := f.FS.Reopen(name.String()); err == nil {
			defer file.Close()
			if err := fill(file, name.String()); err != nil {
				return err
			}
			return file.Sync()
		}
	}
	return f.write(name, func(file File) error { return fill(file, name.Kind.draft()) })
}

// writeSectors writes the first sector of data, and the others unless the file may keep them as they are.
// In a large mesh most of the small state is its peers, which seldom change.
func writeSectors(file File, data []byte, mayKeep bool) error {
	var old []byte
	if mayKeep && len(data) > sectorBytes {
		old = make([]byte, len(data))
		n, _ := file.ReadAt(old, 0) // what cannot be read is written
		old = old[:n]
	}
	for at := 0; at < len(data); at += sectorBytes {
		end := min(at+sectorBytes, len(data))
		if at == 0 || end > len(old) || !bytes.Equal(old[at:end], data[at:end]) {
			if err := writeAt(file, data[at:end], int64(at)); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadMeta finds what WriteMeta was last given. It gives ErrDamaged only if neither file can be read.
func (f Folder) ReadMeta() (MetaFile, error) {
	first, err := f.readMeta(string(Meta))
	if err != nil && !errors.Is(err, ErrDamaged) {
		return MetaFile{}, err
	}
	spare, spareErr := f.readMeta(string(Spare))
	switch {
	case err == nil:
		first.Alone = spareErr != nil || string(spare.Body) != string(first.Body)
		if first.Version >= firstWithBirth {
			first.Fault = spareErr
		}
		return first, nil
	case errors.Is(spareErr, ErrDamaged):
		return MetaFile{}, err
	}
	spare.Alone, spare.Fault = true, err
	return spare, spareErr
}

// copied reports whether a file is not the one that was born at the time that it names.
func (f Folder) copied(name string, written uint64) bool {
	born := f.FS.Born(name)
	return written != 0 && born != 0 && born != written
}

func (f Folder) readMeta(name string) (m MetaFile, err error) {
	err = f.read(name, func(r *frameReader) (err error) {
		m.Body, err = f.readHeader(r, name)
		if m.Version = r.version; err != nil || m.Version < firstWithBirth {
			return err
		}
		in := wire.NewReader(m.Body)
		written := in.Uint()
		if m.Body = in.Rest(); in.Err() != nil {
			return damaged(in.Err())
		}
		m.Copied = f.copied(name, written)
		return nil
	})
	return m, err
}
