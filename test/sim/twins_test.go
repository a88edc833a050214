package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/test/drill/scenario"
)

// The copies run at site x. Site a has the originals, and no link to it.
const meshAndSpares = `
name: twins
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [12, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
  - {name: c, nodes: 2, ram_gib: [6, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
  - {name: x, nodes: 2, ram_gib: [3, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
  - {name: bc, between: [b, c], kind: radio, rtt: 40ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
  - {name: bx, between: [b, x], kind: radio, rtt: 10ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
  - {name: cx, between: [c, x], kind: radio, rtt: 10ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
`

// A twinning says how copies come about, and how they meet the mesh.
type twinning struct {
	mesh      string
	spares    string   // the site whose machines the copies take over
	originals []string // for each of those machines; "" leaves it as it is
	older     bool     // the originals restart after the copies
	// contact leaves only these pairs of machines able to reach each other across the split.
	contact func(spare, other string) bool
}

func (b bench) become(m *Machine, id, copyOf string) {
	m.ID, m.copyOf = id, copyOf
	m.boot()
}

func (tw twinning) run(b bench) {
	spares := b.pair(tw.spares)
	names := []string{spares[0].ID, spares[1].ID}
	rest := slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return slices.Contains(spares, m) })
	b.set("a-0", "k", "before")
	b.Do("{do: split, sides: [[" + tw.spares + "], [rest]]}")
	var copies []*Machine
	for i, m := range spares {
		if id := tw.originals[i]; id != "" {
			original := b.Machine(id)
			m.Node, m.process, m.Disk, m.spec.RAMGiB = nil, nil, original.Disk.Clone(), original.spec.RAMGiB
			b.become(m, id, "")
			copies = append(copies, m)
		}
		for _, other := range rest {
			if tw.contact != nil && !tw.contact(names[i], other.ID) {
				b.Cut(m, other, true)
				b.Cut(other, m, true)
			}
		}
	}
	b.Run(4 * time.Second)
	if tw.older {
		for _, m := range rest {
			b.Kill(m, false)
			b.Start(m, scenario.DiskKept)
		}
		b.Run(10 * time.Second)
	}
	b.set(names[1], "only", "copy")
	b.set(names[1], "k", "copy")
	b.Run(time.Second)
	b.set("a-0", "k", "mesh")
	for _, node := range []string{names[1], "a-0"} { // one would be lost if both sides went on with one origin log
		b.save(node, record.Op{Kind: record.Incr, Key: []byte("n"), Delta: 1})
	}

	before := b.Machine("a-0").Node.Status()
	b.Do("{do: heal}")
	settled := b.RunUntil(6*time.Second, func() bool {
		for _, m := range rest {
			if m.Node == nil {
				b.t.Fatalf("the original %s exited: %v", m.ID, b.faults)
			}
			// A node of the copies' island that has an ID of its own merges, which takes an epoch.
			if s := m.Node.Status(); len(copies) == len(spares) && (s.Epoch != before.Epoch || s.Members != before.Members) || s.Host != "" && s.Host != "a-0" {
				b.t.Fatalf("%s was disturbed: %+v", m.ID, s)
			}
		}
		return !slices.ContainsFunc(copies, (*Machine).Running)
	})
	if !settled {
		b.t.Fatalf("a copy still runs:%s", b.Describe())
	}
	if len(b.faults) != len(copies) || slices.ContainsFunc(b.faults, func(f string) bool { return !strings.Contains(f, "another live process has this node's ID") }) {
		b.t.Errorf("the exits are %v", b.faults)
	}
	if changes := b.hostChanges("a-1", 5*time.Second); changes > 0 {
		b.t.Errorf("the host changed %d times", changes)
	}

	clear(b.network.cuts)
	for i, m := range copies {
		b.become(m, fmt.Sprint("Copy-", i), m.ID)
	}
	b.awaitValues("only", "copy")
	b.awaitValues("n", "2")
	b.awaitValues("k", "mesh", "copy")
	b.await(10*time.Second, "all nodes agree", func(m *Machine) bool {
		own, first := m.Node.Store(), b.Machine("a-0").Node
		return m.Node.Status().Host == "a-0" && (own == nil || fingerprint(own) == fingerprint(first.Store()))
	})
	if len(b.faults) > len(copies) {
		b.t.Error(b.faults[len(copies):])
	}
}

func TestCopiedFoldersMeetTheirMesh(t *testing.T) {
	t.Parallel()
	only := func(spare, other string) func(string, string) bool {
		return func(s, o string) bool { return s == spare && o == other }
	}
	leaders, host := []string{"a-0", "a-1"}, []string{"a-0", ""}
	for name, tw := range map[string]twinning{
		"at a neighbour of the originals":    {mesh: meshAndSpares, spares: "x", originals: leaders, contact: func(_, other string) bool { return other[0] == 'b' }},
		"far from the originals":             {mesh: meshAndSpares, spares: "x", originals: leaders, contact: func(_, other string) bool { return other[0] == 'c' }},
		"everywhere":                         {mesh: meshAndSpares, spares: "x", originals: leaders},
		"with one ID shared":                 {mesh: meshAndSpares, spares: "x", originals: host},
		"through nodes that have no twin":    {mesh: meshAndSpares, spares: "x", originals: host, contact: only("x-1", "c-0")},
		"as many as the originals":           {mesh: twoPairs, spares: "b", originals: leaders},
		"as many, and only at the same ID":   {mesh: twoPairs, spares: "b", originals: leaders, contact: func(spare, other string) bool { return spare[2] == other[2] }},
		"as many, and only at the other one": {mesh: twoPairs, spares: "b", originals: leaders, contact: func(spare, other string) bool { return spare[2] != other[2] }},
	} {
		for _, tw.older = range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", older ", tw.older), func(t *testing.T) { unjudged(t, tw.mesh, idle(), tw.run) })
		}
	}
}
