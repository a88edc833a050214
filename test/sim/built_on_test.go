package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

// In each of these a host begins an epoch while the last one's final increment is out of its reach.

// longLimit outlasts each fault here. With the usual limit most wrong answers would only be hidden by a timeout.
const longLimit = 8 * time.Second

func (b bench) patientIncrement(node string) *order.Outcome {
	m, outcome := b.Machine(node), &order.Outcome{Fate: order.Uncertain}
	m.inLoop(m.process, func() {
		m.Node.Write(m.Clock(), &order.Request{Ops: []record.Op{addOne}, Deadline: m.Clock() + longLimit, Done: func(o order.Outcome) { *outcome = o }})
	})
	return outcome
}

// A hangAndCut hangs the host's disk under an increment that the standby has confirmed, and cuts the standby off.
type hangAndCut struct {
	hang, cut time.Duration
	through   string // "host", "standby" or "other": the node of the first increment
	// then runs as the next epoch opens, before its host has proved or ordered anything.
	then func(b bench, next pair)
}

func (f hangAndCut) String() string {
	return fmt.Sprintf("hang %v cut %v through the %s", f.hang, f.cut, f.through)
}

// play gives the outcomes of the increment before the fault, and of one in the next epoch.
func (f hangAndCut) play(b bench) (first, second *order.Outcome) {
	last := b.machines[len(b.machines)-1]
	old := last.follows
	host, standby := b.Machine(old.Host), b.Machine(old.standby)
	b.BreakDisk(host, DiskHangs, f.hang)
	first = b.patientIncrement(map[string]string{"host": host.ID, "standby": standby.ID, "other": last.ID}[f.through])
	b.awaitTail(standby.ID)
	b.Run(200 * time.Millisecond)
	b.Do("{do: split, sides: [[" + standby.ID + "], [rest]]}")
	b.After(f.cut, func() { b.Do("{do: heal}") })
	b.awaitInstant("another host", func() bool { return last.follows.Host != old.Host })
	if f.then != nil {
		f.then(b, last.follows)
	}
	return first, b.patientIncrement(last.ID)
}

// expectDistinct lets increments of 1 end. No two may be saved with one total, and all that are saved must count.
func (b bench) expectDistinct(outcomes ...*order.Outcome) {
	b.t.Helper()
	b.Run(longLimit)
	b.Mend()
	b.Run(5 * time.Second)
	outcomes = append(outcomes, b.patientIncrement("a-0"))
	b.Run(time.Second)
	epochs := map[int64]string{}
	for _, o := range outcomes {
		if o.Fate != order.Saved {
			continue
		}
		total := o.Results[0].Number
		if other, twice := epochs[total]; twice {
			b.t.Errorf("two increments gave %d, in epochs %s and %s", total, other, o.Epoch)
		}
		epochs[total] = o.Epoch
	}
	if last := outcomes[len(outcomes)-1]; last.Fate != order.Saved || last.Results[0].Number < int64(len(epochs)) {
		b.t.Errorf("after %d saved increments the last is %+v", len(epochs), last)
	}
}

// sixInARoom leaves a host and a standby when two pairs have failed.
func sixInARoom(roundTrip string) string {
	return `
name: six
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 6, ram_gib: [64, 32, 16, 8, 4, 2], lan: {rtt: ` + roundTrip + `, jitter: 0s, loss: 0, mbit: 200}}
`
}

func idleKeepers() Options {
	o := idle()
	o.Roles = []cache.Role{cache.RoleKeeper}
	return o
}

func eachHangAndCut(t *testing.T, roundTrip string, then func(b bench, next pair)) {
	const short, long = 1500 * time.Millisecond, 3600 * time.Millisecond
	for _, lengths := range [][2]time.Duration{{short, short}, {long, short}, {short, long}, {long, long}, {long, long - 500*time.Millisecond}} {
		for _, through := range []string{"host", "standby", "other"} {
			f := hangAndCut{lengths[0], lengths[1], through, then}
			t.Run(f.String(), func(t *testing.T) {
				onSeeds(t, sixInARoom(roundTrip), idleKeepers(), func(b bench) {
					b.Run(6 * time.Second)
					b.expectDistinct(f.play(b))
				})
			})
		}
	}
}

