package check

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"
)

// model is a small mesh that keeps the promises, but uses the slack that they
// leave: slow feeds, late views, long merges, skewed stamps, lost answers. It
// shares no logic with the checker. State is a set of writes.
type model struct {
	rng     *rand.Rand
	bug     bug
	run     Run
	now     time.Duration
	nodes   []*modelNode
	writes  []modelWrite
	ofKey   []*big.Int
	islands []int
	timers  map[time.Duration][]func()
	epochs  int
	nextID  Value
	exact   bool
}

// bug is a defect to plant in the model.
type bug int

const (
	noBug bug = iota
	ignoreFreshness
	ignoreTokens
	skipSeal
	dropLosers
	applyRefused
	countTwice
	blindCompare
	serveAlone
	neverMerge
	slowElection
	excuseAnyBreak
)

const tick = 50 * time.Millisecond

type modelNode struct {
	has     *big.Int
	owed    map[int]time.Duration // what its proofs of freshness cover, and when each was saved
	group   *group                // nil while it has no host
	last    *group                // its latest
	behind  bool                  // was away, and has not caught up
	killed  bool
	mergeBy time.Duration

	gaps        []gap                 // by the other node: the latest
	waivedUntil map[int]time.Duration // by write
	merging     *big.Int
}

// group is an island as its nodes see it.
type group struct {
	members       []int
	host, standby int
	epoch         string
	knows         *big.Int
	skew          time.Duration
}

type modelWrite struct {
	value        Value
	stamp        time.Duration
	saw          *big.Int // includes itself
	hidden       []int
	saved        time.Duration
	writer, host int
}

func or(a, b *big.Int) *big.Int  { return new(big.Int).Or(a, b) }
func and(a, b *big.Int) *big.Int { return new(big.Int).And(a, b) }

func each(set *big.Int) (members []int) {
	for i := range set.BitLen() {
		if set.Bit(i) == 1 {
			members = append(members, i)
		}
	}
	return members
}

func simulate(seed uint64, planted bug) *Run {
	m := &model{rng: rand.New(rand.NewPCG(seed, 1)), bug: planted, timers: map[time.Duration][]func(){}, nextID: FirstID}
	m.exact = m.rng.IntN(2) == 0
	m.run.Limits = Limits{Linearize: 200}
	for k := range 6 {
		m.run.Keys = append(m.run.Keys, Key{Counter: k >= 4, Preloaded: m.rng.IntN(2) == 0})
		m.ofKey = append(m.ofKey, new(big.Int))
	}
	for n := range 3 + m.rng.IntN(6) {
		m.run.Nodes = append(m.run.Nodes, fmt.Sprintf("n%d", n))
		m.nodes = append(m.nodes, &modelNode{has: new(big.Int), owed: map[int]time.Duration{}, mergeBy: never})
		m.islands = append(m.islands, 0)
	}
	for _, node := range m.nodes {
		node.gaps, node.waivedUntil, node.merging = make([]gap, len(m.nodes)), map[int]time.Duration{}, new(big.Int)
	}
	m.run.Changes = []Change{{At: 0, Islands: slices.Clone(m.islands)}}
	m.elect(m.members(0), new(big.Int))

	end := m.between(10*time.Second, 120*time.Second)
	for range 2 + m.rng.IntN(6) {
		c := &modelClient{model: m, node: m.rng.IntN(len(m.nodes)), until: end, pause: end / time.Duration(20+m.rng.IntN(100))}
		c.reconnect()
		c.next()
	}
	gap := m.between(2*time.Second, 50*time.Second)
	for at := m.between(tick, gap); at < end; at += m.between(tick, gap) {
		m.after(at, m.fault)
		if heal := at + m.between(tick, 3*time.Second); heal < end && m.rng.IntN(3) == 0 {
			m.after(heal, m.healAll)
		}
	}
	if m.rng.IntN(4) > 0 {
		m.after(end+tick, m.healAll)
	}
	for ; m.now < end+31*time.Second; m.now += tick {
		for i := 0; i < len(m.timers[m.now]); i++ {
			m.timers[m.now][i]()
		}
		m.merge()
		if m.now < end {
			m.follow()
		}
	}
	m.dump(end)
	return &m.run
}

func (m *model) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(m.rng.Int64N(int64(high-low)+1))) / tick * tick
}

func (m *model) after(d time.Duration, f func()) { m.timers[m.now+d] = append(m.timers[m.now+d], f) }

func (m *model) members(island int) (nodes []int) {
	for n, i := range m.islands {
		if i == island {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (m *model) union(nodes []int) *big.Int {
	all := new(big.Int)
	for _, n := range nodes {
		all.Or(all, m.nodes[n].has)
	}
	return all
}

func (m *model) merge() {
	for n, node := range m.nodes {
		if node.mergeBy > m.now || m.bug == neverMerge {
			continue
		}
		node.mergeBy, node.has = never, m.union(m.members(m.islands[n]))
		if g := node.group; g != nil && g.host == n {
			g.knows = or(g.knows, node.has)
		}
	}
}

// value returns what a set of writes shows for a key, and the losers beside it.
func (m *model) value(key uint32, set *big.Int) (v Value, losers []int) {
	k, writes := m.run.Keys[key], each(and(set, m.ofKey[key]))
	if k.Counter {
		if k.Preloaded {
			v = CounterStart(key)
		}
		for _, w := range writes {
			v += m.writes[w].value
		}
		return v, nil
	}
	var siblings []int
	for i, w := range writes {
		if !slices.ContainsFunc(writes[i+1:], func(later int) bool { return m.writes[later].saw.Bit(w) == 1 }) {
			siblings = append(siblings, w)
		}
	}
	if len(siblings) == 0 {
		return Value(bit(k.Preloaded)), nil
	}
	slices.SortStableFunc(siblings, func(a, b int) int { return int(m.writes[b].stamp - m.writes[a].stamp) })
	return m.writes[siblings[0]].value, siblings[1:]
}

func (m *model) dump(end time.Duration) {
	for n, node := range m.nodes {
		members := m.members(m.islands[n])
		if m.islands[n] < 0 || len(members) < 2 {
			continue
		}
		if m.bug != neverMerge {
			node.has = m.union(members)
		}
		d := Dump{Node: n, At: min(end, m.run.Changes[len(m.run.Changes)-1].At) + 29*time.Second, Fingerprint: node.has.Text(16)}
		for key := range uint32(len(m.run.Keys)) {
			v, losers := m.value(key, node.has)
			for _, w := range each(and(node.has, m.ofKey[key])) {
				losers = append(losers, m.writes[w].hidden...)
			}
			slices.Sort(losers)
			e := Entry{Key: key, Value: v}
			for _, w := range slices.Compact(losers) {
				e.History = append(e.History, m.writes[w].value)
			}
			d.Entries = append(d.Entries, e)
		}
		m.run.Dumps = append(m.run.Dumps, d)
	}
}
