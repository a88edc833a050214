package main

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"atoll/internal/data/status"
	"atoll/test/drill/meshtest"
)

// A mergingNode has just started, and learns of its island's merge when it first serves a read.
type mergingNode struct {
	served bool
	began  time.Time
	takes  time.Duration
	chunks func(seconds int) int
}

func (n *mergingNode) Do(_ context.Context, command ...any) (any, error) {
	if command[0] != "ATOLL.MESH" {
		n.served = true
		return nil, nil
	}
	var s status.Status
	if age := time.Since(n.began); n.served && age < n.takes {
		s.Merging, s.Merges = true, []status.Merge{{Node: "slow", ChunksDone: n.chunks(int(age.Seconds()))}}
		if age < 5*time.Second {
			s.Merges = append(s.Merges, status.Merge{Node: "quick", ChunksDone: 1000})
		}
	}
	text, err := json.Marshal(s)
	return string(text), err
}

func TestAJobOnAllKeysWaitsForAMergeWhileItMakesProgress(t *testing.T) {
	for name, c := range map[string]struct {
		takes, waits time.Duration
		chunks       func(seconds int) int
	}{
		"a short one":      {10 * time.Second, 10 * time.Second, func(int) int { return 0 }},
		"on a thin link":   {time.Hour, time.Hour, func(s int) int { return s / 30 }},
		"it stands still":  {time.Hour, mergePatience, func(int) int { return 7 }},
		"it keeps failing": {time.Hour, 9*time.Second + mergePatience, func(s int) int { return s % 10 }},
	} {
		synctest.Test(t, func(t *testing.T) {
			var warnings strings.Builder
			cmd, node := new(cobra.Command), &mergingNode{began: time.Now(), takes: c.takes, chunks: c.chunks}
			cmd.SetErr(&warnings)
			meshtest.Must(t, awaitWholeIsland(t.Context(), cmd, node, ""))
			waited, warned := time.Since(node.began).Truncate(time.Second), strings.Contains(warnings.String(), "a merge is under way")
			if waited != c.waits || warned != (c.waits < c.takes) {
				t.Errorf("%s: it waited %v, and printed %q", name, waited, &warnings)
			}
		})
	}
}
