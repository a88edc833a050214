package cache

import (
	"fmt"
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

func TestALargeSitesCachesShareItsKeepers(t *testing.T) {
	ids := []string{"k1", "k2", "k3"}
	for _, c := range []struct {
		caches  int
		standby string
		want    []string
	}{
		{cachesPerKeeper, "", []string{"k3"}},
		{2 * cachesPerKeeper, "", []string{"k2", "k3"}},
		{4 * cachesPerKeeper, "", ids},
		{4 * cachesPerKeeper, "k2", []string{"k1", "k3"}},
	} {
		var members []view.Advert
		for _, id := range ids {
			members = append(members, view.Advert{ID: id, Standing: view.Ready, DiskOK: true})
		}
		for i := range c.caches {
			members = append(members, view.Advert{ID: fmt.Sprint("c", i), Cache: true})
		}
		served := map[string]int{}
		for _, m := range members[len(ids):] {
			served[ChooseKeeper(view.Of(m.ID, members...), ids, "host", c.standby, "", nil).ID]++
		}
		for _, id := range c.want {
			if len(served) != len(c.want) || served[id] < c.caches/len(c.want)*2/3 {
				t.Errorf("%d caches chose %v, and not %v in like shares", c.caches, served, c.want)
			}
		}
	}
}
