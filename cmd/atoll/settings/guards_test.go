package settings

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/pflag"

	"atoll/internal/storage/disk"
)

// A fullFolder has room only for empty files.
type fullFolder struct{ disk.FS }

type fullFile struct{ disk.File }

func (f fullFolder) Create(name string) (disk.File, error) {
	file, err := f.FS.Create(name)
	return fullFile{file}, err
}

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

type readOnlyFolder struct{ disk.FS }

func (readOnlyFolder) Create(string) (disk.File, error) { return nil, syscall.EROFS }

// passwordAtStart gives the file that a start would serve with, or "refused".
func passwordAtStart(t *testing.T, dir string, folder disk.FS, args []string) string {
	flags := pflag.NewFlagSet("", pflag.PanicOnError)
	for _, name := range append([]string{ConfigFlag}, guards...) {
		flags.String(name, "", "`file`")
	}
	_ = flags.Parse(args)
	s, err := Load(flags, flags)
	if err == nil {
		err = s.Recall(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	if s.CheckGuards() != nil || s.RememberGuards(folder) != nil {
		return "refused"
	}
	_ = s.Remember(folder) // a node serves without that
	return text(flags.Lookup(passwordFlag))
}

func TestNoStartFallsBackToAnOlderPassword(t *testing.T) {
	dir := t.TempDir()
	folder, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	expect := func(want string, folder disk.FS, args ...string) {
		t.Helper()
		if got := passwordAtStart(t, dir, folder, args); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	full := fullFolder{folder}
	for _, name := range []string{passwordFlag, "tls-cert", "tls-key", "allow-origin", "solo"} {
		expect("refused", readOnlyFolder{folder}, "--"+name+"=/old")
	}
	expect("/old", folder, "--password-file=/old")
	expect("/old", readOnlyFolder{folder}, "--password-file=/old")
	expect("/new", full, "--password-file=/new")
	expect("/new", full)
	expect("/new", folder)
	expect("/new", folder)
	long := strings.Repeat("/long", 60)
	expect(long, full, "--password-file="+long)
	expect("refused", folder)
	expect("/old", folder, "--password-file=/old")
	if err := os.Remove(filepath.Join(dir, File)); err != nil {
		t.Fatal(err)
	}
	expect("/old", folder)

	t.Setenv("ATOLL_PASSWORD", "new")
	expect("/old", folder, "--password-file=/old")
	expect("", folder)
	expect("", full)
	t.Setenv("ATOLL_PASSWORD", "")
	expect("refused", folder)
	expect("", folder, "--password-file=")
	expect("", folder)
}
