package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// Any two sites can meet alone. A backlog takes seconds between a and the others, and b and c are near.
const thinTriangle = `
name: triangle
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 100}}
  - {name: b, nodes: 3, ram_gib: [24, 8, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 100}}
  - {name: c, nodes: 3, ram_gib: [12, 6, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, mbit: 3}
  - {name: ac, between: [a, c], kind: radio, rtt: 30ms, jitter: 0s, loss: 0, mbit: 3}
  - {name: bc, between: [b, c], kind: radio, rtt: 6ms, jitter: 0s, loss: 0, mbit: 8}
`

// Each command writes some of three keys in a row, so most pairs of neighbours have shared one.
const wardCount = 24

func ward(i int) string { return fmt.Sprint("ward", i%wardCount) }

// A pairRead is two neighbouring keys as one node had them.
type pairRead struct {
	at     time.Duration
	node   string
	keys   [2]string
	states [2][]record.State // one from a keeper. From a cache, all those with the value that it gave
	served bool
	// unmarked says that a snapshot would have had the key as whole.
	unmarked [2]bool
}

type cutMerges struct {
	bench
	oracle *tearOracle
	reads  []pairRead
	over   bool
}

// Merges are cut short again and again, while keepers restart and caches change sides.
func TestNoReadShowsHalfOfACommandInCutMerges(t *testing.T) {
	o := idle()
	for range 3 {
		o.Roles = append(o.Roles, cache.RoleAuto, cache.RoleAuto, cache.RoleCache)
	}
	onSeeds(t, thinTriangle, o, func(b bench) {
		s := &cutMerges{bench: b, oracle: &tearOracle{World: b.World}}
		b.Run(5 * time.Second)
		b.noteBulk()
		s.every(50*ms, s.oracle.noteIslands)
		s.every(pick(b.rand, 60*ms, 150*ms, 400*ms), s.write)
		s.every(40*ms, s.read)
		for end := b.now + 45*time.Second; b.now < end; {
			s.splitAndMeet()
		}
		s.over = true
		s.judge()
		b.Mend()
		b.Run(20 * time.Second)
	})
}

func (s *cutMerges) every(d time.Duration, do func()) {
	if !s.over {
		do()
		s.After(d, func() { s.every(d, do) })
	}
}

func (s *cutMerges) splitAndMeet() {
	s.Do("{do: split, sides: " + pick(s.rand, "[[a], [b], [c]]", "[[a], [b], [c]]", "[[a], [b, c]]", "[[a, b], [c]]", "[[a, c], [b]]") + "}")
	s.Run(3500 * ms)
	for i, m := range s.machines {
		if i%3 == 0 && m.Running() && !s.oneIn(3) {
			for _, op := range s.bulk(fmt.Sprint("backlog", i), 1<<20) {
				m.Write(&order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}})
			}
		}
	}
	if s.oneIn(2) {
		s.restartSite()
	}
	s.Run(s.upTo(4 * time.Second))
	if s.oneIn(3) {
		s.Do(fmt.Sprintf("{do: split, sides: [[%s, %s], [rest]]}", pick(s.rand, "a", "b"), pick(s.rand, "a-2", "b-2", "c-2")))
	} else {
		s.Do(pick(s.rand, "{do: heal}", "{do: split, sides: [[a, b], [c]]}", "{do: split, sides: [[a, c], [b]]}", "{do: split, sides: [[a], [b, c]]}"))
	}
	if s.Run(time.Second + s.upTo(3*time.Second)); s.oneIn(5) {
		s.restartSite()
	}
}

func (s *cutMerges) restartSite() {
	first := 3 * s.rand.IntN(3)
	site := s.machines[first : first+1+s.rand.IntN(3)]
	s.killAll(site...)
	s.Run(s.upTo(500 * ms))
	s.startAll(scenario.DiskKept, site...)
}