func TestAHungHostsLastWriteIsAnsweredOnlyIfTheNextHostBuiltOnIt(t *testing.T) {
	t.Parallel()
	t.Run("alone", func(t *testing.T) { eachHangAndCut(t, "2ms", nil) })
	t.Run("on slow links", func(t *testing.T) { eachHangAndCut(t, "80ms", nil) })
	t.Run("and the next host restarts", func(t *testing.T) {
		eachHangAndCut(t, "2ms", func(b bench, next pair) { b.restartNow(next.Host) })
	})
	t.Run("and the next standby restarts", func(t *testing.T) {
		eachHangAndCut(t, "2ms", func(b bench, next pair) { b.restartNow(next.standby) })
	})
	t.Run("and the next standby's disk hangs", func(t *testing.T) {
		eachHangAndCut(t, "2ms", func(b bench, next pair) { b.BreakDisk(b.Machine(next.standby), DiskHangs, 1500*time.Millisecond) })
	})
}

func (b bench) restartNow(node string) {
	b.Do("{do: kill, node: " + node + "}")
	b.Do("{do: start, node: " + node + ", disk: kept}")
}

func TestAHangAndCutThatComesAgainAndAgainRepeatsNoTotal(t *testing.T) {
	onSeeds(t, sixInARoom("2ms"), idleKeepers(), func(b bench) {
		var outcomes []*order.Outcome
		for range 5 {
			b.Run(6 * time.Second)
			first, second := hangAndCut{1500 * time.Millisecond, 1500 * time.Millisecond, "standby", nil}.play(b)
			outcomes = append(outcomes, first, second)
		}
		b.expectDistinct(outcomes...)
	})
}

// A write whose holders are back within 2 s needs no uncertain answer.
func TestTheNextHostWaitsOutAShortHangAndCut(t *testing.T) {
	onSeeds(t, sixInARoom("2ms"), idleKeepers(), func(b bench) {
		b.Run(6 * time.Second)
		first, second := hangAndCut{1500 * time.Millisecond, 1500 * time.Millisecond, "host", nil}.play(b)
		if b.expectOneOrder(first, second); first.Fate != order.Saved {
			b.t.Errorf("the first increment is %+v", first)
		}
	})
}

// The next host gives the increment up and orders another. Then it or its standby is gone before a third node has heard of that.
func TestALaterEpochKnowsWhatAnEarlierOneBeganWithout(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"host", "standby"} {
		t.Run("its "+lost+" is killed", func(t *testing.T) {
			onSeeds(t, sixInARoom("2ms"), idleKeepers(), func(b bench) {
				b.Run(6 * time.Second)
				var next pair
				var second *order.Outcome
				first, third := hangAndCut{3600 * time.Millisecond, 3400 * time.Millisecond, "standby", func(b bench, p pair) {
					next, second = p, b.patientIncrement(p.Host)
				}}.play(b)
				b.awaitInstant("the second increment is saved", func() bool { return second.Fate == order.Saved })
				b.Do("{do: kill, node: " + map[string]string{"host": next.Host, "standby": next.standby}[lost] + "}")
				b.expectDistinct(first, second, third)
			})
		})
	}
}

// The old host reports, and is cut off before it hears of the next epoch. Its disk then returns.
func TestASealedHostAnswersNothingByItself(t *testing.T) {
	onSeeds(t, sixInARoom("2ms"), idleKeepers(), func(b bench) {
		b.Run(6 * time.Second)
		b.BreakDisk(b.Machine("a-0"), DiskHangs, 4*time.Second)
		first := b.patientIncrement("a-0")
		b.Run(950 * time.Millisecond)
		b.Do("{do: kill, node: a-1}")
		b.Run(120 * time.Millisecond)
		b.Do("{do: split, sides: [[a-0], [rest]]}")
		b.awaitEpochOf("a-2", "a-2")
		b.expectDistinct(first, b.patientIncrement("a-2"))
	})
}

// The increment has had its answer, so only waiting for it can keep one order.
func TestAHostWaitsForASavedWriteWhoseLastHolderIsBrieflyAway(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"{do: pause, node: a-1, for: 1500ms}", "{do: kill, node: a-1}"} {
		t.Run(fault, func(t *testing.T) {
			onSeeds(t, farLeaders, idle(), func(b bench) {
				first := b.saveOnlyOnLeaders()
				b.awaitEpochOf("b-0", "b-0")
				b.Do(fault)
				second := b.increment("b-1")
				b.Run(1500 * time.Millisecond)
				b.Mend()
				b.expectOneOrder(first, second)
			})
		})
	}
}
