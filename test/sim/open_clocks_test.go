package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/test/drill/scenario"
)

// In each of these the nodes could know the true order; see journal/decisions/runs-that-look-the-same-clocks.md.

// expectEarlierWinner heals the mesh. The earlier write must at least be the value, if the later is not.
func (b bench) expectEarlierWinner(key string) {
	b.t.Helper()
	b.doAndSettle("{do: heal}")
	b.Run(6 * time.Second)
	got := b.values(b.Machine("a-0"), key)
	if len(got) < 2 {
		b.t.Fatalf("the value and its conflicts are %v", got)
	}
	b.expectFailure(got[0] != "later", "the value and its conflicts are %v", got)
}

// rebootIn is rebootB for a site of threeSites that is cut off.
func (b bench) rebootIn(site []*Machine, wrong time.Duration) {
	b.killAll(site...)
	b.Run(time.Minute)
	for _, m := range site {
		m.wallOffset = wrong
	}
	b.startAll(scenario.DiskKept, site...)
}

func TestOpenAWrongClocksStringBeatsALaterCollection(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.rebootB(time.Hour)
		b.set("b-1", "k", "earlier")
		b.Run(5 * time.Second)
		b.save("a-1", record.OpenOp(record.TypeHash, []byte("k"), 1), record.Op{Key: record.AppendRowKey(nil, record.TypeHash, []byte("k"), "f"), Value: []byte("later")})
		b.doAndSettle("{do: heal}")
		b.Run(6 * time.Second)
		got := b.Machine("a-0").Node.Store().State([]byte("k")).Type()
		b.expectFailure(got != record.TypeHash, "the key is a %v", got)
	})
}

func TestOpenARestoreAfterFastClocksBeatsALaterWriteOfAnAbsentSite(t *testing.T) {
	unjudged(t, threeSites, idle(), func(b bench) {
		b.doAndSettle("{do: split, sides: [[a], [b], [c]]}")
		b.rebootIn(b.machines[3:6], time.Hour)
		for i, node := range []string{"b-1", "a-1"} {
			b.set(node, "k", fmt.Sprint("earlier ", i))
			b.Run(5 * time.Second)
		}
		b.set("c-1", "k", "later")
		b.doAndSettle("{do: split, sides: [[a, b], [c]]}")
		b.expectEarlierWinner("k")
	})
}

func TestOpenTheFasterOfTwoWrongClocksWins(t *testing.T) {
	unjudged(t, threeSites, idle(), func(b bench) {
		b.doAndSettle("{do: split, sides: [[a], [b], [c]]}")
		b.rebootIn(b.machines[3:6], 2*time.Hour)
		b.rebootIn(b.machines[6:], time.Hour)
		b.set("b-1", "k", "earlier")
		b.Run(5 * time.Second)
		b.set("c-1", "k", "later")
		b.expectEarlierWinner("k")
	})
}

// The first write is stamped an hour after any time at which it can have been made.
func TestOpenAWriteFromBeforeASecondBootKeepsItsWrongTime(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.rebootB(time.Hour)
		b.set("b-1", "k", "earlier")
		b.switchOff("b")
		b.switchOn("b", time.Hour)
		b.Run(5 * time.Second)
		b.set("a-1", "k", "later")
		b.expectEarlierWinner("k")
	})
}
