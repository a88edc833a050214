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

// A bench is a World in a test. The checker judges it when the test ends.
type bench struct {
	*World
	t *testing.T
}

// onSeeds runs a script on a few seeds, and on those that once failed it.
func onSeeds(t *testing.T, mesh string, o Options, script func(b bench), seeds ...uint64) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	sc, err := scenario.Parse([]byte(mesh))
	if err != nil {
		t.Fatal(err)
	}
	defer mustShowItsBug(t)
	o.Log = logWriter()
	for n := range scriptSeeds() {
		seeds = append(seeds, *firstSeed+n)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, err := New(sc, seed, o)
			if err != nil {
				t.Fatal(err)
			}
			w.Run(time.Second)
			script(bench{w, t})
			if _, err := w.Finish(); err != nil {
				t.Error(err)
			}
		})
	}
}

func scriptSeeds() uint64 { return max(1, *seedCount/20) }

// save writes through a node until the write is saved.
func (b bench) save(node string, ops ...record.Op) {
	b.t.Helper()
	b.untilSaved(node, func(done func(bool)) {
		b.Machine(node).Write(&order.Request{Ops: slices.Clone(ops), Done: func(o order.Outcome) { done(o.Fate == order.Saved) }})
	})
}

func (b bench) untilSaved(node string, try func(done func(saved bool))) {
	b.t.Helper()
	saved, busy := false, false
	if !b.RunUntil(5*time.Second, func() bool {
		if !saved && !busy {
			busy = true
			try(func(ok bool) { saved, busy = ok, false })
		}
		return saved
	}) {
		b.t.Fatalf("%s saved no write in 5 s:%s", node, b.Describe())
	}
}

func (b bench) set(node, key, value string) {
	b.t.Helper()
	b.save(node, record.Op{Kind: record.Set, Key: []byte(key), Value: []byte(value)})
}

// values is a key's value on a node, then its history. A missing value is "-".
// There are none if the read is refused.
func (b bench) values(m *Machine, key string) (values []string) {
	answer := b.Inspect(m, []byte(key))
	if answer.Refusal.Given() {
		return nil
	}
	info := answer.Infos[0]
	for _, c := range append([]record.Conflict{{Value: info.Value, Deleted: !info.Exists}}, info.Conflicts...) {
		if c.Deleted {
			c.Value = []byte("-")
		}
		values = append(values, string(c.Value))
	}
	return values
}

func (b bench) await(limit time.Duration, what string, done func(m *Machine) bool) {
	b.t.Helper()
	if !b.RunUntil(limit, func() bool {
		return !slices.ContainsFunc(b.machines, func(m *Machine) bool { return m.Running() && !done(m) })
	}) {
		b.t.Fatalf("not within %v: %s%s", limit, what, b.Describe())
	}
}

func (b bench) awaitValues(key string, want ...string) {
	b.t.Helper()
	b.await(10*time.Second, fmt.Sprint(key, " is ", want), func(m *Machine) bool { return m.Fresh() && slices.Equal(b.values(m, key), want) })
}

func (b bench) awaitHost(limit time.Duration, host string) {
	b.t.Helper()
	b.await(limit, "the host is "+host, func(m *Machine) bool { return m.Node.Status().Host == host })
}

// hostChanges lets d pass, and counts how often a node's confirmed host changes.
func (b bench) hostChanges(node string, d time.Duration) (changes int) {
	host := b.Machine(node).Node.Status().Host
	b.RunUntil(d, func() bool {
		if now := b.Machine(node).Node.Status().Host; now != "" && now != host {
			host, changes = now, changes+1
		}
		return false
	})
	return changes
}

// servesOnly lets d pass, and fails if the node would answer with another value.
func (b bench) servesOnly(node, key, value string, d time.Duration) {
	b.t.Helper()
	for end := b.now + d; b.now < end; b.Run(time.Millisecond) {
		if m := b.Machine(node); m.Fresh() || m.Node.Store() == nil {
			if got := b.values(m, key); got != nil && got[0] != value {
				b.t.Fatalf("%s serves %v for %s, not %s", node, got, key, value)
			}
		}
	}
}

func (b bench) uncertainWrites() (n int) {
	for _, c := range b.clients {
		n += c.uncertain
	}
	return n
}
