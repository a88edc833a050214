package settings

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"atoll/internal/storage/disk"
)

// A KeptFolder puts back the files that a start needs beside the data, when
// the node writes its data again after a loss.
type KeptFolder struct {
	disk.FS
	files sync.Map // keptFiles, by name
}

type keptFile struct {
	path string
	data []byte
}

// cutShort reports whether found is only the start of whole, perhaps with zeros after it.
func cutShort(found, whole []byte) bool {
	found = bytes.TrimRight(found, "\x00")
	return len(found) < len(whole) && bytes.HasPrefix(whole, found)
}

// Keep notes what those of the named files that exist in dir hold now.
func (k *KeptFolder) Keep(dir string, names ...string) {
	for _, name := range names {
		path := filepath.Join(dir, name)
		if data, err := os.ReadFile(path); err == nil {
			k.files.Store(name, keptFile{path, data})
		}
	}
}

// Reattach implements disk.FS. It leaves alone a file that is there and not cut short, since an operator may have changed it.
func (k *KeptFolder) Reattach(accept func(disk.FS) error) error {
	err := k.FS.Reattach(accept)
	for name, data := range k.files.Range {
		if err != nil {
			break
		}
		kept := data.(keptFile)
		var found []byte
		if found, err = os.ReadFile(kept.path); errors.Is(err, fs.ErrNotExist) || err == nil && cutShort(found, kept.data) {
			err = SaveFile(k.FS, name.(string), kept.data)
		}
	}
	return err
}
