package main

import (
	"path"
	"testing"

	"atoll/test/testpace"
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

func TestEachScriptCatchesItsBug(t *testing.T) {
	testpace.Long(t)
	t.Chdir("../../..")
	found := 0
	for _, b := range bugs {
		script := scripts[b.name]
		if script == "" {
			continue
		}
		found++
		program, err := b.build(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		if !fails(program, script) {
			t.Errorf("%s passes with %s", script, b.name)
		}
	}
	if found != len(scripts) {
		t.Error("a script is for a bug that is not listed")
	}
}
