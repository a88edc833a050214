package order_test

import (
	"maps"
	"testing"

	"atoll/internal/island/order"
)

// The collection is born under a clock that is ahead, and the SET is timed between its two members.
func TestAMemberThatIsTimedBeforeItsCollectionsBirthMergesAlikeEverywhere(t *testing.T) {
	for _, add := range []string{"SADD k", "ZADD k 1", "RPUSH k", "XADD k * f"} {
		p := newPairs(t, "")
		fast, setter := order.NewSite(2, startAt, p.scripts), order.NewSite(3, startAt, p.scripts)
		fast.Run(startAt+86_400_000, firstNode, opsOf(t, add+" first"))
		adder := order.NewSite(5, firstAt, p.scripts, fast)
		adder.Run(firstAt, firstNode, opsOf(t, add+" second"))
		setter.Run(secondAt, otherNode, opsOf(t, "SET k text"))
		for _, sides := range [][]order.Site{{adder, setter}, {setter, adder}} {
			if got := factsOf(order.NewSite(4, secondAt, p.scripts, sides...)); !maps.Equal(got, factsOf(adder)) {
				t.Errorf("%s: got %v, want %v", add, got, factsOf(adder))
			}
		}
	}
}
