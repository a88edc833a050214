package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"atoll/client"
)

func newForgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget NODE...",
		Short: "Tell the mesh that a stopped node is retired",
		Long: `Takes a node out of the mesh's status and warnings. Every node hears of it, and
another island does at the next merge. It refuses a node that is running here.

No data is removed. If the node ever returns, it is a member again, and its
writes merge as usual. To keep it out, change the secret.`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, ids []string) (failed error) {
		for _, id := range ids {
			switch news, err := c.Do(ctx, "ATOLL.FORGET", id); {
			case err != nil:
				failed = errors.Join(failed, err)
			case news == int64(0):
				failed = errors.Join(failed, printLine(cmd, "%s was forgotten already.", id))
			default:
				failed = errors.Join(failed, printLine(cmd, "Forgot %s.", id))
			}
		}
		return failed
	}).completeAbsentNodes()
	return cmd
}
