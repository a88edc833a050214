package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The host and its standby are far from the nodes that rank next.
const farLeaders = `
name: far
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [32, 16, 8], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 100ms, jitter: 0s, loss: 0, mbit: 30}
`

// awaitInstant is for a state that lasts less than a packet's journey.
func (b bench) awaitInstant(what string, holds func() bool) {
	b.t.Helper()
	for end := b.now + 3*time.Second; !holds(); b.Run(50 * time.Microsecond) {
		if b.now > end {
			b.t.Fatalf("not within 3 s: %s%s", what, b.Describe())
		}
	}
}

func (b bench) awaitTail(standby string) {
	b.t.Helper()
	b.awaitInstant(standby+" has a tail", func() bool { return len(b.Machine(standby).Node.Tail()) > 0 })
}

func (b bench) awaitEpochOf(host, follower string) {
	b.t.Helper()
	b.awaitInstant(follower+" follows "+host, func() bool { return b.Machine(follower).follows.Host == host })
}

// expectOneOrder lets two increments of 1 end, of which the second must be saved.
func (b bench) expectOneOrder(first, second *order.Outcome) {
	b.t.Helper()
	b.Run(commandLimit + time.Second)
	if second.Fate != order.Saved {
		b.t.Fatalf("the second increment is %+v", second)
	}
	if total := second.Results[0].Number; first.Fate == order.Saved && first.Results[0].Number == total {
		b.t.Errorf("both increments gave %d, in epochs %s and %s", total, first.Epoch, second.Epoch)
	}
	b.awaitValues("n", "2")
}

func TestTheThirdHostWaitsForWhatTheSecondNeverGot(t *testing.T) {
	t.Parallel()
	t.Run("an increment", func(t *testing.T) {
		underAThirdHost(t, func(b bench, first *order.Outcome) { b.expectOneOrder(first, b.increment("b-1")) })
	})
	// An increment would ask for its key's state in any case. A SET that has not seen the first write leaves it as a loser.
	t.Run("a set", func(t *testing.T) {
		underAThirdHost(t, func(b bench, _ *order.Outcome) {
			b.set("b-1", "n", "5")
			b.awaitValues("n", "5")
		})
	})
}

func underAThirdHost(t *testing.T, write func(b bench, first *order.Outcome)) {
	onSeeds(t, farLeaders, idle(), func(b bench) {
		first := b.saveOnlyOnLeaders()

		b.awaitEpochOf("b-0", "a-1") // no longer a standby, so no call waits for it
		b.Run(time.Millisecond)
		b.Do("{do: kill, node: b-0}")
		b.Do("{do: start, node: b-0, disk: kept}") // so that all know at once
		b.Do("{do: pause, node: a-1, for: 300ms}") // slow, but in view
		b.awaitEpochOf("b-1", "b-2")
		write(b, first)
	})
}

func TestAHostDoesNotTakeItsOwnIslandsTailForAnothers(t *testing.T) {
	onSeeds(t, farLeaders, idle(), func(b bench) {
		b.Run(6 * time.Second)
		first := b.increment("a-1")
		b.awaitTail("a-1")
		b.Do("{do: kill, node: a-0}")
		b.Do("{do: start, node: a-0, disk: kept}") // with only the standby away, no wait for a real split
		b.BreakDisk(b.Machine("a-0"), DiskFull, 4*time.Second)
		b.Do("{do: pause, node: a-1, for: 1100ms}")

		// The standby misses the second epoch. Its report reaches the third, well before its tail.
		b.awaitEpochOf("b-0", "b-0")
		missed := b.Machine("b-0").follows
		b.awaitInstant("a third epoch", func() bool { return b.Machine("b-0").follows != missed })
		b.expectOneOrder(first, b.increment("b-0"))
	})
}

// The standby has a compare-and-set that its host never saved, and comes back when the key has been counted on.
func TestWhatAHostDroppedUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 6 * time.Second} {
		for _, killed := range []bool{false, true} {
			t.Run(fmt.Sprint(away, " killed ", killed), func(t *testing.T) {
				onSeeds(t, largeSites, idle(), func(b bench) {
					b.Run(6 * time.Second)
					b.set("a-0", "n", "40")
					b.Run(time.Second)
					host, standby := b.Machine("a-0"), b.Machine("a-1")
					b.Cut(standby, host, true)
					b.send("a-0", record.Op{Key: []byte("n"), Value: []byte("100"), Cond: record.IfEqual, Match: []byte("40")})
					b.awaitTail("a-1")
					b.Run(30 * time.Millisecond)
					if killed {
						b.Do("{do: kill, node: a-1}")
					} else {
						b.Do(fmt.Sprintf("{do: pause, node: a-1, for: %v}", away))
					}
					var answers []*order.Outcome
					b.Run(away / 2)
					answers = append(answers, b.increment("a-2"))
					b.Run(away / 2)
					b.Mend()
					// It restarts again before a checkpoint has taken the tail out of its logs.
					for range 2 {
						for range 40 {
							if b.Run(100 * time.Millisecond); away > time.Second && !host.Fresh() {
								b.t.Fatal("the standby's return holds up the host's reads")
							}
							answers = append(answers, b.increment("a-2"))
						}
						b.Run(time.Second)
						b.Do("{do: kill, node: a-1}")
						b.Run(3 * time.Second)
						b.Mend()
					}
					b.Run(3 * time.Second)
					answers = append(answers, b.increment("a-2"))
					b.Run(time.Second)
					b.awaitValues("n", fmt.Sprint(b.expectOneCount(answers)))
				})
			})
		}
	}
}

