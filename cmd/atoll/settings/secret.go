package settings

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"

	"atoll/internal/data/secret"
)

// byteOrderMark is what some editors start a text file with.
const byteOrderMark = "\uFEFF"

// ReadSecret reads a secret or a password from the file at path, or with no path from
// the environment variable. It calls warn if other users can read the file.
func ReadSecret(path, variable string, warn func(path string)) ([]byte, error) {
	if path == "" {
		return bytes.TrimSpace([]byte(os.Getenv(variable))), nil
	}
	if secret.Made([]byte(path)) { // an error would quote it
		return nil, errors.New("a secret was given in the place of its file's name")
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
		warn(path)
	}
	text, err := os.ReadFile(path)
	if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte(byteOrderMark))); err == nil && len(text) == 0 {
		err = fmt.Errorf("%s is empty", path)
	}
	return text, err
}

// urlLogin reaches to a line's last @, since a password may hold any sign. Cleaning a path leaves only one of the slashes.
var urlLogin = regexp.MustCompile(`(://?).*@`)

// WithoutLogin hides the user and password of any URL in a text.
func WithoutLogin(text string) string { return urlLogin.ReplaceAllString(text, "$1***@") }
