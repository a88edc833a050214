package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/internal/bulk"
	"atoll/internal/console"
	"atoll/internal/sheet"
)

func newConflictsCommand() *cobra.Command {
	cmd := newConflictListCommand("conflicts [PREFIX]", "List, restore or dismiss the values that lost a merge")
	cmd.AddCommand(newConflictListCommand("list [PREFIX]", "List the values that lost a merge"),
		newVerdictCommand("restore", "Make a value that lost the key's value again", "Restored.", (*client.Client).Restore),
		newVerdictCommand("dismiss", "Take a value that lost out of the key's history", "Dismissed.", (*client.Client).Dismiss))
	return cmd
}

func newConflictListCommand(use, short string) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.MaximumNArgs(1)}
	asJSON := cmd.Flags().Bool("json", false, "print each conflict as a line of JSON")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		found := false
		err := bulk.Histories(ctx, c, optional(args), func(h bulk.History) error {
			if found = true; *asJSON {
				return printLosersJSON(cmd, h)
			}
			text := console.Text(h.Key) + " = " + console.Value(h.Value, h.Exists)
			for _, loser := range h.Losers {
				text += fmt.Sprintf("\n  lost: %s\n    written on %s at %s\n    version %s",
					console.Value(loser.Value, loser.Exists), loser.Node, loser.Time.Format(time.RFC3339), loser.Version)
			}
			return printLine(cmd, "%s", text)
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

func printLosersJSON(cmd *cobra.Command, h bulk.History) error {
	for _, loser := range h.Losers {
		err := printJSON(cmd, struct {
			sheet.Pair
			Deleted bool      `json:"deleted"`
			Version string    `json:"version"`
			Time    time.Time `json:"time"`
			Node    string    `json:"node"`
		}{sheet.PairOf(h.Key, loser.Value, loser.Exists), !loser.Exists, loser.Version, loser.Time, loser.Node})
		if err != nil {
			return err
		}
	}
	return nil
}

func newVerdictCommand(verb, short, done string, act func(c *client.Client, ctx context.Context, key, version string) (bool, error)) *cobra.Command {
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
		if found, err := act(c, ctx, key, version); err != nil {
			return err
		} else if !found {
			return fmt.Errorf("%s has no conflict with version %s", console.Text(key), console.Text(version))
		}
		return printLine(cmd, "%s", done)
	}).completeConflicts()
	return cmd
}
