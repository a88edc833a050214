package settings

import (
	"fmt"
	"os"
	"strings"

	"atoll/internal/storage/disk"
)

const passwordFlag = "password-file"

// guards are the flags that keep strangers off a node's ports. No start may quietly go back to an older value of one.
var guards = []string{passwordFlag, "tls-cert", "tls-key"}

// superseded is remembered in the place of a password's file once the node has run with a password that the folder does not keep.
const superseded = "(replaced from the environment or the config file)"

// offerSecretVariables lets a variable that holds a secret itself count as the environment's setting of that secret's file.
func (s *Settings) offerSecretVariables() {
	for _, name := range []string{"password", "secret", "old-secret"} {
		if strings.TrimSpace(os.Getenv(Variable(name))) != "" {
			_ = s.Offer(name+"-file", "", "$"+Variable(name)) // any text is a path
		}
	}
}

// CheckGuards refuses a start that lacks the password of the last one.
func (s *Settings) CheckGuards() error {
	if text(s.flags.Lookup(passwordFlag)) != superseded {
		return nil
	}
	return fmt.Errorf("the last start had its password from the environment or the config file, and this one has none: set %s, or give --%s, or --%[2]s= for no password",
		Variable("password"), passwordFlag)
}

// RememberGuards saves those that have changed. The node must not serve if that fails.
func (s *Settings) RememberGuards(folder disk.FS) error {
	changed := false
	for _, name := range guards {
		before := s.saved[name]
		if s.sources[name] == commandLine {
			if err := s.note(name); err != nil {
				return err
			}
		} else if name == passwordFlag && before != "" && before != text(s.flags.Lookup(name)) {
			s.saved[name] = superseded
		}
		changed = changed || s.saved[name] != before
	}
	if !changed {
		return nil
	}
	if err := s.save(folder); err != nil {
		return fmt.Errorf("cannot remember the new password or certificate, so a later start would go without it; make room on the disk, or start as before: %w", err)
	}
	return nil
}
