package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"atoll/internal/data/secret"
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

func TestNoSecretIsPrintedFromTheWrongPlace(t *testing.T) {
	made := string(secret.First())
	if _, err := ReadSecret(made, "", nil); err == nil || strings.Contains(err.Error(), made) {
		t.Errorf("the error is %v", err)
	}
	flags := pflag.NewFlagSet("", pflag.PanicOnError)
	flags.String(ConfigFlag, "", "")
	flags.String("seed", "redis://ana:hunter2@host", "")
	var out strings.Builder
	if s, err := Load(flags, flags); err != nil || s.Print(&out) != nil || !strings.Contains(out.String(), "redis://***@host") {
		t.Errorf("it printed %q, with the error %v", out.String(), err)
	}
}
