package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"atoll/cmd/atoll/settings"
	"atoll/internal/data/secret"
)

const (
	secretFile  = "secret"
	defaultRESP = "127.0.0.1:6379"

	secretVariable    = "ATOLL_SECRET"
	oldSecretVariable = "ATOLL_OLD_SECRET"
	passwordVariable  = "ATOLL_PASSWORD"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func addConfigFlag(flags *pflag.FlagSet) {
	flags.String(settings.ConfigFlag, "", "YAML `file` of settings, named as the flags are (default: $"+settings.Variable(settings.ConfigFlag)+")")
}

func addPasswordFlag(flags *pflag.FlagSet, path *string) {
	// Keeps out those who can reach the ports, local users too; neither gain nor cost was measured. Off, since the ports
	// are on loopback by default. Turn it on for a shared machine; off loopback the node demands it. See
	// journal/decisions/http-port.md.
	flags.StringVar(path, "password-file", "", "`file` that holds the apps' password (default: $"+passwordVariable+", or else none)")
}

// loadSettings fills in a command's flags from the environment and the config file.
func loadSettings(cmd *cobra.Command) (*settings.Settings, error) {
	known := pflag.NewFlagSet("", pflag.ContinueOnError)
	new(serveFlags).add(known)
	clients := pflag.NewFlagSet("", pflag.ContinueOnError)
	new(connectFlags).add(clients)
	known.AddFlagSet(clients)
	return settings.Load(cmd.Flags(), known)
}

// folderFlags are the flags of the commands that work on a node's own machine.
type folderFlags struct{ dir, id, secretFile string }

func (f *folderFlags) add(flags *pflag.FlagSet) {
	addConfigFlag(flags)
	flags.StringVar(&f.dir, "dir", "atoll-data", "the node's data `folder`")
	flags.StringVar(&f.id, "id", "", "the node's `name`, unique in the mesh (default: the host name)")
	flags.StringVar(&f.secretFile, "secret-file", "", "`file` that holds the mesh's secret (default: $"+secretVariable+", or else DIR/secret)")
}

// load fills in the flags from every source, and settles the node's ID.
func (f *folderFlags) load(cmd *cobra.Command) (*settings.Settings, error) {
	s, err := loadSettings(cmd)
	if err == nil {
		err = s.Recall(f.dir)
	}
	if err != nil {
		return nil, err
	}
	if f.id == "" {
		host, err := os.Hostname()
		if err == nil {
			err = s.Offer("id", host, "the host name")
		}
		if err != nil {
			return nil, fmt.Errorf("give --id: %w", err)
		}
	}
	return s, checkName("--id", f.id)
}

func checkName(flag, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q: want 1 to 63 letters, digits, dots, dashes or underscores", flag, name)
	}
	return nil
}

// errNoSecret means that no secret was given, and the folder has none.
var errNoSecret = errors.New("no mesh secret")

var errChosenSecret = errors.New(`the secret was not made by atoll, or has been altered. A captured packet would let anyone guess it. ` +
	`If a mesh has used it, run "atoll new-secret" once, and give every node the result: the data stays. ` +
	`For a new mesh, give "atoll init" no secret, or one from "atoll new-secret --new-mesh"`)

// secret is the mesh's secret, if a node may run with it.
func (f *folderFlags) secret(warn func(path string)) ([]byte, error) {
	text, err := f.anySecret(warn)
	if err == nil && !secret.Made(text) {
		return nil, errChosenSecret
	}
	return text, err
}

func (f *folderFlags) anySecret(warn func(path string)) ([]byte, error) {
	path := f.secretFile
	if path == "" && os.Getenv(secretVariable) == "" {
		path = filepath.Join(f.dir, secretFile)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil, errNoSecret
		}
	}
	text, err := settings.ReadSecret(path, secretVariable, warn)
	if err != nil {
		return nil, fmt.Errorf("read the mesh's secret: %w", err)
	}
	if len(text) == 0 {
		return nil, errors.New("the mesh's secret is empty")
	}
	return text, nil
}

// warnOfMode is the warning of commands that have no log.
func warnOfMode(cmd *cobra.Command) func(path string) {
	return func(path string) { cmd.PrintErrf("warning: other users can read %s\n", path) }
}
