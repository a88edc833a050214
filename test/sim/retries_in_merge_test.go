package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

const bestAtOneEnd = `
name: chain
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 48], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [32, 16, 12], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: c, nodes: 4, ram_gib: [8, 6, 4, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 0s, loss: 0, mbit: 20}
  - {name: bc, between: [b, c], kind: radio, rtt: 20ms, jitter: 0s, loss: 0, mbit: 8}
`

// beginSlowMerge brings a back after a split. The host then moves there, and lacks b's records for seconds.
func (b bench) beginSlowMerge() {
	b.Run(6 * time.Second)
	b.Do("{do: link, name: ab, up: false}")
	b.Run(5 * time.Second)
	b.Burst(b.Machine("b-0"), 5<<20)
	b.set("a-0", "k", "v")
	b.Run(26 * time.Second)
	b.Do("{do: link, name: ab, up: true}")
}

// expectNoSecondRun sends IDs through b, and repeats each through c some time after it has run.
func (b bench) expectNoSecondRun(after time.Duration) {
	ifItRuns := func(node string, id []byte, then func()) {
		b.Machine(node).Write(&order.Request{Ops: record.Once(nil, id, []record.Op{addOne}), Done: func(o order.Outcome) {
			if o.Fate == order.Saved && o.Results[0].Verdict() == record.Ran {
				b.After(after, then)
			}
		}})
	}
	for i := range 100 {
		id := fmt.Append(nil, "x", i)
		ifItRuns("b-0", id, func() { ifItRuns(fmt.Sprint("c-", i%4), id, func() { b.t.Errorf("%s ran twice", id) }) })
		b.Run(5 * ms)
	}
	b.Run(10 * time.Second)
	b.expectOnce("c-0", "x0", record.Repeated, 1)
}

func TestARepeatWaitsForAFirstAttemptThatItsKeeperHasYetToGet(t *testing.T) {
	onSeeds(t, bestAtOneEnd, idle(), func(b bench) {
		b.beginSlowMerge()
		b.Do("{do: link, name: bc, mbit: 1}")
		b.Burst(b.Machine("b-0"), 130<<10)
		b.expectNoSecondRun(ms)
	})
}

func TestARepeatThroughAKeeperOfTheOtherSideWaitsForItsOwn(t *testing.T) {
	o := idle()
	o.Roles = append(slices.Repeat([]cache.Role{cache.RoleKeeper}, 5), cache.RoleCache)
	shortcut := "  - {name: ac, between: [a, c], kind: radio, rtt: 4ms, jitter: 0s, loss: 0, mbit: 20, up: false}\n"
	onSeeds(t, bestAtOneEnd+shortcut, o, func(b bench) {
		b.beginSlowMerge()
		b.Do("{do: link, name: ac, up: true}")
		b.After(200*ms, func() { b.Do("{do: link, name: bc, up: false}") })
		b.expectNoSecondRun(1200 * ms)
	})
}

func TestARepeatJustAfterAHealWaitsForTheOtherSidesRun(t *testing.T) {
	onSeeds(t, bestAtOneEnd, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: link, name: ab, up: false}")
		b.Run(5 * time.Second)
		b.Burst(b.Machine("b-0"), 2<<20)
		b.expectOnce("c-0", "first", record.Ran, 1)
		b.Run(6 * time.Second)
		b.Do("{do: link, name: ab, up: true, mbit: 2}")
		b.awaitHost(5*time.Second, "a-0")
		b.expectOnce("a-1", "new", record.Ran, 2)
		if b.Machine("a-0").Node.Store().Stats().Bytes > b.Machine("b-0").Node.Store().Stats().Bytes/2 {
			b.t.Fatal("the new ID has waited for the parcel")
		}
		b.expectOnce("a-1", "first", record.Repeated, 1)
	})
}

func TestARepeatIsAnsweredOnlyOnceItsKeeperShowsTheFirstRun(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		ops, _ := server.QueuedOps("RPUSH jobs new")
		push := record.Once(nil, []byte("id"), ops)
		b.runs("a-1", "RPUSH jobs old")
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.save("a-1", push...)
		})
		for end := b.now + time.Minute; b.now < end; b.Run(500 * ms) {
			if s := b.answerTo(b.send("b-1", push...)); s.Fate == order.Saved && s.Results[0].Verdict() == record.Repeated {
				break
			}
		}
		if got := b.members("b-1", allOf(record.TypeList, "jobs")); !strings.Contains(got, "new") {
			b.t.Errorf("the list is %q", got)
		}
	})
}
