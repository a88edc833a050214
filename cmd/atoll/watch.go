package main

import (
	"context"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/console"
	"atoll/internal/api/sheet"
)

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print the keys with a prefix, and then their changes",
		Long: `Prints each key and its value, with a tab between, until Ctrl-C. If the node is
lost or cut off, it says so, waits, and then prints what has changed.`,
		Args: cobra.MaximumNArgs(1),
	}
	// Gives output for programs; that gain was not measured. Off, since people read the default. Give it in a script. No
	// journal entry covers it.
	asJSON := cmd.Flags().Bool("json", false, "print each event as a line of JSON")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		for event, err := range c.Watch(ctx, optional(args)) {
			if ctx.Err() != nil {
				return nil
			}
			if err == nil {
				err = printEvent(cmd, event, *asJSON)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}).completeKeys(1)
	return cmd
}

func printEvent(cmd *cobra.Command, e client.Event, asJSON bool) error {
	line := struct {
		Event string `json:"event"`
		sheet.Pair
		Type    string `json:"type,omitempty"`
		Version string `json:"version,omitempty"`
		Cause   string `json:"cause,omitempty"`
	}{Type: e.Type, Version: e.Version}
	switch e.Kind {
	case client.Synced:
		if line.Event = "synced"; !asJSON {
			cmd.PrintErrln("Up to date; changes follow.")
		}
	case client.Interrupted:
		if line.Event, line.Cause = "interrupted", unprefixed(e.Cause); !asJSON {
			cmd.PrintErrln("Interrupted, so these values may be out of date:", line.Cause)
		}
	default:
		exists := e.Kind == client.Changed
		if !asJSON {
			return printLine(cmd, "%s\t%s", console.Text(e.Key), describeValue(e.Type, e.Value, exists))
		}
		if line.Event, line.Pair = "deleted", sheet.PairOf(e.Key, e.Value, exists && e.Type == ""); exists {
			line.Event = "value"
		}
	}
	if !asJSON {
		return nil
	}
	return printJSON(cmd, line)
}
