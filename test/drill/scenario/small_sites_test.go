package scenario

import (
	"reflect"
	"testing"
)

func TestInventedFleetsAreValidAndEndWhole(t *testing.T) {
	for seed := range uint64(20) {
		s := SmallSites(seed, 0)
		if back, err := Parse(s.YAML()); err != nil || !reflect.DeepEqual(back, s) {
			t.Fatalf("seed %d does not survive being written: %v", seed, err)
		}
		away := 0
		for _, e := range s.Events {
			if e.Do == DoKill || e.Do == DoLink && !*e.Up {
				away++
			} else {
				away--
			}
		}
		if away != 0 || len(s.Events) < 20 {
			t.Errorf("seed %d has %d events, and leaves %d faults", seed, len(s.Events), away)
		}
	}
}
