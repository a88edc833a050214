package settings

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/spf13/pflag"

	"atoll/internal/storage/disk"
)

type fullFolder struct{ disk.FS }

func (fullFolder) Create(string) (disk.File, error) { return nil, syscall.ENOSPC }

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
	for _, name := range guards {
		expect("refused", full, "--"+name+"=/old")
	}
	expect("/old", folder, "--password-file=/old")
	expect("/old", full, "--password-file=/old")
	expect("refused", full, "--password-file=/new")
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
