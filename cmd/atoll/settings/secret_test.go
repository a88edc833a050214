package settings

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAByteOrderMarkIsNoPartOfAPassword(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	if err := os.WriteFile(path, []byte("\xef\xbb\xbfsecret\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadSecret(path, "", nil); string(got) != "secret" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
