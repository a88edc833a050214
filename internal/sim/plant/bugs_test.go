package main

import (
	"path"
	"testing"
)

func TestEveryBugStillCompiles(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			overlay, err := b.overlay("../../..", t.TempDir())
			if err == nil {
				err = runGo("build", overlay, "atoll/internal/"+path.Dir(b.file))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}