func (s *cutMerges) write() {
	m, first := pick(s.rand, s.machines...), s.rand.IntN(wardCount)
	if !m.Running() {
		return
	}
	var ops []record.Op
	mixed := s.oneIn(2)
	for _, i := range s.rand.Perm(3)[:pick(s.rand, 1, 2, 2, 3)] {
		id := int64(len(s.oracle.sent) + 1)
		op := setOp(ward(first+i), fmt.Sprint(id<<20))
		if mixed {
			op = pick(s.rand, op, record.Op{Kind: record.Del, Key: op.Key}, record.Op{Kind: record.Incr, Key: op.Key, Delta: id},
				record.Op{Key: op.Key, Value: op.Value, Cond: pick(s.rand, record.IfAbsent, record.IfPresent)})
		}
		ops = append(ops, op)
	}
	m.Write(&order.Request{Ops: s.oracle.marked(ops), Session: uint32(len(s.oracle.sent)), Done: func(order.Outcome) {}})
}

func (s *cutMerges) read() {
	m := pick(s.rand, s.machines...)
	if !m.Running() {
		return
	}
	for first := range wardCount {
		r := pairRead{at: s.now, node: m.ID, keys: [2]string{ward(first), ward(first + 1 + s.rand.IntN(2))}}
		keys := [][]byte{[]byte(r.keys[0]), []byte(r.keys[1])}
		store := m.Node.Store()
		if store == nil {
			s.readTogether(m, keys, func(values []string) {
				if r.served = values != nil; r.served {
					r.states = [2][]record.State{s.statesWith(keys[0], values[0]), s.statesWith(keys[1], values[1])}
				}
				s.reads = append(s.reads, r)
			})
			continue
		}
		_, intact := m.Node.Intact()
		parts := m.Node.Gate().Parts(m.Node.Seen())
		for i, key := range keys {
			state := store.State(key).Clone()
			r.states[i], r.unmarked[i] = []record.State{state}, intact && m.Serves(keys...) && (parts == nil || !parts(key, state))
		}
		s.readTogether(m, keys, func([]string) { r.served = true })
		s.reads = append(s.reads, r)
	}
}

// statesWith lists the states that a cache may have given a value from.
func (s *cutMerges) statesWith(key []byte, value string) []record.State {
	states := []record.State{{}}
	for _, r := range s.records[string(key)] {
		states = append(states, r.State)
	}
	for _, m := range s.machines {
		if m.Running() && m.Node.Store() != nil {
			states = append(states, m.Node.Store().State(key).Clone())
		}
	}
	return slices.DeleteFunc(states, func(state record.State) bool { return valueOf(state) != value })
}

// half is a write that the second of a read's keys lacks, whichever states they had.
func (s *cutMerges) half(r pairRead, ahead, behind int) (w *trueWrite) {
	for _, one := range r.states[ahead] {
		for _, other := range r.states[behind] {
			if w = s.oracle.half(r.keys[ahead], one, r.keys[behind], other); w == nil {
				return nil
			}
		}
	}
	return w
}

func (s *cutMerges) judge() {
	s.oracle.findWrites()
	served, halves := 0, 0
	for _, r := range s.reads {
		if r.served {
			served++
		}
		for i := range r.keys {
			w := s.half(r, i, 1-i)
			if w == nil {
				continue
			}
			if halves++; (r.served || r.unmarked[i]) && !s.t.Failed() {
				s.t.Errorf("at %v, %s has %s = %q beside %s = %q, which lacks the record %v of %v. In a read: %v. In a snapshot: %v",
					r.at, r.node, r.keys[i], valueOf(r.states[i][0]), w.Key, valueOf(r.states[1-i][0]), w.Dot, w.in.at, r.served, r.unmarked[i])
			}
		}
	}
	if s.t.Logf("%d of %d reads were served, and %d had half of a command", served, len(s.reads), halves); served < len(s.reads)/4 {
		s.t.Error("too few reads were served to show anything")
	}
}
