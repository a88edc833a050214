package sim

import (
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// startWithoutTheLender cuts site b's power and link, and starts all its nodes but b-0, the keeper that its caches use.
func (b bench) startWithoutTheLender() {
	b.killAll(b.machines[3:]...)
	b.Do("{do: split, sides: [[a], [b]]}")
	b.startAll(scenario.DiskKept, b.machines[4:]...)
}

func (b bench) bringTheLenderBack() {
	b.Start(b.Machine("b-0"), scenario.DiskKept)
	b.Do("{do: heal}")
}

func TestACacheThatHadShownNothingNewServesThroughAnotherKeeperAfterACrash(t *testing.T) {
	for name, meanwhile := range map[string]func(bench){
		"it is read":      func(b bench) { b.wantRead("b-4", "k", "new") },
		"others write on": func(b bench) { b.set("b-1", "busy", "1") },
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.set("b-4", "k", "new")
				for end := b.now + 4*time.Second; b.now < end; b.Run(100 * ms) {
					meanwhile(b)
				}
				b.startWithoutTheLender()
				b.Run(6 * time.Second)
				b.wantOn([]string{"b-4"}, "k", "new")
				b.bringTheLenderBack()
			})
		})
	}
}

func TestACacheThatHasRestedNamesItsLenderAgainBeforeItShowsNews(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("b-4", "k", "old")
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a, b-0, b-4], [rest]]}")
		b.set("b-0", "k", "new")
		b.wantRead("b-4", "k", "new")
		b.startWithoutTheLender()
		b.servesOnly("b-4", "k", "new", 8*time.Second)
		b.bringTheLenderBack()
		b.awaitValues("k", "new")
	})
}

func TestABusyCacheThatWasStoppedServesThroughAnotherKeeper(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("b-4", "k", "old")
		b.set("b-4", "k", "new")
		b.stop(b.Machine("b-4"))
		b.startWithoutTheLender()
		b.Run(6 * time.Second)
		b.wantOn([]string{"b-4"}, "k", "new")
		b.bringTheLenderBack()
	})
}

func TestAStoppedCacheDoesNotGoBackOnItsLastAnswer(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.splitWithOld("[[a], [b]]")
		b.set("b-4", "calm", "1")
		b.set("b-4", "k", "new")
		b.stop(b.Machine("b-4"))
		b.Do("{do: split, sides: [[a, b-4], [rest]]}")
		b.Start(b.Machine("b-4"), scenario.DiskKept)
		b.servesOnly("b-4", "k", "new", 8*time.Second)
		b.Do("{do: heal}")
		b.awaitValues("k", "new")
	})
}

// To the nodes that start, this looks like a run in which the cache went on to show a write that only b-0 had synced.
func TestOpenABusyCacheThatCrashesRefusesWhileItsKeeperAndItsHostAreAway(t *testing.T) {
	t.Parallel()
	unjudged(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("b-4", "k", "new")
		b.Run(500 * ms)
		b.startWithoutTheLender()
		b.Run(8 * time.Second)
		b.wantRead("b-1", "k", "new")
		got := b.values(b.Machine("b-4"), "k")
		b.expectFailure(len(got) == 0, "b-1 has all that b-4 has shown, and b-4 gives %v", got)
	})
}

// The host's word excuses the site from the write, since that was not due yet. But the cache had shown it.
func TestACacheThatCrashedDoesNotGoBackWhileAMergeBringsWhatItShowed(t *testing.T) {
	t.Parallel()
	unjudged(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("b-4", "k", "old")
		b.Run(4 * time.Second)
		b.set("b-4", "calm", "1")
		b.Run(100 * ms)
		b.Do("{do: split, sides: [[a, b-0, b-4], [rest]]}")
		b.set("b-4", "k", "new")
		b.startWithoutTheLender()
		b.fill("a-0")
		b.Run(6 * time.Second)
		b.Do("{do: link, name: ab, mbit: 1}")
		b.Do("{do: heal}")
		b.servesOnly("b-4", "k", "new", 10*time.Second)
		b.wantRead("b-4", "k", "new")
	})
}
