package settings

import (
	"bytes"
	"fmt"
	"os"
)

// byteOrderMark is what some editors start a text file with.
const byteOrderMark = "\uFEFF"

// ReadSecret reads a secret or a password from the file at path, or with no path from
// the environment variable. It calls warn if other users can read the file.
func ReadSecret(path, variable string, warn func(path string)) ([]byte, error) {
	if path == "" {
		return bytes.TrimSpace([]byte(os.Getenv(variable))), nil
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
