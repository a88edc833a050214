package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"atoll/internal/disk"
)

const (
	settingsFile = "settings.json"
	secretFile   = "secret"

	secretVariable   = "ATOLL_SECRET"
	passwordVariable = "ATOLL_PASSWORD"
	minSecretBytes   = 16
)

// remembered lists the flags that a folder keeps for later runs.
var remembered = []string{
	"id", "site", "role", "ram-gib", "listen", "advertise", "seed", "resp", "http",
	"secret-file", "password-file", "timeout", "max-connections",
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// folderFlags are the flags that init and serve share.
type folderFlags struct{ dir, id, secretFile string }

func (f *folderFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.dir, "dir", "atoll-data", "the node's data `folder`")
	flags.StringVar(&f.id, "id", "", "the node's `name`, unique in the mesh (default: the host name)")
	flags.StringVar(&f.secretFile, "secret-file", "", "`file` that holds the mesh's secret (default: $"+secretVariable+", or else DIR/secret)")
}

// recall sets each flag that was not given to its value in the last run, and
// settles the node's ID.
func (f *folderFlags) recall(flags *pflag.FlagSet) error {
	path := filepath.Join(f.dir, settingsFile)
	var saved map[string]string
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for name, value := range saved {
		if !slices.Contains(remembered, name) {
			return fmt.Errorf("%s: unknown setting %q", path, name)
		}
		if flag := flags.Lookup(name); flag != nil && !flag.Changed {
			if err := flags.Set(name, value); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	if f.id == "" {
		host, err := os.Hostname()
		if err != nil {
			return fmt.Errorf("give --id: %w", err)
		}
		if err := flags.Set("id", host); err != nil {
			return err
		}
	}
	return checkName("--id", f.id)
}

// remember saves the flags that were given or recalled.
func remember(folder disk.FS, flags *pflag.FlagSet) (err error) {
	saved := map[string]string{}
	for _, name := range remembered {
		flag := flags.Lookup(name)
		if flag == nil || !flag.Changed {
			continue
		}
		saved[name] = flag.Value.String()
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			saved[name] = strings.Join(list.GetSlice(), ",")
		}
		if strings.HasSuffix(name, "-file") && saved[name] != "" {
			if saved[name], err = filepath.Abs(saved[name]); err != nil {
				return err
			}
		}
	}
	data, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return err
	}
	return saveFile(folder, settingsFile, append(data, '\n'))
}

// saveFile replaces a file in the folder, atomically and durably.
func saveFile(folder disk.FS, name string, data []byte) error {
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

func checkName(flag, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q: want 1 to 63 letters, digits, dots, dashes or underscores", flag, name)
	}
	return nil
}

// errNoSecret means that no secret was given, and the folder has none.
var errNoSecret = errors.New("no mesh secret")

func (f *folderFlags) secret(warn func(path string)) ([]byte, error) {
	path := f.secretFile
	if path == "" && os.Getenv(secretVariable) == "" {
		path = filepath.Join(f.dir, secretFile)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil, errNoSecret
		}
	}
	secret, err := readSecret(path, secretVariable, warn)
	if err != nil {
		return nil, fmt.Errorf("read the mesh's secret: %w", err)
	}
	if len(secret) < minSecretBytes {
		return nil, fmt.Errorf("the mesh's secret is too short: want %d characters or more", minSecretBytes)
	}
	return secret, nil
}

// readSecret reads the file at path, or with no path the environment variable.
// It calls warn if other users can read the file.
func readSecret(path, variable string, warn func(path string)) ([]byte, error) {
	if path == "" {
		return bytes.TrimSpace([]byte(os.Getenv(variable))), nil
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
		warn(path)
	}
	text, err := os.ReadFile(path)
	if text = bytes.TrimSpace(text); err == nil && len(text) == 0 {
		err = fmt.Errorf("%s is empty", path)
	}
	return text, err
}