// expectOneCount checks that nothing but these increments of 1 changed a key between the first that was saved and the last.
func (b bench) expectOneCount(answers []*order.Outcome) (total int64) {
	b.t.Helper()
	var uncertain int64
	for _, o := range answers {
		switch o.Fate {
		case order.Uncertain:
			uncertain++
		case order.Saved:
			next := o.Results[0].Number
			if total != 0 && (next <= total || next > total+1+uncertain) {
				b.t.Fatalf("an increment gave %d, and the next %d", total, next)
			}
			total = next
		}
	}
	return total
}

const oneSite = `
name: one-site
seed: 1
duration: 1s
sites:
  - {name: a, nodes: %d, ram_gib: [%s], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
`

// In each of these the standby a-1 has a compare-and-set that its host dropped, and reports to a call before it follows an epoch.
func TestWhatAHostDroppedIsNotTakenOverAtALaterCall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes int
		pause bool // the standby is paused for 8 s, and not killed
		then  []string
	}{
		"its old host calls":       {3, false, []string{"kill a-2", "", "start a-1"}},
		"it calls after a restart": {3, false, []string{"kill a-0", "", "start a-1"}},
		"it calls after a pause":   {3, true, []string{"kill a-0", ""}},
		"the others restart":       {3, false, []string{"kill a-0", "kill a-2", "start a-0", "start a-2", "", "start a-1"}},
		"all start together":       {3, false, []string{"kill a-0", "kill a-2", "", "start a-0", "start a-1", "start a-2"}},
		"20 more standbys crash":   {4, false, append(slices.Repeat([]string{"crash", ""}, 20), "start a-1")},
		"it starts with one other": {3, false, []string{"kill a-0", "kill a-2", "", "start a-1", "start a-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, fmt.Sprintf(oneSite, c.nodes, "64, 32, 16, 8"), idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.set("a-0", "n", "40")
				b.Run(time.Second)
				b.Cut(b.Machine("a-1"), b.Machine("a-0"), true)
				b.send("a-0", record.Op{Key: []byte("n"), Value: []byte("100"), Cond: record.IfEqual, Match: []byte("40")})
				b.awaitTail("a-1")
				b.Run(30 * time.Millisecond)
				b.Do(map[bool]string{false: "{do: kill, node: a-1}", true: "{do: pause, node: a-1, for: 8s}"}[c.pause])
				b.Cut(b.Machine("a-1"), b.Machine("a-0"), false)
				b.Run(4 * time.Second)
				b.save("a-0", addOne)
				for _, step := range c.then {
					switch do, node, _ := strings.Cut(step, " "); do {
					case "kill":
						b.Do("{do: kill, node: " + node + "}")
					case "crash":
						node = b.Machine("a-0").Node.Status().Standby
						b.Do("{do: pause, node: " + node + ", for: 1s}")
						b.send("a-0", record.Op{Key: []byte("k"), Value: []byte("v")})
						b.Run(50 * time.Millisecond)
						b.Do("{do: kill, node: " + node + "}")
						b.Run(2 * time.Second)
						b.Do("{do: start, node: " + node + ", disk: kept}")
					case "start":
						b.Do("{do: start, node: " + node + ", disk: kept}")
					default:
						b.Run(4 * time.Second)
					}
				}
				hosted := map[uint64]bool{}
				for range 160 {
					b.send("a-1", record.Op{Key: []byte("k"), Value: []byte("v")})
					b.Run(50 * time.Millisecond)
					if e := b.Machine("a-1").follows; e.Host == "a-1" {
						hosted[e.Number] = true
					}
				}
				if c.pause && len(hosted) > 1 { // it still had the baton, and an epoch that went on with that log would end at its gap
					b.t.Errorf("a-1 needed %d epochs", len(hosted))
				}
				b.save("a-1", addOne)
				b.Mend()
				b.awaitValues("n", "42")
			})
		})
	}
}

// saveOnlyOnLeaders saves an increment, and kills the host a-0 when only its standby has that too.
func (b bench) saveOnlyOnLeaders() *order.Outcome {
	b.Run(6 * time.Second)
	first := b.increment("a-0")
	b.awaitTail("a-1")
	for _, m := range b.machines[1:] { // so that no other node gets the batch
		b.Cut(b.Machine("a-0"), m, true)
	}
	b.awaitInstant("the first increment is saved", func() bool { return first.Fate == order.Saved })
	b.Do("{do: kill, node: a-0}")
	return first
}
