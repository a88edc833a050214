package settings

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"atoll/internal/disk"
)

// A KeptFolder puts back the files that a start needs beside the data, when
// the node writes its data again after a loss.
type KeptFolder struct {
	disk.FS
	files sync.Map // contents, by name
}

// Keep notes what those of the named files that exist in dir hold now.
func (k *KeptFolder) Keep(dir string, names ...string) {
	for _, name := range names {
		if data, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			k.files.Store(name, data)
		}
	}
}

// Reattach implements disk.FS. It leaves alone a file that is there, since an operator may have changed it.
func (k *KeptFolder) Reattach(accept func(disk.FS) error) error {
	err := k.FS.Reattach(accept)
	for name, data := range k.files.Range {
		if err != nil {
			break
		}
		if _, err = k.Stat(name.(string)); errors.Is(err, fs.ErrNotExist) {
			err = SaveFile(k.FS, name.(string), data.([]byte))
		}
	}
	return err
}
