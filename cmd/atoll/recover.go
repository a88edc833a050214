package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"atoll/cmd/atoll/console"
	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
)

func newRecoverCommand() *cobra.Command {
	var flags folderFlags
	var copyOf string
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Let a mesh go on after every whole copy is lost",
		Long: `Declares that what a stopped node's folder holds is the whole store, be it
empty or damaged. Once that node runs, its mesh serves again, with what any of
its nodes still has, and "atoll restore" can add a backup.

Keys that were lost then read as missing. So use it only if no keeper with a
sound disk will return, and on one node. It removes no data.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runRecover(cmd, &flags, &copyOf) },
	}
	flags.add(cmd.Flags())
	cmd.Flags().StringVar(&copyOf, "copy-of", "", "the `node` that the folder was made for, as given to serve")
	return cmd
}

func runRecover(cmd *cobra.Command, flags *folderFlags, copyOf *string) error {
	given, err := flags.load(cmd)
	if err != nil {
		return err
	}
	meshSecret, err := flags.secret(warnOfMode(cmd))
	if errors.Is(err, errNoSecret) {
		return fmt.Errorf("%w: give --secret-file, or put the mesh's secret back in %s", err, flags.dir)
	} else if err != nil {
		return err
	}
	folder, err := disk.OS(flags.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	keys, err := member.Recover(folder, cmp.Or(*copyOf, flags.id), meshSecret, rand.Uint32(), log)
	if err != nil {
		return fmt.Errorf("recover %s: %w", flags.dir, err)
	}
	if err := given.Remember(folder, "id"); err != nil {
		return err
	}
	return printLine(cmd, "Node %s now counts as having the whole store, with %s. Start it, and then restore a backup if you have one.",
		flags.id, console.Count(int64(keys), "key"))
}
