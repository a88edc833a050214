package sim

import (
	"bytes"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// The host returns among caches, so no other copy shows what it has lost.
func TestAKeeperWithARottenLastFrameDoesNotServeTheValueBefore(t *testing.T) {
	harmLastFrame(t, func(b bench, host *Machine, log string, at int) {
		for _, bit := range []int{0, 9} {
			if err := host.Disk.FlipBit(log, uint64(8*at+bit)); err != nil {
				b.t.Fatal(err)
			}
		}
		host.spoilGuards(log)
	})
}

func TestAKeeperWithAZeroedLastFrameDoesNotServeTheValueBefore(t *testing.T) {
	harmLastFrame(t, func(_ bench, host *Machine, log string, at int) {
		data := host.Disk.Bytes(log)
		clear(data[at:])
		host.Disk.Replace(log, data)
	})
}

// With its guard gone too, only the filler tells this from a frame that was never begun.
func TestAKeeperWithAZeroedLastFrameAndGuardDoesNotServeTheValueBefore(t *testing.T) {
	harmLastFrame(t, func(_ bench, host *Machine, log string, at int) {
		data := host.Disk.Bytes(log)
		clear(data[at:])
		host.Disk.Replace(log, data)
		host.spoilGuards(log)
	})
}

func harmLastFrame(t *testing.T, harm func(b bench, host *Machine, log string, at int)) {
	o := Defaults()
	o.Think, o.CheckpointBytes = time.Hour, 1<<30 // so that the last write here is the last in the first log
	onSeeds(t, largeSites, o, func(b bench) {
		b.set("a-0", "k", "old value")
		b.set("a-0", "k", "new value")
		host := b.Machine("a-0")
		host.Disk = host.Disk.Synced() // the power cut takes the seal
		for _, m := range b.machines {
			b.Kill(m, true)
		}
		const log = "log-0000000001"
		host.noteDiskLost()
		harm(b, host, log, bytes.LastIndex(host.Disk.Bytes(log), []byte("new value")))
		host.damaged = true
		for _, node := range []string{"a-0", "a-4", "a-5"} {
			b.Start(b.Machine(node), scenario.DiskKept)
		}
		b.servesOnly("a-0", "k", "new value", 5*time.Second)
		for _, m := range b.machines {
			if !m.Running() {
				b.Start(m, scenario.DiskKept)
			}
		}
		b.awaitValues("k", "new value")
	})
}
