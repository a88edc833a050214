package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/console"
	"atoll/internal/data/status"
)

const statusPoll = 250 * time.Millisecond

// A commander is the part of a client.Client that sends one command.
type commander interface {
	Do(ctx context.Context, command ...any) (any, error)
}

func fetchStatus(ctx context.Context, c commander) (*status.Status, error) {
	return status.FromReply(c.Do(ctx, "ATOLL.MESH"))
}

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say how the mesh is doing, and what to do about it",
		Long: `Describes the mesh as one node sees it, with advice on anything that is wrong.
Fails if that node cannot serve its apps.`,
		Example: "  systemctl restart atoll && atoll status --wait 2m",
		Args:    cobra.NoArgs,
	}
	// Gives output for programs; that gain was not measured. Off, since people read the default. Give it in a script. No
	// journal entry covers it.
	asJSON := cmd.Flags().Bool("json", false, "print the JSON of GET /v1/status")
	// Shows each node's state; that gain was not measured. Off, since a large mesh fills the screen. Give it to look for
	// one node. No journal entry covers it.
	all := cmd.Flags().Bool("nodes", false, "list every node")
	// Tells a script when the next node may stop; that gain was not measured. Off, since a status should come at once.
	// Give it between the steps of a rolling restart or a retirement. See journal/bugs/retiring-loses-writes.md.
	wait := cmd.Flags().Duration("wait", 0, "wait up to this long for the node to serve, its island's keepers to catch up, and host and standby to have all that it holds")
	node := clientCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		s, err := fetchStatus(ctx, c)
		if err != nil {
			return err
		}
		info, err := c.Do(ctx, "INFO", "atoll")
		if err != nil && *wait > 0 { // only a wait needs it, and a user may lack that right
			return err
		}
		var verdict error
		if why := console.Unsettled(s, strings.Contains(fmt.Sprint(info), "atoll_settled:1")); why != "" && *wait > 0 {
			if *wait > statusPoll {
				return errors.New(why)
			}
			verdict = fmt.Errorf("not settled in time: %s", why)
		} else if len(s.Warnings) > 0 && s.Warnings[0].Severity == status.Critical {
			verdict = errors.New("this node cannot serve its apps fully")
		}
		if *asJSON {
			return errors.Join(printJSON(cmd, s), verdict)
		}
		return errors.Join(console.PrintStatus(cmd.OutOrStdout(), s, *all), verdict)
	})
	// A node that is starting has no port yet, so waiting covers the connection too.
	attempt := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := node.options(cmd); err != nil {
			return err
		}
		for deadline := time.Now().Add(*wait); *wait > statusPoll; *wait = max(time.Until(deadline), 1) {
			if err := attempt(cmd, args); err == nil || errors.Is(err, client.ErrAuth) || errors.Is(err, context.Canceled) {
				return err
			}
			time.Sleep(statusPoll)
		}
		return attempt(cmd, args)
	}
	return cmd
}
