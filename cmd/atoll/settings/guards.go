package settings

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"atoll/internal/storage/disk"
)

const passwordFlag, originFlag = "password-file", "allow-origin"

// guards are the flags that keep strangers off a node's ports, or its writes on two disks. No start may quietly go back to an older value of one.
var guards = []string{passwordFlag, "tls-cert", "tls-key", originFlag, "solo"}

// A marker is an empty file, which fits a full disk, and says that File lacks the value that a guard had at the last start.
// Its name ends with "=" and that value, unless that is too long, or came from a source that the folder does not keep.
func markerOf(name string) string { return File + "." + name }

// offerSecretVariables lets a variable that holds a secret itself count as the environment's setting of that secret's file.
func (s *Settings) offerSecretVariables() {
	for _, name := range []string{"password", "secret", "old-secret"} {
		if strings.TrimSpace(os.Getenv(Variable(name))) != "" {
			_ = s.Offer(name+"-file", "", "$"+Variable(name)) // any text is a path
		}
	}
}

// recallMarkers puts their values in the place of the saved ones.
func (s *Settings) recallMarkers(dir string) {
	files, _ := os.ReadDir(dir) // a new node has no folder yet
	for _, file := range files {
		marker, escaped, hasValue := strings.Cut(file.Name(), "=")
		for _, name := range guards {
			if marker != markerOf(name) {
				continue
			}
			if s.markers[name] = file.Name(); hasValue {
				s.saved[name], _ = url.QueryUnescape(escaped)
			}
		}
	}
}

// CheckGuards refuses a start that would go back to an older value of one, or to none.
func (s *Settings) CheckGuards() error {
	for _, name := range guards {
		if s.markers[name] == markerOf(name) && !s.given[name] {
			return fmt.Errorf("the last start had a password, certificate or origin that the folder does not remember: set it as then, or give --%s, or --%[1]s= for none", name)
		}
	}
	return nil
}

// RememberGuards saves those that have changed. The node must not serve if that fails.
func (s *Settings) RememberGuards(folder disk.FS) error {
	for _, name := range guards {
		var err error
		if before := s.saved[name]; s.sources[name] == commandLine {
			if err = s.note(name); err == nil && (s.saved[name] != before || s.markers[name] != "") && s.mark(folder, name, "="+url.QueryEscape(s.saved[name])) != nil {
				err = s.mark(folder, name, "")
			}
		} else if (name == passwordFlag || name == originFlag) && before != "" && before != text(s.flags.Lookup(name)) {
			err = s.mark(folder, name, "")
		}
		if err != nil {
			return fmt.Errorf("cannot remember the change of --%s, so a later start would undo it; mend the disk, or start as before: %w", name, err)
		}
	}
	return nil
}

func (s *Settings) mark(folder disk.FS, name, ending string) (err error) {
	switch old, marker := s.markers[name], markerOf(name)+ending; old {
	case marker:
		return nil
	case "":
		var file disk.File
		if file, err = folder.Create(marker); err == nil {
			err = file.Close()
		}
	default:
		err = folder.Rename(old, marker)
	}
	if err != nil {
		return err
	}
	s.markers[name] = markerOf(name) + ending
	return folder.SyncDir()
}

// dropMarkers follows a save, and removes those whose values it had.
func (s *Settings) dropMarkers(folder disk.FS) error {
	for name, marker := range s.markers {
		if marker != markerOf(name) || s.sources[name] == commandLine {
			if err := folder.Remove(marker); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			delete(s.markers, name)
		}
	}
	return nil
}
