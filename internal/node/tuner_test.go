package node

import (
	"slices"
	"testing"
	"time"
)

func TestTheLoopDoesNotWaitForAChangeOfThreads(t *testing.T) {
	var applied []int
	collected := make(chan struct{})
	tuner := &tuner{throttle: throttle{threads: 1, limit: 8}, sweeper: sweeper{due: time.Hour}, apply: func(threads int) int {
		select {
		case <-collected:
		case <-time.After(5 * time.Second):
			t.Error("the loop has waited for a collection")
		}
		applied = append(applied, threads)
		return 0
	}}
	tuner.step(0, false, true)
	tuner.step(0, true, true)
	close(collected)
	if tuner.close(); !slices.Equal(applied, []int{1, 8}) {
		t.Errorf("the threads were %v", applied)
	}
}
