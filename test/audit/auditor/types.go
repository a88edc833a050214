package auditor

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"
)

// Types lends a drill the clients and checks of all but plain strings and counters. It is told nothing of
// the faults, so it checks only what must hold through any, and no time but a value's deadline.
type Types struct {
	record *record
	load   *load
	ears   *listeners
	cancel func()
}

// A Verdict says how often one type was put to the test, and what broke it.
type Verdict struct {
	Type   string
	Tested int
	Broken []string
}

var typeOfFamily = map[string]string{
	"multi": "transactions", "ledger": "transactions", "mortal": "expiry", "units": "stocks", "log": "streams", channel: "messages",
	"hash": "collections", "set": "collections", "zset": "collections", "count": "collections", "queue": "lists",
}

// TypesUse says whether the clients of Types use keys that start with a prefix and a colon.
func TypesUse(prefix string) bool { return typeOfFamily[prefix] != "" }

// StartTypes starts clients on each node, given their IDs and Redis addresses.
func StartTypes(ids, addrs []string, seed uint64, zero time.Time) *Types {
	m := &mesh{began: zero, patience: patience}
	for n, id := range ids {
		m.nodes = append(m.nodes, node{ID: id, Resp: addrs[n]})
	}
	ctx, cancel := context.WithCancel(context.Background())
	t := &Types{&record{Nodes: m.nodes, Began: zero}, &load{ctx: ctx, mesh: m, seed: seed}, startSubscribers(m), cancel}
	t.load.runTypes()
	return t
}

// Stop ends the clients. It may be called again.
func (t *Types) Stop() {
	t.cancel()
	t.load.done.Wait()
	t.ears.stop()
	if t.record.Stopped == 0 {
		t.record.Stopped = t.load.mesh.now()
	}
}

// Compare reads every key from every node, until they agree. Call it after Stop, if the mesh is whole.
func (t *Types) Compare() { t.load.finish(t.record) }

// Verdicts checks the record. It also says how the nodes differed.
func (t *Types) Verdicts() (all []Verdict, differences []string) {
	t.load.gather(t.record)
	t.record.Subscribers = t.ears.subscribers
	return checkTypes(t.record), t.record.Differ
}

func checkTypes(r *record) (all []Verdict) {
	r.Blind, r.Phases, r.Statuses = true, []phase{firstPhase(len(r.Nodes))}, make([][]status, len(r.Nodes))
	r.Phases[0].Strained = true
	c, keys := newChecker(r)
	for _, name := range slices.Compact(slices.Sorted(maps.Values(typeOfFamily))) {
		clear(c.tested)
		clear(c.broken)
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			if typeOfFamily[family(key)] == name {
				c.key(keys[key])
			}
		}
		if name == typeOfFamily["ledger"] {
			c.transfers()
		}
		v := Verdict{Type: name}
		for _, promise := range promises {
			v.Tested += c.tested[promise]
			for _, evidence := range c.broken[promise] {
				v.Broken = append(v.Broken, strings.TrimSpace(evidence))
			}
		}
		all = append(all, v)
	}
	return all
}
