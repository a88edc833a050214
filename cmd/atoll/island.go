package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"atoll/cmd/atoll/console"
)

// mergePatience is how long to wait for a merge that shows no progress.
const mergePatience = time.Minute

// awaitWholeIsland lets a merge reach the node before a job on all keys. If the
// node may still lack another island's writes, it prints a warning that ends with risk.
func awaitWholeIsland(ctx context.Context, cmd *cobra.Command, c commander, risk string) error {
	served, furthest := false, map[string]int{}
	for deadline := time.Now().Add(mergePatience); ; time.Sleep(statusPoll) {
		s, err := fetchStatus(ctx, c)
		if err != nil {
			return err
		}
		for _, m := range s.Merges {
			if m.ChunksDone > furthest[m.Node] { // a transfer that only keeps starting again is no progress
				furthest[m.Node], deadline = m.ChunksDone, time.Now().Add(mergePatience)
			}
		}
		// A node that has yet to serve may not know of a merge, and a cache learns of one only from an answer.
		if unaware := !served && !s.Partial; unaware || s.Merging && time.Now().Before(deadline) {
			_, _ = c.Do(ctx, "EXISTS", "") // the job meets any refusal again
			served = true
			continue
		}
		if len(s.Nodes) > s.Members {
			cmd.PrintErrf("warning: this node cannot reach %s, so %s\n", console.Count(len(s.Nodes)-s.Members, "node"), risk)
		}
		if s.Merging {
			cmd.PrintErrf("warning: a merge is under way, so %s\n", risk)
		}
		return nil
	}
}
