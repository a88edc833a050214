package cache

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAGenerationActsLikeAMap(t *testing.T) {
	type entry struct {
		state []byte
		at    time.Duration
	}
	rapid.Check(t, func(t *rapid.T) {
		var g generation
		model := map[string]entry{}
		keys := rapid.StringMatching(`[a-d]{0,3}`)
		for at := range time.Duration(rapid.IntRange(0, 300).Draw(t, "puts")) {
			key, state := keys.Draw(t, "key"), rapid.SliceOfN(rapid.Byte(), 1, 40).Draw(t, "state")
			model[key] = entry{state, at}
			switch rapid.IntRange(0, 9).Draw(t, "how") {
			case 0:
				g.put([]byte(key), state, at)
			case 1:
				g.add([]byte(key), state, at, 1000)
			default:
				g.add([]byte(key), state, at, 1000)
				continue
			}

			key = keys.Draw(t, "asked")
			want, known := model[key]
			if got, at := g.get([]byte(key)); (got != nil) != known || !bytes.HasPrefix(got, want.state) || at != want.at {
				t.Fatalf("%q is %x from %d, want %+v", key, got, at, want)
			}
		}
		var listed []string
		for key := range g.all() {
			listed = append(listed, string(key))
		}
		if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(maps.Keys(model))) {
			t.Fatalf("listed %q", listed)
		}
	})
}

func TestRewritingAKeyDoesNotFillAGeneration(t *testing.T) {
	var g generation
	for i := range 10_000 {
		g.put([]byte("hot"), make([]byte, 20+i%100), 0)
	}
	if g.bytes() > 1000 {
		t.Errorf("one key takes %d bytes", g.bytes())
	}
}
