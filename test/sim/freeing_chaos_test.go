package sim

import "testing"

// TestFreeingChaos has keys that are deleted, freed and written again between the faults.
func TestFreeingChaos(t *testing.T) {
	sweep(t, max(1, *seedCount/2), (*storm).freeingFaults, restingKeys)
}

func TestFreeingOnBadDisks(t *testing.T) {
	sweep(t, max(1, *seedCount/8), (*storm).diskFaults, restingKeys)
}
