package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"atoll/cmd/atoll/settings"
	"atoll/internal/data/secret"
	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
)

func newInitCommand() *cobra.Command {
	var flags folderFlags
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new mesh on this machine",
		Long: `Founds a mesh in an empty folder, and makes its secret, unless given one
from "atoll new-secret".

Run it once, on one machine. Every other node joins with "atoll serve --secret-file".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runInit(cmd, &flags) },
	}
	flags.add(cmd.Flags())
	return cmd
}

func runInit(cmd *cobra.Command, flags *folderFlags) error {
	given, err := flags.load(cmd)
	if err != nil {
		return err
	}
	folder, err := disk.OS(flags.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	meshSecret, err := flags.secret(warnOfMode(cmd))
	made := errors.Is(err, errNoSecret)
	if made {
		// Saved first: a mesh whose secret is lost is of no use.
		meshSecret = secret.First()
		err = settings.SaveFile(folder, secretFile, fmt.Appendf(nil, "%s\n", meshSecret))
	}
	if err != nil {
		return err
	}
	if err := member.Found(folder, flags.id, meshSecret); err != nil {
		if made {
			err = errors.Join(err, folder.Remove(secretFile))
		}
		return fmt.Errorf("found a mesh in %s: %w", flags.dir, err)
	}
	if err := given.Remember(folder, "id"); err != nil {
		return err
	}
	where := "the secret"
	if made || flags.secretFile != "" {
		where = cmp.Or(flags.secretFile, filepath.Join(flags.dir, secretFile))
	}
	start := "--dir " + flags.dir
	if config := cmd.Flag(settings.ConfigFlag).Value.String(); config != "" {
		start = "--config " + config + " " + start
	}
	fmt.Fprintf(cmd.OutOrStdout(), `Founded a mesh in %[1]s, as node %[2]s.

Start this node:
  atoll serve %[4]s

Copy %[3]s to each other machine, keep it private, and join:
  atoll serve --secret-file FILE
On another network, add: --site NAME --seed ADDRESS_OF_THIS_MACHINE

Reads and writes begin once two nodes are up.
`, flags.dir, flags.id, where, start)
	return nil
}
