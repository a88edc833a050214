package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// A checkpoint is written beside live writes, so it can have some keys of an MSET that only a later log holds.
// That log is lost, and its other holder is off. No node can tell whether the checkpoint had all the keys.
func TestAnMSETFromALostLogCountsAsAPart(t *testing.T) {
	o := idle()
	o.SyncTime, o.CheckpointBytes = 10*ms, 2<<10
	onSeeds(t, `
name: four
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 4, ram_gib: [16, 12, 8, 4], lan: {rtt: 1ms, jitter: 0s, loss: 0, mbit: 100}}
`, o, func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.Run(time.Second)
		b.killAll(b.machines[2:]...)
		m := b.Machine("a-0")
		newestLog := func() string { return slices.Max(m.files("log")) }
		var write func()
		write = func() {
			value := fmt.Sprint(b.now)
			ops := []record.Op{setOp("first", value), setOp("last", value)}
			ops[0].Several, ops[1].Several = true, true
			if m.Running() {
				m.Write(&order.Request{Ops: ops, Done: func(order.Outcome) {}})
				b.After(3*ms, write)
			}
		}
		write()
		if !b.RunUntil(time.Minute, func() bool {
			disk := m.Disk.Synced()
			disk.Unlink(newestLog())
			left := m.replay(disk)
			return !left.Store().State([]byte("last")).Within(left.Held())
		}) {
			b.t.Fatal("no checkpoint showed an MSET of a later log")
		}
		b.Kill(m, false)
		b.Kill(b.Machine("a-1"), false)
		b.Run(100 * ms)
		b.LoseFile(m, newestLog())
		b.startAll(scenario.DiskKept, m, b.machines[2], b.machines[3])
		b.Run(10 * time.Second)
		if b.readable("a-0", "last") {
			b.t.Error("a-0 gives a value from before those that its lost log had")
		}
		for _, id := range []string{"a-2", "a-3"} {
			if got := b.partial(id, "first", "last"); len(got) != 2 || b.together(id, "last", "k") != nil || !b.readable(id, "last") {
				b.t.Errorf("%s marks %q in a snapshot, reads the key with another, or not alone", id, got)
			}
		}
		b.Mend()
		b.Run(10 * time.Second)
		if got := b.together("a-2", "first", "last"); got == nil || got[0] != got[1] {
			b.t.Errorf("with the holder back, a-2 gives %q", got)
		}
	})
}
