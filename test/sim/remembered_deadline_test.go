package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/glob"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// Only the cache has the value when it changes sides, so its new keeper cannot see that the deadline has passed.
func TestACacheServesNoValueThatItRemembersPastItsDeadline(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]cache.Read{
		"key":     {Keys: [][]byte{[]byte("login")}},
		"listing": {Query: &store.Query{Listing: store.Keys, Match: glob.NewSet("login"), Limit: 20}},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
				b.splitWithOld("[[a], [b]]")
				b.save("a-2", lasting(plainSet("login", "v"), 2*time.Second))
				b.Do("{do: split, sides: [[a-0, a-1], [a-2], [b]]}")
				b.Run(5 * time.Second)
				b.Do("{do: split, sides: [[a-0, a-1], [rest]]}")
				answers, late := 0, 0
				for end := b.now + 6*time.Second; b.now < end; b.Run(10 * ms) {
					b.Machine("a-2").Read(&cache.Read{Keys: read.Keys, Query: read.Query, Done: func(a cache.Answer) {
						if a.Refusal.Given() {
							return
						}
						if answers++; a.Page == nil && a.Infos[0].Exists ||
							a.Page != nil && slices.ContainsFunc(a.Page.Entries, func(e store.Entry) bool { return !e.Event.Removes() }) {
							late++
						}
					}})
				}
				if answers == 0 || late > 0 {
					b.t.Errorf("%d of %d answers had the value", late, answers)
				}
				b.Mend()
			})
		})
	}
}
