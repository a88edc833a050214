package main

import (
	"io"
	"os"
	"path/filepath"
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
