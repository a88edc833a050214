package settings

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// readConfig reads a YAML map from flags' names to their values.
func (s *Settings) readConfig(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the config file: %w", err)
	}
	var entries map[string]yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for err = decoder.Decode(&entries); err == nil; {
		var more yaml.Node
		if err = decoder.Decode(&more); err == nil && more.Content[0].Tag != "!!null" {
			return fmt.Errorf("%s:%d: take out this ---, since the settings after it would not be read", path, more.Line)
		}
	}
	if err != io.EOF {
		return fmt.Errorf(`%s: want lines such as "site: north": %w`, path, err)
	}
	for name, entry := range entries {
		source := fmt.Sprintf("%s:%d", path, entry.Line)
		flag := s.known.Lookup(name)
		if flag == nil || flag.Name == ConfigFlag {
			return fmt.Errorf("%s: unknown setting %q; settings have the names of flags, without the leading dashes", source, name)
		}
		value, err := configValue(flag, &entry)
		if err != nil {
			return fmt.Errorf("%s: %s: %w", source, name, err)
		}
		if IsPath(flag) && value != "" && !filepath.IsAbs(value) {
			value = filepath.Join(filepath.Dir(path), value)
		}
		if err := s.Offer(name, value, source); err != nil {
			return err
		}
	}
	return nil
}

func configValue(flag *pflag.Flag, entry *yaml.Node) (value string, err error) {
	if _, ok := flag.Value.(pflag.SliceValue); !ok || entry.Kind != yaml.SequenceNode {
		err = entry.Decode(&value)
		return value, err
	}
	var list []string
	err = entry.Decode(&list)
	return strings.Join(list, ","), err
}
