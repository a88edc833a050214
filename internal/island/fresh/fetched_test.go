package fresh

import (
	"testing"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
)

// An opening calls records foreign if they follow foreign ones in a log, and another island has them too.
// That must excuse none that this island has saved itself, or has taken over.
func TestAnIslandsOwnRecordsAfterAGapAreNotExcusedByAnothersCopy(t *testing.T) {
	ours := frontier.Of(frontier.Range{Origin: 1, First: 21, Last: 30})
	mine := upTo(1, 10).Union(ours)
	for name, open := range map[string]func(first *epoch.Opening) *epoch.Opening{
		"saved, and in no proof yet": func(first *epoch.Opening) *epoch.Opening {
			o := opening(2, "b0", unsealed(first, "b0", upTo(1, 10)))
			o.Start = frontier.Dot{Origin: 1, Seq: 21}
			return o
		},
		"taken over": func(first *epoch.Opening) *epoch.Opening { return opening(2, "b0", unsealed(first, "b0", mine)) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			first := g.Following()
			g.see(siteB)
			o := open(first)
			g.follow(o, o.Inherited())
			g.run(3 * MaxAge)
			g.holds = mine
			g.merge(first, upTo(1, 30))
			g.run(2 * MaxAge)
			g.want(false, upTo(1, 10), "without them")
			g.want(true, mine, "without the other island's")
		})
	}
}
