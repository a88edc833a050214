package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// The keeper may have shown what its disk never saved, and only its last host and standby surely have that. In the control the disk works.
func TestOpenAKeeperThatCrashedWhileItsDiskHungWaitsForItsLastHost(t *testing.T) {
	withControl(t, calmSites, idle(), func(b bench, hangs bool) (bool, string) {
		b.Run(6 * time.Second)
		b.save("a-0", addOne)
		b.Run(3 * time.Second)
		m := b.Machine("b-2")
		if hangs {
			b.BreakDisk(m, DiskHangs, 5*time.Second)
		}
		b.Run(4 * time.Second)
		b.Kill(m, true)
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Start(m, scenario.DiskKept)
		b.Run(10 * time.Second)
		b.save("b-1", addOne)
		got, read := b.try("b-2", addOne), b.readable("b-2", "n")
		b.set("b-2", "other", "1")
		b.Do("{do: heal}")
		b.Run(3 * time.Second)
		b.save("b-2", addOne)
		return got.Fate != order.Saved || !read, fmt.Sprintf("10 s after its start, b-2 reads the key: %t, and refuses an increment: %q", read, got.Reason)
	})
}

// crashWithAHungDisk restarts a keeper, when another of its site has been dead for some time, and tries an increment through it.
func (b bench) crashWithAHungDisk(hangs bool, deadFor time.Duration) (refused bool, text string) {
	b.Run(6 * time.Second)
	b.save("hq-0", addOne)
	b.Run(4 * time.Second)
	m := b.Machine("hq-2")
	if hangs {
		b.BreakDisk(m, DiskHangs, 5*time.Second)
	}
	b.Run(4 * time.Second)
	b.Kill(m, true)
	b.Run(3 * time.Second)
	b.Kill(b.Machine("hq-1"), true)
	b.Run(deadFor)
	b.Start(m, scenario.DiskKept)
	b.Run(10 * time.Second)
	b.save("hq-0", addOne)
	got := b.try("hq-2", addOne)
	b.Start(b.Machine("hq-1"), scenario.DiskKept)
	b.Run(4 * time.Second)
	b.save("hq-2", addOne)
	return got.Fate != order.Saved, fmt.Sprintf("10 s after it has met its last host, hq-2 refuses an increment: %q", got.Reason)
}

// Such a keeper may also have shown the copy of any other keeper of its site, so its next run must meet them all. In the control the disk works.
func TestOpenAKeeperThatCrashedWhileItsDiskHungWaitsForItsWholeSite(t *testing.T) {
	withControl(t, hqAndCamp(3, 1, 20), idle(), func(b bench, hangs bool) (bool, string) { return b.crashWithAHungDisk(hangs, 3*time.Second) })
}

// It need not, if it finds an epoch still open that has named all that those hold.
func TestAKeeperThatCrashedWhileItsDiskHungServesIfItsMateHasOnlyJustDied(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 1, 20), idle(), func(b bench) {
		if refused, text := b.crashWithAHungDisk(true, 0); refused {
			b.t.Error(text)
		}
	})
}

// Links, an election, a merge, a proof and the write each cross the satellite in turn: about seven round trips. In the control the radio stays.
func TestOpenALoneNodeWaitsForASiteThatRestartsAcrossASatellite(t *testing.T) {
	const mesh = `
name: outpost
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 1, ram_gib: [16], lan: {rtt: 1ms, jitter: 0s, loss: 0, mbit: 100}}
  - {name: b, nodes: 2, ram_gib: [8, 32], lan: {rtt: 4ms, jitter: 0s, loss: 0, mbit: 100}}
links:
  - {name: radio, between: [a, b], kind: radio, rtt: 100ms, jitter: 0s, loss: 0, mbit: 50}
  - {name: satellite, between: [a, b], kind: tunnel, rtt: 800ms, jitter: 0s, loss: 0, mbit: 8, up: false}
`
	withControl(t, mesh, idle(), func(b bench, far bool) (bool, string) {
		b.Run(3 * time.Second)
		b.set("a-0", "k", "old")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.set("b-0", "k", "new")
		b.Run(time.Second)
		b.killAll(b.machines[1:]...)
		if b.Do("{do: heal}"); far {
			b.Do("{do: swap, from: radio, to: satellite, gap: 0s}")
		}
		b.Run(3 * time.Second)
		p := b.probe(b.Machine("a-0"))
		b.Start(b.Machine("b-0"), scenario.DiskKept)
		b.Run(900 * ms)
		b.Start(b.Machine("b-1"), scenario.DiskKept)
		b.Run(10 * time.Second)
		_, wait := p.stop()
		return wait > electionLimit, fmt.Sprint("a-0 saved no write for ", wait)
	})
}
