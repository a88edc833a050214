package settings

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/spf13/pflag"

	"atoll/internal/storage/disk"
)

// remembering is a folder that remembers a site, and what a start from it would take for the site.
func remembering(t *testing.T) (folder *KeptFolder, dir string, recall func() (string, error)) {
	dir = t.TempDir()
	load := func(args ...string) (*Settings, *string) {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.String(ConfigFlag, "", "")
		site := flags.String("site", "main", "")
		if err := flags.Parse(args); err != nil {
			t.Fatal(err)
		}
		s, err := Load(flags, flags)
		if err != nil {
			t.Fatal(err)
		}
		return s, site
	}
	fs, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { fs.Close() })
	folder = &KeptFolder{FS: fs}
	first, _ := load("--site", "camp")
	if err := first.Remember(folder); err != nil {
		t.Fatal(err)
	}
	folder.Keep(dir, File)
	return folder, dir, func() (string, error) {
		s, site := load()
		err := s.Recall(dir)
		return *site, err
	}
}

func TestSettingsThatAreCutShortAreNeverTakenForDefaults(t *testing.T) {
	folder, dir, recall := remembering(t)
	cut := func(name string) {
		if err := os.Truncate(filepath.Join(dir, name), 9); err != nil {
			t.Fatal(err)
		}
	}
	cut(File)
	if site, err := recall(); err != nil || site != "camp" {
		t.Errorf("from the spare file: %q, %v", site, err)
	}
	cut(spareFile)
	if site, err := recall(); err == nil {
		t.Errorf("with both files cut short, the site is %q", site)
	}
	if err := folder.Reattach(func(disk.FS) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if site, err := recall(); err != nil || site != "camp" {
		t.Errorf("once the running node has mended its folder: %q, %v", site, err)
	}
}

func TestAnOperatorsChangeToTheSettingsStays(t *testing.T) {
	folder, dir, recall := remembering(t)
	if err := os.WriteFile(filepath.Join(dir, File), []byte(`{"site":"x"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := folder.Reattach(func(disk.FS) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if site, err := recall(); err != nil || site != "x" {
		t.Errorf("the site is %q, %v", site, err)
	}
}

// fullFS takes no file until it has been freed.
type fullFS struct {
	disk.FS
	freed bool
}

func (f *fullFS) Create(name string) (disk.File, error) {
	if !f.freed {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name)
}

func TestFlagsAreRememberedOnceTheDiskHasRoom(t *testing.T) {
	folder, _, recall := remembering(t)
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.String(ConfigFlag, "", "")
	flags.String("site", "main", "")
	_ = flags.Parse([]string{"--site", "pier"})
	s, err := Load(flags, flags)
	if err != nil {
		t.Fatal(err)
	}
	full := &fullFS{FS: folder}
	s.RememberInTime(t.Context(), full, func(error) { full.freed = true })
	if site, err := recall(); err != nil || site != "pier" {
		t.Errorf("the site is %q, %v", site, err)
	}
}
