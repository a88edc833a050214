package disk

import (
	"errors"

	"atoll/internal/data/wire"
)

// The small state is kept twice, so that the loss of one file loses nothing. A file is written over only
// while the other is known to be whole. So both are done in two syncs, as replacing one would be.

// firstWithBirth is a format version. Since then each of the two files names its own birth time.
const firstWithBirth = 6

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
	err := f.writeMeta(Name{Kind: Meta}, body, f.Inventory.setSpareWhole(false) && f.intact(Name{Kind: Spare}))
	if err == nil {
		err = f.writeMeta(Name{Kind: Spare}, body, true)
	}
	f.Inventory.setSpareWhole(err == nil)
	return err
}

// intact reports whether a name still leads to the file that the inventory has.
func (f Folder) intact(name Name) bool {
	want := f.Inventory.get(name)
	return want != nil && f.check(name.String(), *want) == nil
}

func (f Folder) writeMeta(name Name, body []byte, mayTear bool) error {
	fill := func(file File, path string) error {
		return writeAt(file, f.header(name.String(), append(wire.AppendUint(nil, f.FS.Born(path)), body...), 0), 0)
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
