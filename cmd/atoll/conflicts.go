package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/cmd/atoll/console"
	"atoll/internal/api/sheet"
)

func newConflictsCommand() *cobra.Command {
	cmd := newConflictListCommand("conflicts [PREFIX]", "List, restore or dismiss the values that lost a merge")
	cmd.AddCommand(newConflictListCommand("list [PREFIX]", "List the values that lost a merge"),
		newRestoreConflictCommand(), newRestoreStreamCommand(), newVerdictCommand("dismiss", "Take a value that lost out of the key's history", dismiss))
	return cmd
}

// A verdict settles one conflict. It returns what to print, or nothing if there is no such conflict.
type verdict func(ctx context.Context, c *client.Client, key, version string) (done string, err error)

func dismiss(ctx context.Context, c *client.Client, key, version string) (string, error) {
	if found, err := c.Dismiss(ctx, key, version); !found {
		return "", err
	}
	return "Dismissed.", nil
}

func newRestoreConflictCommand() *cobra.Command {
	var seen string
	var cmd *cobra.Command
	cmd = newVerdictCommand("restore", "Make a value that lost the key's value again", func(ctx context.Context, c *client.Client, key, version string) (string, error) {
		const done = "Restored. If the key had another value, that is now a conflict."
		switch {
		case cmd.Flags().Changed("if-version"):
		case optional(cmd.Flags().Args()[1:]) == "": // the only conflict may be what the last run replaced
			reply, err := c.Do(ctx, "ATOLL.RESTORELOSER", key, version)
			if err == nil && reply != int64(1) {
				err = fmt.Errorf("nothing to do: %s has no conflict but a value that a restore replaced; to undo that restore, add the version %s", console.Text(key), version)
			}
			return done, err
		default:
			if found, err := c.Restore(ctx, key, version); !found {
				return "", err
			}
			return done, nil
		}
		restored, err := c.RestoreIfVersion(ctx, key, seen, version)
		if err == nil && !restored {
			err = fmt.Errorf("not restored: %s has changed, or has no conflict with version %s", console.Text(key), console.Text(version))
		}
		return "Restored.", err
	})
	cmd.Long += "\n\nThe value that it replaces becomes a conflict, unless you name it with --if-version.\nTo undo a restore, give VERSION."
	// Keeps a restore from replacing a value that its user has not seen; that gain was not measured. Off, since the
	// replaced value is then dropped, not kept as a conflict. Give it after reading the key. See
	// journal/decisions/versions-and-restores.md.
	cmd.Flags().StringVar(&seen, "if-version", "", "fail unless the key still has this `version`, from \"atoll get --json\", and drop that value")
	return cmd
}

func newRestoreStreamCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore-stream KEY", Short: "Bring back all of a stream that lost, with its groups", Args: cobra.ExactArgs(1)}
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if err := bulk.RestoreStream(ctx, c, args[0]); err != nil {
			return err
		}
		return printLine(cmd, "Restored. If the key had another type, its value is now a conflict.")
	}).completeKeys(1)
	return cmd
}

func newConflictListCommand(use, short string) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.MaximumNArgs(1)}
	// Gives output for programs; that gain was not measured. Off, since people read the default. Give it in a script. No
	// journal entry covers it.
	asJSON := cmd.Flags().Bool("json", false, "print each conflict as a line of JSON")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		found := false
		err := bulk.Histories(ctx, c, optional(args), func(h client.Dump) error {
			if found = true; *asJSON {
				return printLosersJSON(cmd, h)
			}
			var text strings.Builder
			text.WriteString(console.Text(h.Key) + " = " + describeValue(h.Type, h.Value, h.Exists))
			for _, loser := range h.Conflicts {
				fmt.Fprintf(&text, "\n  lost: %s\n    written on %s at %s\n    version %s",
					describeLoser(loser), loser.Node, loser.Time.Format(time.RFC3339), loser.Version)
			}
			return printLine(cmd, "%s", text.String())
		})
		switch {
		case err != nil || *asJSON:
		case found:
			cmd.PrintErrln("To settle one: atoll conflicts restore|dismiss KEY [VERSION]")
		default:
			cmd.PrintErrln("No conflicts.")
		}
		return err
	}).completeKeys(1)
	return cmd
}

// describeValue gives the type of a collection in the place of its value.
func describeValue(kind, value string, exists bool) string {
	if kind != "" {
		return "(a " + kind + ")"
	}
	return console.Value(value, exists)
}

func describeLoser(c client.Conflict) string {
	text := console.Value(c.Value, c.Exists)
	if c.Type == "set" && c.Exists {
		text = "(added)"
	}
	if c.Type != "" {
		text += fmt.Sprintf(" for %s in the %s", console.Text(c.Member), c.Type)
	}
	return text
}

func printLosersJSON(cmd *cobra.Command, h client.Dump) error {
	for _, loser := range h.Conflicts {
		err := printJSON(cmd, struct {
			sheet.Pair
			sheet.JSONMember
			Deleted bool      `json:"deleted"`
			Version string    `json:"version"`
			Time    time.Time `json:"time"`
			Node    string    `json:"node"`
		}{sheet.PairOf(h.Key, loser.Value, loser.Exists), sheet.Member{Type: loser.Type, Name: loser.Member}.JSON(), !loser.Exists, loser.Version, loser.Time, loser.Node})
		if err != nil {
			return err
		}
	}
	return nil
}

func newVerdictCommand(verb, short string, act verdict) *cobra.Command {
	cmd := &cobra.Command{
		Use:   verb + " KEY [VERSION]",
		Short: short,
		Long:  short + ". VERSION may be left out if the key has one conflict.",
		Args:  cobra.RangeArgs(1, 2),
	}
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		key, version := args[0], optional(args[1:])
		if version == "" {
			losers, err := c.Conflicts(ctx, key)
			if err != nil {
				return err
			} else if len(losers) != 1 {
				return fmt.Errorf(`%s has %s; "atoll conflicts" lists them with their versions`, console.Text(key), console.Count(len(losers), "conflict"))
			}
			version = losers[0].Version
		}
		done, err := act(ctx, c, key, version)
		if err != nil {
			return err
		} else if done == "" {
			return fmt.Errorf("%s has no conflict with version %s", console.Text(key), console.Text(version))
		}
		return printLine(cmd, "%s", done)
	}).completeConflicts()
	return cmd
}
