package scenario

import (
	"reflect"
	"slices"
	"testing"
)

func TestFullScenariosHaveTheirSizeAndRoomOnEveryLink(t *testing.T) {
	for seed := range uint64(100) {
		for _, scale := range []float64{1, 0.2, LeastScale} {
			s := RandomFull(seed, scale)
			if read, err := Parse(s.YAML()); err != nil || !reflect.DeepEqual(read, s) {
				t.Fatalf("%s does not read back (%v):\n%s", s.Name, err, s.YAML())
			}
			keys := 0
			for _, class := range s.Load.Classes {
				keys += class.Keys
			}
			if len(s.Nodes()) != int(400*scale) || s.Load.WritesPerS != 30_000*scale || float64(keys) < 2e6*scale {
				t.Errorf("%s has %d nodes, %d keys and %v writes a second", s.Name, len(s.Nodes()), keys, s.Load.WritesPerS)
			}
			if slices.ContainsFunc(s.Links, func(l Link) bool { return l.Mbit < 2.5*s.Load.FeedMbit() }) {
				t.Errorf("%s has a link with no room for %.0f Mbit/s of writes", s.Name, s.Load.FeedMbit())
			}
		}
	}
}
