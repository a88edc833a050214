package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
)

// rebootB leaves site b cut off, with wall clocks that are so far out, after five minutes with no power.
func (b bench) rebootB(wrong time.Duration) {
	b.cutOffB()
	b.switchOff("b")
	b.Run(5 * time.Minute)
	b.switchOn("b", wrong)
}

func TestTheLaterWriteWinsAfterARebootWithWrongClocks(t *testing.T) {
	t.Parallel()
	for wrong, gap := range map[time.Duration]time.Duration{time.Hour: 5 * time.Second, 8 * time.Second: 5 * time.Second, in1970: 70 * time.Second} {
		t.Run(wrong.String(), func(t *testing.T) {
			onSeeds(t, twoPairs, idle(), func(b bench) {
				b.set("a-1", "deleted", "old")
				b.awaitValues("deleted", "old")
				b.rebootB(wrong)
				b.set("b-1", "by a", "earlier")
				b.set("a-1", "by b", "earlier")
				b.set("b-1", "deleted", "earlier")
				b.Run(gap)
				b.set("a-1", "by a", "later")
				b.set("b-1", "by b", "later")
				b.del("a-1", "deleted")
				b.Run(10 * time.Second)
				b.Do("{do: heal}")
				b.Run(6 * time.Second)
				b.awaitValues("by a", "later", "earlier")
				b.awaitValues("by b", "later", "earlier")
				b.wantOn([]string{"a-0", "b-1"}, "deleted", "-", "earlier")
			})
		})
	}
}

func TestAWrongClocksWinnerStaysOnceAnAppHasCountedOnIt(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.rebootB(time.Hour)
		b.set("b-1", "k", "100")
		b.Run(5 * time.Second)
		b.set("a-1", "k", "200")
		b.Do("{do: heal}")
		b.awaitInstant("the host has both", func() bool {
			own := b.Machine("a-0").Node.Store()
			return own != nil && own.State([]byte("k")).Forked()
		})
		b.add("a-0", "k", 1)
		b.Run(6 * time.Second)
		b.awaitValues("k", "101", "200")
	})
}

func TestAValueThatAWrongClockMadeLoseKeepsItsDeadline(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.rebootB(time.Hour)
		b.set("b-1", "lock", "earlier")
		b.Run(5 * time.Second)
		b.save("a-1", lasting(record.Op{Key: []byte("lock"), Value: []byte("later")}, time.Minute))
		b.Do("{do: heal}")
		b.Run(6 * time.Second)
		b.awaitValues("lock", "later", "earlier")
		if left := b.lifeLeft("a-0", "lock"); left < 50*time.Second || left > 55*time.Second {
			b.t.Errorf("the lock has %v left", left)
		}
	})
}

// As a SET, its total would keep an increment that two islands ran, and beat those of a third.
func TestOpenALaterCounterLosesToAWrongClock(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.rebootB(time.Hour)
		b.set("b-1", "n", "100")
		b.Run(5 * time.Second)
		b.set("a-1", "n", "200")
		b.add("a-1", "n", 1)
		b.Do("{do: heal}")
		b.Run(6 * time.Second)
		b.awaitValues("n", "100", "201")
		b.expectFailure(true, "the earlier value has won")
	})
}

// See journal/decisions/runs-that-look-the-same-clocks.md. A minute there is 10 s here.
func TestTwoRunsWithTheSameClockReadingsHaveOneWinner(t *testing.T) {
	const minute = 10 * time.Second
	for _, bootsAt := range []time.Duration{5 * minute, 60 * minute} {
		t.Run(bootsAt.String(), func(t *testing.T) {
			unjudged(t, twoPairs, idle(), func(b bench) {
				b.cutOffB()
				b.switchOff("b")
				start := b.now
				steps := map[time.Duration]func(){
					30 * minute: func() { b.set("a-1", "k", "a") },
					bootsAt: func() {
						b.switchOn("b", 60*minute-bootsAt)
						b.set("b-1", "k", "b")
						b.switchOff("b")
					},
					70 * minute: func() {
						b.Do("{do: heal}")
						b.switchOn("b", 0)
					},
				}
				for _, at := range slices.Sorted(maps.Keys(steps)) {
					b.Run(start + at - b.now)
					steps[at]()
				}
				b.Run(10 * time.Second)
				b.awaitValues("k", "b", "a")
			})
		})
	}
}
