// Package settings fills in a command's flags. The first of these to have a
// setting wins: the command line, the environment, the config file, the flags
// that the data folder remembers, and the default.
package settings

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/pflag"
)

// ConfigFlag names the config file.
const ConfigFlag = "config"

const commandLine = "the command line"

// Settings are a command's flags, and where each came from.
type Settings struct {
	flags   *pflag.FlagSet
	known   *pflag.FlagSet
	sources map[string]string // of the flags that are not at their defaults
	saved   map[string]string // what the folder remembers
	given   map[string]bool   // the flags that were set before Recall
	markers map[string]string // the folder's, by guard
}

// Load sets the flags that the command line left out from the environment, and
// then from the config file. Commands share that file, so known has every
// setting that it may hold; no other flag is touched.
func Load(flags, known *pflag.FlagSet) (*Settings, error) {
	s := &Settings{flags: flags, known: known, sources: map[string]string{}, saved: map[string]string{}, given: map[string]bool{}, markers: map[string]string{}}
	flags.Visit(func(flag *pflag.Flag) { s.sources[flag.Name] = commandLine })
	var err error
	known.VisitAll(func(flag *pflag.Flag) {
		if value := os.Getenv(Variable(flag.Name)); value != "" && !flag.Hidden {
			err = cmp.Or(err, s.Offer(flag.Name, value, "$"+Variable(flag.Name)))
		}
	})
	s.offerSecretVariables()
	if path := flags.Lookup(ConfigFlag).Value.String(); err == nil && path != "" {
		err = s.readConfig(path)
	}
	return s, err
}

// Variable is the environment variable for a flag.
func Variable(flag string) string {
	return "ATOLL_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// Offer sets a flag, if the command has it and no earlier source has set it.
func (s *Settings) Offer(name, value, source string) error {
	if s.flags.Lookup(name) == nil || s.sources[name] != "" {
		return nil
	}
	s.sources[name] = source
	if err := s.flags.Set(name, value); err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	return nil
}

// Print lists each setting with its value and its source.
func (s *Settings) Print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "SETTING\tVALUE\tFROM")
	s.flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden && s.known.Lookup(flag.Name) != nil {
			fmt.Fprintf(table, "%s\t%s\t%s\n", flag.Name, WithoutLogin(text(flag)), cmp.Or(s.sources[flag.Name], "the default"))
		}
	})
	return table.Flush()
}

// text is a flag's value as one would type it.
func text(flag *pflag.Flag) string {
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return strings.Join(list.GetSlice(), ",")
	}
	return flag.Value.String()
}

// IsPath reports whether a flag's help calls its value a file or a folder.
func IsPath(flag *pflag.Flag) bool {
	kind, _ := pflag.UnquoteUsage(flag)
	return kind == "file" || kind == "folder"
}
