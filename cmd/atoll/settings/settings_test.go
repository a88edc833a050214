package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"atoll/internal/storage/disk"
)

// run loads the settings of one start, and has the folder remember them.
func run(t *testing.T, dir, config string, args ...string) (values map[string]string, err error) {
	t.Helper()
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	for _, name := range []string{ConfigFlag, "site", "role", "resp", "http", "listen"} {
		flags.String(name, "default", "")
	}
	flags.String("secret-file", "", "`file`")
	flags.String("old-secret-file", "", "`file`")
	flags.Int("max-connections", 1, "")
	flags.StringSlice("seed", nil, "")
	path := filepath.Join(dir, "atoll.yaml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := flags.Parse(append(args, "--config", path)); err != nil {
		t.Fatal(err)
	}
	s, err := Load(flags, flags)
	if err == nil {
		err = s.Recall(dir)
	}
	if err != nil {
		return nil, err
	}
	folder, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	values = map[string]string{}
	flags.VisitAll(func(flag *pflag.Flag) { values[flag.Name] = text(flag) })
	return values, s.Remember(folder)
}

func TestPrecedence(t *testing.T) {
	dir := t.TempDir()
	expect := func(want map[string]string, config string, args ...string) {
		t.Helper()
		got, err := run(t, dir, config, args...)
		for name := range want {
			if err != nil || got[name] != want[name] {
				t.Fatalf("%s is %q, want %q (%v)", name, got[name], want[name], err)
			}
		}
	}
	expect(nil, "", "--site=folder", "--role=folder", "--resp=folder", "--http=folder")
	t.Setenv("ATOLL_SITE", "env")
	t.Setenv("ATOLL_ROLE", "env")
	expect(map[string]string{"site": "flag", "role": "env", "resp": "file", "http": "folder", "listen": "default",
		"seed": "a,b:1", "secret-file": filepath.Join(dir, "key"), "max-connections": "7"},
		"\ufeffsite: file\r\nrole: file\r\nresp: file\r\nseed: [a, 'b:1']\r\nsecret-file: key\r\nmax-connections: 7\r\n", "--site=flag")

	// Only flags outlast their source.
	t.Setenv("ATOLL_SITE", "")
	t.Setenv("ATOLL_ROLE", "")
	expect(map[string]string{"site": "flag", "role": "folder", "resp": "folder", "seed": "", "secret-file": ""}, "# nothing\n")
	expect(map[string]string{"http": ""}, "http:\n")
	expect(map[string]string{"http": "file"}, "---\nhttp: file\n---\n# nothing more\n")
}

func TestConfigMistakesAreNamed(t *testing.T) {
	for config, want := range map[string]string{
		"site: a\nsight: b\n":     `atoll.yaml:2: unknown setting "sight"`,
		"\nmax-connections: many": `atoll.yaml:2: invalid argument "many"`,
		"site: [a, b]":            "atoll.yaml:1: site:",
		"site: a\nsite: b\n":      "already defined at line 1",
		"site: a\n---\nrole: b\n": "atoll.yaml:2: take out this",
		"site = a":                `want lines such as "site: north"`,
	} {
		if _, err := run(t, t.TempDir(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", config, err, want)
		}
	}
}

func TestAnOldSecretIsForOneRun(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, File), []byte(`{"old-secret-file": "/kept/by/an/earlier/release"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, given := range []string{"", "/old", ""} {
		var args []string
		if given != "" {
			args = []string{"--old-secret-file", given}
		}
		if got, err := run(t, dir, "", args...); err != nil || got["old-secret-file"] != given {
			t.Fatalf("with %q the old secret is in %q (%v)", args, got["old-secret-file"], err)
		}
	}
}
