package settings

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"atoll/internal/storage/disk"
)

// File is where a data folder keeps its remembered flags.
const File = "settings.json"

// spareFile has what File had at the last start. A start with some settings missing might change the node's site or role.
const spareFile = File + ".spare"

// passing are the flags that are for one run. An old secret that was recalled would never be retired.
var passing = []string{"dir", ConfigFlag, "log-level", "log-format", "old-secret-file"}

func (s *Settings) memorable(name string) bool {
	flag := s.known.Lookup(name)
	return flag != nil && !flag.Hidden && !slices.Contains(passing, name)
}

// Recall sets the flags that are still at their defaults from a folder's earlier runs.
func (s *Settings) Recall(dir string) error {
	path := filepath.Join(dir, File)
	var saved map[string]string
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		path = filepath.Join(dir, spareFile)
		data, err = os.ReadFile(path)
	}
	if err == nil {
		if spare, _ := os.ReadFile(filepath.Join(dir, spareFile)); cutShort(data, spare) {
			data = spare
		}
		if err = json.Unmarshal(data, &saved); err != nil {
			err = fmt.Errorf("%w; mend it, or remove it and give the node's flags again", err)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	maps.DeleteFunc(saved, func(name, _ string) bool { return slices.Contains(passing, name) }) // earlier releases kept one
	maps.Copy(s.saved, saved)
	s.recallMarkers(dir)
	for name := range s.sources {
		s.given[name] = true
	}
	for name, value := range s.saved {
		if !s.memorable(name) {
			return fmt.Errorf("%s: unknown setting %q", path, name)
		}
		if err := s.Offer(name, value, path); err != nil {
			return err
		}
	}
	return nil
}

// Remember adds the command line's flags, and those named, to what Recall read.
// It leaves out the environment and the config file, so that taking a setting
// out of those has an effect.
func (s *Settings) Remember(folder disk.FS, always ...string) error {
	for name, source := range s.sources {
		if s.memorable(name) && (source == commandLine || slices.Contains(always, name)) {
			if err := s.note(name); err != nil {
				return err
			}
		}
	}
	data, err := json.MarshalIndent(s.saved, "", "  ")
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if err := errors.Join(SaveFile(folder, File, data), SaveFile(folder, spareFile, data)); err != nil {
		return err
	}
	return s.dropMarkers(folder)
}

// note has the next save keep a flag's value.
func (s *Settings) note(name string) (err error) {
	flag := s.flags.Lookup(name)
	if s.saved[name] = text(flag); IsPath(flag) && s.saved[name] != "" {
		s.saved[name], err = filepath.Abs(s.saved[name])
	}
	return err
}

// RememberInTime is Remember for a disk that may be failing. It tries until that works, and a last time when ctx ends.
func (s *Settings) RememberInTime(ctx context.Context, folder disk.FS, warn func(error), always ...string) {
	err := s.Remember(folder, always...)
	if err != nil {
		warn(err)
	}
	for ; err != nil && ctx.Err() == nil; err = s.Remember(folder, always...) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// SaveFile replaces a file in the folder, atomically and durably.
func SaveFile(folder disk.FS, name string, data []byte) error {
	file, err := folder.Create(name + ".new")
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(folder.Rename(name+".new", name), folder.SyncDir())
}
