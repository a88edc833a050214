package cache

import (
	"testing"

	"atoll/internal/mesh/view"
)

func TestACacheTakesAKeeperThatLagsForALostOne(t *testing.T) {
	const up, slow, lagging = 0, view.Slow, view.Lagging
	ids := []string{"host", "standby", "third", "far"}
	for _, c := range []struct {
		health [4]view.Health
		want   string
	}{
		{[...]view.Health{up, up, lagging, up}, "standby"},
		{[...]view.Health{up, up, slow, up}, "standby"},
		{[...]view.Health{up, lagging, lagging, up}, "host"},
		{[...]view.Health{up, lagging, slow, up}, "third"},
		{[...]view.Health{lagging, lagging, lagging, up}, "third"}, // the link is needed to catch up
	} {
		members := []view.Advert{{ID: "me"}}
		for i, id := range ids {
			members = append(members, view.Advert{ID: id, Standing: view.Ready, DiskOK: true, Health: c.health[i]})
		}
		members[4].Site = "other"
		if got := ChooseKeeper(view.Of("me", members...), ids, "host", "standby", "", nil); got.ID != c.want {
			t.Errorf("of %v it chose %s, not %s", c.health, got.ID, c.want)
		}
	}
}
