package cache

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/mesh/view"
)

func TestAKeeperThatKeepsLaggingRestsForLonger(t *testing.T) {
	var j Judge
	now := time.Hour
	if got := j.Step(now, Symptoms{Cut: true}); got != view.Lagging {
		t.Fatalf("before it has caught up, it is %v", got)
	}
	var rests []time.Duration
	lapse := func() {
		for _, lag := range []time.Duration{2100 * time.Millisecond, 1900 * time.Millisecond} {
			if got := j.Step(now, Symptoms{Lag: lag, Hosted: true}); got != view.Lagging {
				t.Fatalf("with a lag of %v it is %v", lag, got)
			}
		}
		began := now
		for ; j.Step(now, Symptoms{Hosted: true}) != view.KeepingUp; now += time.Second {
		}
		rests = append(rests, (now-began)/time.Second)
	}
	j.Step(now, Symptoms{Hosted: true})
	if got := j.Step(now, Symptoms{Lag: time.Minute}); got != view.KeepingUp {
		t.Errorf("with no host it is %v", got)
	}
	for range 6 {
		lapse()
	}
	now += 2 * time.Minute
	if lapse(); !slices.Equal(rests, []time.Duration{0, 8, 16, 32, 60, 60, 0}) {
		t.Errorf("it rests for %d s", rests)
	}
}

func TestACacheTakesAKeeperThatLagsForALostOne(t *testing.T) {
	const up, resting, lagging = view.KeepingUp, view.Resting, view.Lagging
	ids := []string{"host", "standby", "third", "far"}
	for _, c := range []struct {
		fitness [4]view.Fitness
		want    string
	}{
		{[...]view.Fitness{up, up, lagging, up}, "standby"},
		{[...]view.Fitness{up, up, resting, up}, "standby"},
		{[...]view.Fitness{up, lagging, lagging, up}, "host"},
		{[...]view.Fitness{up, lagging, resting, up}, "third"},
		{[...]view.Fitness{lagging, lagging, lagging, up}, "third"}, // the link is needed to catch up
	} {
		members := []view.Advert{{ID: "me"}}
		for i, id := range ids {
			members = append(members, view.Advert{ID: id, Standing: view.Ready, DiskOK: true, Fitness: c.fitness[i]})
		}
		members[4].Site = "other"
		if got := ChooseKeeper(view.Of("me", members...), ids, "host", "standby"); got.ID != c.want {
			t.Errorf("of %v it chose %s, not %s", c.fitness, got.ID, c.want)
		}
	}
}
