// Command atoll runs a node of an Atoll mesh, or a whole mesh on one machine.
package main

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func main() {
	cobra.EnableCommandSorting = false
	if err := newRootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "atoll:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "atoll",
		Short:         "A shared key-value store for a mesh that keeps splitting and merging",
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, cmd.CommandPath())
	})
	root.AddCommand(newInitCommand(), newServeCommand(), newSecretCommand(), newUpCommand(), newFaultCommand(), newDrillCommand())
	root.AddCommand(newLayoutCommand(), newPreloadCommand(), newLoadCommand(), newCheckCommand())
	return root
}

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
