// Command atoll runs a node of an Atoll mesh, or a whole mesh on one machine.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"atoll/cmd/atoll/settings"
)

func main() {
	cobra.EnableCommandSorting = false
	if err := newRootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "atoll:", printable(err))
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
		if strings.HasPrefix(err.Error(), "unknown shorthand flag") {
			return fmt.Errorf("%w (put -- before an argument that starts with a dash, or see %s --help)", err, cmd.CommandPath())
		}
		return fmt.Errorf("%w (see %s --help)", err, cmd.CommandPath())
	})
	addGroup(root, "Run a node", newInitCommand(), newServeCommand(), newSecretCommand(), newRecoverCommand())
	addGroup(root, "Use a mesh", newStatusCommand(), newGetCommand(), newSetCommand(), newDelCommand(), newWatchCommand(), newConflictsCommand(),
		newImportCommand(), newExportCommand(), newBackupCommand(), newRestoreCommand(), newCarryCommand(), newForgetCommand())
	addGroup(root, "Try it out", newUpCommand(), newFaultCommand(), newDrillCommand())
	addGroup(root, "Drill on real machines", newLayoutCommand(), newPreloadCommand(), newLoadCommand(), newCheckCommand())
	completeFlags(root)
	// Cobra checks the arguments only of a command that can run.
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		completion.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// unprefixed is an error's text without the name that the client puts first.
func unprefixed(err error) string { return strings.TrimPrefix(err.Error(), "atoll: ") }

// printable is an error's text without the password of any URL. Errors quote what was typed, and end up in logs.
func printable(err error) string { return settings.WithoutLogin(unprefixed(err)) }

// advise adds a line that says what to do about an error.
func advise(err error, advice string) error { return fmt.Errorf("%w\n%s", err, advice) }

func printJSON(cmd *cobra.Command, v any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetEscapeHTML(false)
	return out.Encode(v)
}

func printLine(cmd *cobra.Command, format string, args ...any) error {
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

// optional is a command's one argument, or "".
func optional(args []string) string {
	if len(args) == 0 {
		return ""
	}
	return args[0]
}
