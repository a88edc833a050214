package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/console"
)

func newForgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget NODE...",
		Short: "Tell the mesh that a stopped node is retired",
		Long: `Takes a node out of the mesh's status and warnings. Every node hears of it, and
another island does at the next merge. It refuses a node that is running here,
or whose folder may have the last copy of some writes.

No data is removed. If the node ever returns, it is a member again, and its
writes merge as usual. To keep it out, change the secret.

A node that is off looks like one that runs on out of reach. So its folder stays
unaccounted for, and ATOLL.OUTCOME may stay UNKNOWN, until you give --lost. That
also goes for the old folder of a node that is running on a new one. Deleted keys
keep their room until each forgotten node has had --lost.`,
		Args: cobra.MinimumNArgs(1),
	}
	// Lets ATOLL.OUTCOME say NOT_SAVED again after a node has died or retired; that gain was not measured. Off, since the answer
	// could be false if the folder still exists. Give it once the disk is known to be destroyed. See
	// journal/bugs/unaccounted-folders.md.
	lost := cmd.Flags().Bool("lost", false, "vouch that the folder is gone for good, and that no node joined through it unseen")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, ids []string) (failed error) {
		for _, id := range ids {
			command, done := []any{"ATOLL.FORGET", id}, "Forgot %s."
			if *lost {
				command, done = append(command, "LOST"), "Wrote off the lost folder of %s."
			}
			switch news, err := c.Do(ctx, command...); {
			case err != nil:
				failed = errors.Join(failed, err)
			case news == int64(0):
				failed = errors.Join(failed, printLine(cmd, "%s was forgotten already.", id))
			default:
				failed = errors.Join(failed, printLine(cmd, done, id))
			}
		}
		s, err := fetchStatus(ctx, c)
		if err == nil && len(s.Unaccounted) > 0 {
			err = printLine(cmd, "%s", console.Unaccounted(s.Unaccounted))
		}
		return errors.Join(failed, err)
	}).completeAbsentNodes()
	return cmd
}
