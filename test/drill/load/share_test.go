package load

import (
	"testing"

	"atoll/test/drill/scenario"
)

func TestASitesCachesCoverATwentiethOfTheKeys(t *testing.T) {
	for _, c := range []struct{ keys, caches, least, most int }{{100, 5, 1, 1}, {20_000, 7, 20, 20}, {2_000_000, 43, 97, 200}, {2_000_000, 1, 97, 200}} {
		keys, err := NewKeys([]scenario.Class{{Prefix: "k", Keys: c.keys}}, 50)
		if err != nil {
			t.Fatal(err)
		}
		batches := map[int]bool{}
		for nth := range c.caches {
			share := keys.Sample(3, nth, c.caches)
			for batch := share.First; batch*batchKeys < c.keys; batch += share.Stride {
				batches[batch] = true
			}
		}
		if len(batches) < c.least || len(batches) > c.most {
			t.Errorf("%+v: %d batches", c, len(batches))
		}
	}
}
