package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"atoll/cmd/atoll/bulk"
)

func TestPartOfAWriteIsSavedOnlyOnRequest(t *testing.T) {
	var warnings strings.Builder
	cmd, torn := new(cobra.Command), bulk.Saved{Partial: 1, FirstPartial: []string{"left"}}
	cmd.SetErr(&warnings)
	if err := new(saveFlags).judge(cmd, bulk.Saved{}); err != nil {
		t.Errorf("a whole file got %v", err)
	}
	if err := new(saveFlags).judge(cmd, torn); err == nil || !strings.Contains(err.Error(), `"left"`) || warnings.Len() > 0 {
		t.Errorf("part of a write got %v and %q", err, &warnings)
	}
	if err := (&saveFlags{asIs: true}).judge(cmd, torn); err != nil || !strings.Contains(warnings.String(), `"left"`) {
		t.Errorf("with --as-is it got %v and %q", err, &warnings)
	}
}
