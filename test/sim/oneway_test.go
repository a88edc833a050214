package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/island/fresh"
	"atoll/test/drill/check"
)

const outpost = `
name: outpost
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 16], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 1, ram_gib: [2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: x, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, mbit: 30}
  - {name: y, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, mbit: 30, up: false}
`

// stallSiteA makes its nodes patient: after a late step, their links outlast 2 s of silence.
func (b bench) stallSiteA() {
	for _, stall := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 450 * time.Millisecond} {
		for _, node := range []string{"a-0", "a-1"} {
			b.Do(fmt.Sprintf("{do: pause, node: %s, for: %v}", node, stall))
		}
		b.Run(stall + 200*time.Millisecond)
	}
	b.await(2*time.Second, "all are fresh", (*Machine).Fresh)
}

func TestANodeThatHearsButIsNotHeardStopsServingInTime(t *testing.T) {
	onSeeds(t, outpost, Defaults(), func(b bench) {
		b.stallSiteA()
		b.Do("{do: link, name: x, one_way: a}")
		b.Run(fresh.MaxAge)
		if b.RunUntil(3*time.Second, b.Machine("b-0").Fresh) {
			b.t.Errorf("b-0 still serves reads:%s", b.Describe())
		}
		b.Mend()
		b.Run(5 * time.Second)
	})
}

func TestRecordsSoonStopCrossingAOneWayLink(t *testing.T) {
	onSeeds(t, outpost, Defaults(), func(b bench) {
		b.stallSiteA()
		b.Do("{do: link, name: x, one_way: a}")
		b.Run(1300 * time.Millisecond)
		b.set("a-0", "k", "late")
		b.Run(2 * time.Second)
		if _, crossed := b.Machine("b-0").Node.Store().Get(nil, []byte("k")); crossed {
			b.t.Error("a write reached a node that had acked nothing for 1.3 s")
		}
		b.Mend()
		b.awaitValues("k", "late")
	})
}

// crossPaths leaves a link between the sites whose ends send on different one-way paths.
func (b bench) crossPaths() {
	b.t.Helper()
	a, far := b.Machine("a-0"), b.Machine("b-0")
	path := func(from, to *Machine) string {
		if info, linked := from.Node.Link(to.ID); linked {
			return b.scenario.Links[routeTo(from, info.Addr).Link].Name
		}
		return "x"
	}
	differ := func() bool { return path(a, far) != path(far, a) }
	// Which end leaves a failing path first is chance, and so is whether both then stay.
	for range 40 {
		b.Mend()
		b.Run(2 * time.Second)
		if !differ() {
			b.Do("{do: link, name: " + path(a, far) + ", one_way: a}")
			b.RunUntil(time.Second, differ)
		}
		if there, back := path(a, far), path(far, a); there != back {
			b.Do("{do: link, name: " + there + ", one_way: a}")
			b.Do("{do: link, name: " + back + ", one_way: b}")
			if b.Run(6 * time.Second); path(a, far) == there && path(far, a) == back && far.Fresh() {
				return
			}
		}
	}
	b.t.Fatal("no link lived on over crossed paths")
}

func TestALinkOverCrossedPathsJoinsItsEnds(t *testing.T) {
	onSeeds(t, outpost, Defaults(), func(b bench) {
		b.crossPaths()
		b.Run(20 * time.Second)
		b.set("b-0", "k", "over crossed paths")

		// The checker must still hold those ends to its promises.
		planted := new(check.Session)
		planted.Add(check.Op{Kind: check.Get, Key: 1, Node: 2, Outcome: check.OK, Value: check.Preload, Start: b.now - 3, End: b.now - 2})
		planted.Add(check.Op{Kind: check.Del, Key: 1, Node: 2, Outcome: check.Refused, Due: b.now - 7*time.Second, Start: b.now - 1, End: b.now})

		// Once the link has gone, such paths are a split.
		b.Kill(b.Machine("b-0"), false)
		b.Start(b.Machine("b-0"), "kept")
		b.Run(3 * time.Second)
		if islands := b.network.islands(); islands[0] == islands[2] || b.Machine("b-0").Fresh() {
			b.t.Errorf("crossed paths started a link: %v", islands)
		}
		b.Mend()
		b.Run(5 * time.Second)
		if _, err := b.Finish(); err != nil {
			b.t.Fatal(err)
		}

		honest := b.record.Sessions
		b.record.Sessions = append(slices.Clone(honest), planted)
		found := fmt.Sprint(b.judge().Violations)
		if !strings.Contains(found, "fresh-reads") || !strings.Contains(found, "short-outage") {
			b.t.Errorf("a stale read and a 7 s wait were planted, and the checker found: %s", found)
		}
		b.record.Sessions, b.record.Dumps = honest, nil
	}, 31010012, 31020002)
}

// No fault marks the moment at which the link joins them again.
func TestALinkThatWakesOnCrossedPathsJoinsItsEnds(t *testing.T) {
	onSeeds(t, outpost, Defaults(), func(b bench) {
		b.crossPaths()
		b.Do("{do: pause, node: b-0, for: 20ms}")
		b.Run(20*time.Millisecond + 2*crossedPoll)
		if islands := b.record.Changes[len(b.record.Changes)-1].Islands; islands[0] != islands[2] {
			b.t.Errorf("the checker is told of islands %v", islands)
		}
		b.Mend()
		b.Run(5 * time.Second)
	})
}
