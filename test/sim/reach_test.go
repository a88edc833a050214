package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/test/drill/scenario"
)

// A site that the feed cannot reach serves through the nearest keeper that it does reach.

// deadEnd has a feed of about 2 Mbit/s, of which the isle makes a quarter.
func deadEnd(nodes int) string {
	return strings.ReplaceAll(busyChain(), "nodes: 3", fmt.Sprint("nodes: ", nodes)) + "  reads_per_s: 300\n"
}

// thin leaves the isle with half of the feed's rate.
func (b bench) thin() { b.Do("{do: link, name: yard-isle, mbit: 1}") }

func (b bench) widen() { b.Do("{do: link, name: yard-isle, mbit: 20, up: true}") }

func (b bench) expectOwnCopy(node string, want bool) {
	b.t.Helper()
	if got := b.Machine(node).Node.Store() != nil; got != want {
		b.t.Errorf("that %s serves from its own copy is %v", node, got)
	}
}

func TestASiteThatTheFeedCannotReachKeepsWorking(t *testing.T) {
	underPeak(t, deadEnd(5), func(b bench, p *Peak) {
		p.StartReads()
		epoch := b.Machine("hill-0").Node.Status().Epoch
		for range 2 {
			b.thin()
			b.expectWaits(p, 7*time.Second, electionLimit)
			p.ReadsRefused = 0
			if b.expectWaits(p, 4*time.Second, time.Second); p.ReadsRefused > 0 {
				b.t.Errorf("%d reads were refused", p.ReadsRefused)
			}
			b.expectOwnCopy("isle-0", false)
			b.widen()
			b.expectWaits(p, 6*time.Second, 2*time.Second)
			b.expectOwnCopy("isle-0", true)
		}
		if now := b.Machine("isle-0").Node.Status().Epoch; now != epoch {
			b.t.Errorf("the epoch went from %s to %s", epoch, now)
		}
	})
}

func TestReadsThatAThinLinkCannotCarryHoldUpNoWrite(t *testing.T) {
	mesh := strings.Replace(deadEnd(3), "op: cas", "op: set", 1)
	underPeak(t, mesh, func(b bench, p *Peak) {
		p.StartReads()
		b.thin()
		b.Run(7 * time.Second)
		p.ReadRate *= 40
		b.Run(time.Second)
		p.Reads, p.ReadsRefused = 0, 0
		if b.expectWaits(p, 3*time.Second, 2*time.Second); p.ReadsRefused == 0 || p.ReadsRefused >= p.Reads/4*19/20 {
			b.t.Errorf("%d of the site's %d reads were refused", p.ReadsRefused, p.Reads/4)
		}
		p.ReadRate = 0
		b.widen()
	})
}

// showAhead has a leaf of the isle show and save values that none of the site's copies holds.
func (b bench) showAhead() {
	b.set("hill-1", "theirs", "old")
	b.set("hill-1", "ours", "old")
	b.thin()
	b.Run(10 * time.Second)
	b.set("hill-1", "theirs", "new")
	b.set("isle-4", "ours", "new")
	b.wantRead("isle-4", "theirs", "new")
}

func (b bench) wantRead(node, key, want string) {
	b.t.Helper()
	got, served := "", false
	b.readNow(b.Machine(node), key, func(value string) { got, served = value, true })
	if b.RunUntil(commandLimit, func() bool { return served }); got != want {
		b.t.Fatalf("%s gives %.20q for %s, not %.20q", node, got, key, want)
	}
}

func TestASiteThatIsCutOffBehindAThinLinkKeepsWhatItShowed(t *testing.T) {
	o := light()
	o.CheckpointBytes, o.CacheBytes = 0, 2<<20
	onSeeds(t, deadEnd(5), o, func(b bench) {
		page := strings.Repeat("x", 64<<10)
		pages := 3 * o.CacheBytes / len(page)
		for i := range pages {
			b.set("hill-1", fmt.Sprint("page", i), page)
		}
		p, _ := b.StartPeak()
		b.showAhead()
		for i := range pages { // more than the leaf can remember
			b.wantRead("isle-4", fmt.Sprint("page", i), page)
		}
		b.Do("{do: link, name: yard-isle, up: false}")
		b.expectWaits(p, 12*time.Second, electionLimit)
		for _, m := range b.machines[b.Machine("isle-0").index:] {
			b.wantRead(m.ID, "theirs", "new")
			b.wantRead(m.ID, "ours", "new")
		}
		b.widen()
	})
}

