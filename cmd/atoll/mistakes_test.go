package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"atoll/cmd/atoll/settings"
	"atoll/test/drill/meshtest"
)

func TestMistakesAreRefusedBeforeAnythingIsWritten(t *testing.T) {
	if prepareAtoll(t.Context(), io.Discard, "completion", "bogus")() == nil {
		t.Error("there is a script for a shell that does not exist")
	}
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		u := user{t, addr}
		u.expectFailure("not tabs", "export", filepath.Join(t.TempDir(), "beds.tsv"))
		u.expectFailure("reserved", "import", "--dry-run", fileWith(t, "keys.jsonl", `{"key_base64":"/wD+pwEBaw==","value":""}`))
	})
}

func TestAFolderThatRunsAsACopyCanBeRecovered(t *testing.T) {
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", "alpha")())
	meshtest.Must(t, os.WriteFile(filepath.Join(dir, settings.File), []byte(`{"id": "delta", "copy-of": "alpha"}`), 0o600))
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "recover", "--dir", dir)())
}

func TestNoErrorShowsThePasswordOfAnAddress(t *testing.T) {
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir)())
	for _, address := range []string{"valkey://ana:hush@127.0.0.1:1", "REDIS://:hush@127.0.0.1:1", "other://:hush hush@127.0.0.1:1", "redis://127.0.0.1:1/hush@127.0.0.1:1"} {
		for _, args := range [][]string{
			{address}, {"import", address}, {"restore", address}, {"status", address}, {"get", "beds", "--resp", address}, {"get", "beds", "--config", address},
			{"serve", "--dir", dir, "--show-settings", "--seed", address}, {"serve", "--dir", dir, "--show-settings", "--resp", address},
			{"serve", "--dir", dir, "--show-settings", "--allow-origin", address},
		} {
			if err := prepareAtoll(t.Context(), io.Discard, args...)(); err == nil || strings.Contains(printable(err), "hush") {
				t.Errorf("%q gave %v", args, err)
			}
		}
	}
	if err := prepareAtoll(t.Context(), io.Discard, "get", "beds", "--resp", "redis://:hush,hush@127.0.0.1:1")(); err == nil || strings.Contains(printable(err), "hush") {
		t.Errorf("a password with a comma gave %v", err)
	}
}

func TestShowingTheSettingsRefusesWhatAStartWould(t *testing.T) {
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir)())
	for want, flags := range map[string][]string{"is no origin": {"--allow-origin", "board.example"}, "cannot go with --role cache": {"--solo", "--role", "cache"}} {
		err := prepareAtoll(t.Context(), io.Discard, append([]string{"serve", "--dir", dir, "--show-settings"}, flags...)...)()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", flags, err, want)
		}
	}
}

func TestInitAdvisesAStartWithItsConfigFile(t *testing.T) {
	var out strings.Builder
	config := fileWith(t, "atoll.yaml", "dir: data\n")
	meshtest.Must(t, prepareAtoll(t.Context(), &out, "init", "--config", config)())
	if !strings.Contains(out.String(), "atoll serve --config "+config+" --dir ") {
		t.Errorf("init printed %s", &out)
	}
}
