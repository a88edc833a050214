package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

// These run behind the drill's emulator, which can cut the network.

const threeSites = `
name: three-sites
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 32], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
  - {name: b, nodes: 2, ram_gib: [16, 8], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
  - {name: c, nodes: 2, ram_gib: [4, 2], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 6ms, loss: 0.02, mbit: 200}
  - {name: bc, between: [b, c], kind: radio, rtt: 6ms, loss: 0.02, mbit: 200}
  - {name: ac, between: [a, c], kind: radio, rtt: 6ms, loss: 0.02, mbit: 200}
`

type splitMesh struct {
	*meshtest.Mesh
	t *testing.T
}

func startThreeSites(t *testing.T) splitMesh {
	m, err := meshtest.Launch(threeSites, false)
	must(t, err)
	t.Cleanup(func() {
		for _, crash := range m.Crashed() {
			t.Error(crash)
		}
		m.Close()
	})
	return splitMesh{m, t}
}

// try sends a command once.
func (m splitMesh) try(id string, command ...any) *redis.Cmd {
	conn := dial(m.Addr(id))
	defer conn.Close()
	return conn.Do(m.t.Context(), command...)
}

// save sends a write until it is saved. An uncertain one would leave the outcome open, so it fails the test.
func (m splitMesh) save(id string, command ...any) {
	m.t.Helper()
	await(m.t, outage, fmt.Sprint(command, " on ", id), func() bool {
		err := m.try(id, command...).Err()
		if err != nil && !hasCode(err, "TRYAGAIN") {
			m.t.Fatalf("%v on %s: %v", command, id, err)
		}
		return err == nil
	})
}

// awaitHosts waits until each node follows the given host.
func (m splitMesh) awaitHosts(hosts map[string]string) {
	m.t.Helper()
	for id, host := range hosts {
		await(m.t, patience, id+" to follow "+host, func() bool {
			status, _ := m.try(id, "ATOLL.STATUS").Val().(map[any]any)
			return status["host"] == host
		})
	}
}

// awaitValues waits until every node gives a key's value, and then its history. A missing value is nil.
func (m splitMesh) awaitValues(key string, want ...any) {
	m.t.Helper()
	deadline, last := time.Now().Add(30*time.Second), ""
	for _, n := range m.Nodes() {
		await(m.t, time.Until(deadline), fmt.Sprint(key, " to be ", want, " on ", n.ID), func() bool {
			got, err := m.try(n.ID, "MGET", key).Slice()
			losers, err2 := m.try(n.ID, "ATOLL.CONFLICTS", key).Slice()
			for _, loser := range losers {
				got = append(got, loser.(map[any]any)["value"])
			}
			if text := fmt.Sprint(n.ID, " gives ", got, err, err2); text != last {
				last = text
				m.t.Log(text)
			}
			return err == nil && err2 == nil && slices.Equal(got, want)
		})
	}
}

func TestAThreeWaySplitHealsInEveryOrder(t *testing.T) {
	t.Parallel()
	m := startThreeSites(t)
	for _, first := range []struct{ sides, guest, host string }{
		{"[[a, b], [c]]", "b-1", "a-0"}, {"[[a, c], [b]]", "c-1", "a-0"}, {"[[b, c], [a]]", "c-1", "b-0"},
	} {
		key, counter := "k "+first.sides, "n "+first.sides
		m.Fault(t, "{do: split, sides: [[a], [b], [c]]}")
		m.awaitHosts(map[string]string{"b-1": "b-0", "c-1": "c-0"})
		for i, id := range []string{"c-1", "a-1", "b-1"} {
			m.save(id, "SET", key, "early in "+id)
			m.save(id, "SET", key, "last in "+id)
			m.save(id, "INCRBY", counter, 1<<i)
			time.Sleep(300 * time.Millisecond) // more than the islands' mesh clocks differ by
		}
		m.Fault(t, "{do: split, sides: "+first.sides+"}")
		m.awaitHosts(map[string]string{first.guest: first.host})
		m.Fault(t, "{do: heal}")
		m.awaitValues(key, "last in b-1", "last in a-1", "last in c-1")
		m.awaitValues(counter, "7")
	}
}

func TestAKeyDeletedOnASideThatRestartsStaysDeleted(t *testing.T) {
	t.Parallel()
	m := startThreeSites(t)
	m.save("a-0", "SET", "k", "doomed")
	m.awaitValues("k", "doomed")
	m.Fault(t, "{do: split, sides: [[c], [rest]]}")
	m.awaitHosts(map[string]string{"c-1": "c-0"})
	m.save("c-1", "DEL", "k")
	for _, event := range []string{"kill, node: c-0", "kill, node: c-1", "start, node: c-0, disk: kept", "start, node: c-1, disk: kept", "heal"} {
		m.Fault(t, "{do: "+event+"}")
	}
	m.awaitValues("k", nil)
}