func TestASiteBuildsOnWhatItSavedOverAThinLinkThatThenDies(t *testing.T) {
	underPeak(t, deadEnd(3), func(b bench, p *Peak) {
		b.thin()
		b.Run(8 * time.Second)
		b.save("isle-0", ifAbsent("lock", "first"))
		b.Run(100 * ms)
		b.Do("{do: link, name: yard-isle, up: false}")
		b.Do("{do: kill, node: isle-0}")
		if b.insist("isle-2", ifAbsent("lock", "second")).Status == record.Applied {
			b.t.Error("the site has granted a lock twice")
		}
		b.Run(3 * time.Second)
		b.wantRead("isle-1", "lock", "first")
		b.widen()
		b.Do("{do: start, node: isle-0, disk: kept}")
	})
}

// restartAfterCut cuts the isle off, and restarts all of it after a while.
func (b bench) restartAfterCut(d time.Duration) {
	b.showAhead()
	b.Do("{do: link, name: yard-isle, up: false}")
	b.Run(d)
	site := b.machines[b.Machine("isle-0").index:]
	b.killAll(site...)
	b.startAll(scenario.DiskKept, site...)
}

func TestASiteThatRestartsLongAfterAThinLinkHasDiedServesWhatItShowed(t *testing.T) {
	underPeak(t, deadEnd(5), func(b bench, p *Peak) {
		b.restartAfterCut(12 * time.Second)
		b.Run(electionLimit)
		for _, node := range []string{"isle-0", "isle-4"} {
			b.wantRead(node, "theirs", "new")
			b.wantRead(node, "ours", "new")
		}
		b.widen()
	})
}

func TestASiteThatRestartsAsAThinLinkDiesShowsNothingOlder(t *testing.T) {
	underPeak(t, deadEnd(5), func(b bench, p *Peak) {
		b.restartAfterCut(b.upTo(2 * time.Second))
		b.servesOnly("isle-4", "theirs", "new", 3*time.Second)
		b.widen()
		b.servesOnly("isle-4", "ours", "new", 2*time.Second)
	})
}

func TestAKeeperThatCrashesBehindAThinLinkDoesNotGoBackOnItsWrite(t *testing.T) {
	underPeak(t, deadEnd(5), func(b bench, p *Peak) {
		m := b.Machine("isle-0")
		b.set(m.ID, "ours", "old")
		b.thin()
		b.awaitInstant("it serves through another", func() bool { return m.Node.Store() == nil })
		b.set(m.ID, "ours", "new")
		b.killAll(b.machines[m.index:]...)
		b.Do("{do: link, name: yard-isle, up: false}")
		b.startAll(scenario.DiskKept, b.machines[m.index:]...)
		b.servesOnly(m.ID, "ours", "new", 6*time.Second)
		b.widen()
	})
}

func TestThinLinksThatComeAndGoAmongOtherFaults(t *testing.T) {
	underPeak(t, deadEnd(4), func(b bench, p *Peak) {
		for range 4 {
			b.thin()
			b.Run(b.upTo(6 * time.Second))
			switch node := pick(b.rand, "isle-0", "isle-1", "yard-0", "hill-0"); b.rand.IntN(3) {
			case 0:
				b.restartNow(node)
			case 1:
				b.Do(fmt.Sprintf("{do: pause, node: %s, for: %v}", node, b.faultLength()))
			default:
				b.Do("{do: link, name: yard-isle, up: false}")
				b.Run(b.faultLength())
				b.Do("{do: link, name: yard-isle, up: true}")
			}
			b.Run(6 * time.Second)
			b.widen()
			b.Run(b.upTo(3 * time.Second))
		}
	})
}

// Proofs pass the batches that wait for a starved sender too, but no link is then to blame.
func TestTooFewProcessorsLeaveEveryKeeperOnTheFeed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	sc, err := scenario.Parse([]byte(deadEnd(4)))
	if err != nil {
		t.Fatal(err)
	}
	for _, factor := range []float64{2, 3, 5, 12} {
		t.Run(fmt.Sprint("slower=", factor), func(t *testing.T) {
			t.Parallel()
			w, p := startCharged(t, sc, *firstSeed, Processors{Cores: 1, Shared: true, Factor: Slower(factor)})
			b := bench{w, t}
			for _, event := range []string{"{do: heal}", "{do: split, sides: [[hill, road], [yard, isle]]}", "{do: heal}", "{do: kill, node: hill-0}"} {
				b.Do(event)
				if b.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(b.machines, leftTheFeed) }) {
					t.Fatal("a keeper left the feed after", event)
				}
			}
			t.Logf("%d writes saved, and %d refused", p.Saved, p.Refused)
		})
	}
}

// leftTheFeed is false of a spare that uses its hot keeper until its own merge ends, since that one still follows the feed.
func leftTheFeed(m *Machine) bool { return servesThroughAnother(m) && !m.Node.UsesHotKeeper() }
