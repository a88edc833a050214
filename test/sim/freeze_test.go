package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

const twoNodes = `
name: pair
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 16], lan: {rtt: 3ms, jitter: 2ms, loss: 0, mbit: 200}}
`

// increment sends an INCR of "n". Its outcome is Uncertain until it is answered.
func (b bench) increment(node string) *order.Outcome {
	outcome := &order.Outcome{Fate: order.Uncertain}
	b.Machine(node).Write(&order.Request{Ops: []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}}, Done: func(o order.Outcome) { *outcome = o }})
	return outcome
}

// idle has no clients to speak of, so a script decides what each batch holds.
func idle() Options {
	o := Defaults()
	o.Think = 1000 * time.Hour
	return o
}

func TestAWokenHostSavesNothingOnTheWordOfHeldPackets(t *testing.T) {
	t.Parallel()
	for _, freeze := range []string{"400ms", "2s"} {
		t.Run(freeze, func(t *testing.T) {
			onSeeds(t, twoNodes, idle(), func(b bench) {
				b.Do("{do: pause, node: a-1, for: 50ms}")
				outcome := b.increment("a-0")
				b.Run(20 * time.Millisecond)
				b.Do("{do: pause, node: a-0, for: " + freeze + "}")
				b.Run(100 * time.Millisecond) // the standby wakes, syncs the write and says so
				b.Do("{do: pause, node: a-1, for: 5s}")
				b.Run(4900 * time.Millisecond)
				if outcome.Fate == order.Saved {
					b.t.Error("the host saved a write, though it never ran together with its standby")
				}
				b.Run(time.Second)
				b.awaitValues("n", "1")
			})
		})
	}
}

func TestAWokenStandbyConfirmsNothingToAHostThatItCannotHear(t *testing.T) {
	onSeeds(t, twoNodes, idle(), func(b bench) {
		host, standby := b.Machine("a-0"), b.Machine("a-1")
		b.Do("{do: pause, node: a-0, for: 600ms}") // so that it keeps its link
		b.Do("{do: pause, node: a-1, for: 650ms}")
		b.Run(610 * time.Millisecond)
		outcome := b.increment("a-0")
		b.Run(20 * time.Millisecond)
		b.Cut(host, standby, true)
		b.Run(3 * time.Second)
		if outcome.Fate == order.Saved {
			b.t.Error("the host saved a write, though it was alone throughout")
		}
		b.Cut(host, standby, false)
		b.Run(3 * time.Second)
		b.awaitValues("n", "1")
	})
}

func TestAStallOfTheWholeMachineCostsNoElectionAndNoAnswer(t *testing.T) {
	t.Parallel()
	for _, stall := range []string{"400ms", "1500ms"} {
		t.Run(stall, func(t *testing.T) {
			onSeeds(t, twoNodes, idle(), func(b bench) {
				epoch := b.Machine("a-0").Node.Status().Epoch
				b.Do("{do: pause, node: a-1, for: 20ms}")
				outcome := b.increment("a-0")
				b.Run(10 * time.Millisecond)
				b.Do("{do: pause, node: a-0, for: " + stall + "}")
				b.Run(40 * time.Millisecond)
				b.Do("{do: pause, node: a-1, for: " + stall + "}")
				b.RunUntil(2*time.Second, b.Machine("a-1").Running)
				b.Run(50 * time.Millisecond)
				if outcome.Fate != order.Saved {
					b.t.Errorf("50 ms after the stall, the write is %+v", outcome)
				}
				b.Run(2 * time.Second)
				if now := b.Machine("a-0").Node.Status().Epoch; now != epoch {
					b.t.Errorf("the epoch changed from %s to %q", epoch, now)
				}
			})
		})
	}
}

// In a sleep the network card is off too, so nothing is held and no goodbye is heard.
func TestAHostWakesFromSleep(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		const sleep = 10 * time.Second
		host := b.Machine("a-0")
		b.set("a-0", "k", "old")
		epoch := host.Node.Status().Epoch
		host.deafUntil = b.now + sleep
		b.Do("{do: pause, node: a-0, for: " + sleep.String() + "}")
		held := b.increment("a-0")
		b.set("b-0", "k", "new")
		b.Run(host.deafUntil - b.now)
		b.servesOnly("a-0", "k", "new", 3*time.Second)
		if held.Epoch == epoch {
			b.t.Error("the woken host saved a write in its old epoch")
		}
		b.awaitHost(5*time.Second, "a-0")
	})
}
