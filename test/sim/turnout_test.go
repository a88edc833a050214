package sim

import (
	"slices"
	"testing"
	"time"
)

const yardAndTwoTrucks = `
name: trucks
seed: 1
duration: 1s
sites:
  - {name: yard, nodes: 6, ram_gib: [32, 16, 8, 1], lan: {rtt: 3ms, mbit: 200}}
  - {name: east, nodes: 2, ram_gib: [4], lan: {rtt: 1ms, mbit: 100}}
  - {name: west, nodes: 2, ram_gib: [4], lan: {rtt: 1ms, mbit: 100}}
links:
  - {name: to-east, between: [yard, east], kind: radio, rtt: 20ms, mbit: 8}
  - {name: to-west, between: [yard, west], kind: radio, rtt: 20ms, mbit: 8}
`

// The mesh is never whole again, but each truck has been back.
func TestDoubtsEndOnceEachAbsentNodeHasBeenBack(t *testing.T) {
	onSeeds(t, yardAndTwoTrucks, idle(), func(b bench) {
		yard := []*Machine{b.Machine("yard-0"), b.Machine("yard-2"), b.Machine("yard-5")}
		if role := yard[2].Node.Status().Role; role != "cache" {
			b.t.Fatalf("the smallest node is a %s", role)
		}
		b.Do("{do: split, sides: [[east], [rest]]}")
		b.set("east-0", "k", "east")
		written := b.Machine("east-0").Node.Copy()
		writtenAt := yard[0].Node.MeshTime(yard[0].Clock())
		isSettled := func(m *Machine) bool { return m.Node.Status().TurnedUp >= writtenAt }
		if b.RunUntil(30*time.Second, func() bool { return slices.ContainsFunc(yard, isSettled) }) {
			b.t.Fatalf("a write has not turned up, but a node says that all have:%s", b.Describe())
		}
		b.Do("{do: heal}")
		b.Do("{do: split, sides: [[west], [rest]]}")
		b.Run(10 * time.Second)
		b.values(yard[2], "k")
		for _, m := range yard {
			if !b.RunUntil(20*time.Second, func() bool { return isSettled(m) }) {
				b.t.Fatalf("%s still waits for writes:%s", m.ID, b.Describe())
			}
			if !m.Node.Seen().Covers(written) {
				b.t.Errorf("%s has seen only %v", m.ID, m.Node.Seen())
			}
		}
	})
}
