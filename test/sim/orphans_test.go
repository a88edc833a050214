package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

const siteOfSeven = `
name: seven
duration: 1s
sites:
  - {name: a, nodes: 7, ram_gib: [64, 32, 16, 8, 6, 4, 2], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
`

// orphanOnTemporaryKeepers has a-3 to a-6 alone list x, which a-2 replaces, and heals after any more steps.
func (b bench) orphanOnTemporaryKeepers(more ...func()) {
	b.Run(5 * time.Second)
	b.Do("{do: split, sides: [[a-0, a-1], [a-2, a-3, a-4], [a-5, a-6]]}")
	b.Run(5 * time.Second)
	b.set("a-2", "k", "x")
	b.Run(2 * time.Second)
	b.set("a-5", "k", "y")
	b.Do("{do: split, sides: [[a-0, a-1, a-2], [rest]]}")
	b.Run(10 * time.Second)
	if got := b.values(b.Machine("a-3"), "k"); !slices.Equal(got, []string{"y", "x"}) {
		b.t.Fatalf("a-3 lists %v", got)
	}
	b.set("a-2", "k", "z")
	for _, step := range more {
		step()
	}
	b.Do("{do: heal}")
}

func (b bench) awaitBothLosers() {
	b.t.Helper()
	b.Run(15 * time.Second)
	b.awaitValues("k", "z", "y", "x")
}

func TestAKeeperSavesTheLosersThatOnlyItListsBeforeItDropsItsCopy(t *testing.T) {
	unjudged(t, siteOfSeven, idle(), func(b bench) {
		b.orphanOnTemporaryKeepers()
		b.awaitBothLosers()
		b.awaitKeepers(10*time.Second, "a-0", "a-1", "a-2")
	})
}

func TestAKeeperSavesTheLosersThatOnlyItListsBeforeItStops(t *testing.T) {
	unjudged(t, siteOfSeven, idle(), func(b bench) {
		b.orphanOnTemporaryKeepers()
		listers := b.machines[3:]
		if !b.RunUntil(5*time.Second, func() bool { return slices.Index(b.values(listers[0], "k"), "z") == 0 }) {
			t.Fatalf("no merge:%s", b.Describe())
		}
		b.stopPolitely(listers...)
		b.startAll(scenario.DiskKept, listers...)
		b.awaitBothLosers()
	})
}

func TestALoserThatOnlySomeKeepersListOutlastsTheirPowerCut(t *testing.T) {
	unjudged(t, siteOfSeven, idle(), func(b bench) {
		b.orphanOnTemporaryKeepers()
		if !b.RunUntil(5*time.Second, func() bool { return b.machines[3].Node.Store() != nil && b.machines[3].Node.Store().OrphanCount() > 0 }) {
			t.Fatalf("no merge:%s", b.Describe())
		}
		b.killAll(b.machines...)
		b.startAll(scenario.DiskKept, b.machines...)
		b.awaitBothLosers()
	})
}

// displaceLosers has sites a and b list losers of 4 KB, which c replaces, and heals. It returns the last key.
func (b bench) displaceLosers(keys int) (last string) {
	random := rand.NewChaCha8([32]byte{})
	setAll := func(node string, size int) {
		for first := 0; first < keys; first += 20 {
			var ops []record.Op
			for k := first; k < first+20; k++ {
				last = fmt.Sprint("k", k)
				ops = append(ops, record.Op{Key: []byte(last), Value: make([]byte, size)})
				_, _ = random.Read(ops[len(ops)-1].Value)
			}
			for fate := order.Refused; fate != order.Saved; {
				fate = b.answerTo(b.send(node, ops...)).Fate
			}
		}
		b.Run(2 * time.Second)
	}
	b.Do("{do: split, sides: [[a], [rest]]}")
	b.Run(5 * time.Second)
	setAll("b-1", 4000)
	setAll("a-1", 1)
	b.Do("{do: split, sides: [[c], [rest]]}")
	b.await(time.Minute, "a and b have merged", func(m *Machine) bool { return m.ID[0] == 'c' || len(b.values(m, last)) == 2 })
	b.Run(10 * time.Second)
	setAll("c-1", 2)
	b.Do("{do: heal}")
	return last
}

// A backup begins, and gives no warning, once the status has all members and no merge.
func TestManyDisplacedLosersReachEveryKeeperInTimeAndBeforeABackup(t *testing.T) {
	t.Parallel()
	unjudged(t, threePairs, idle(), func(b bench) {
		const keys = 1500
		b.displaceLosers(keys)
		b.await(30*time.Second, "no merge is under way", func(m *Machine) bool {
			s := m.Node.Describe(m.Clock(), wallAtZero)
			whole := s.Members == len(s.Nodes) && !s.Merging
			if st := m.Node.Store(); whole && st != nil && st.Stats().History < keys {
				b.t.Fatalf("%s has %d losers", m.ID, st.Stats().History)
			}
			return whole
		})
	})
}

func TestARescueOfLosersLeavesAThinLinkItsReads(t *testing.T) {
	t.Parallel()
	unjudged(t, strings.ReplaceAll(threePairs, "burst: 2, mbit: 30", "burst: 2, mbit: 5"), idle(), func(b bench) {
		last := b.displaceLosers(1500)
		b.Run(8 * time.Second)
		b.await(time.Minute, "all list both losers", func(m *Machine) bool {
			if far := b.Machine("c-1"); !far.Fresh() {
				b.t.Fatalf("c-1 refuses reads:%s", b.Describe())
			}
			return len(b.values(m, last)) == 3
		})
	})
}

// stopPolitely stops each machine as soon as it is relieved.
func (b bench) stopPolitely(machines ...*Machine) {
	for _, m := range machines {
		m.inLoop(m.process, func() { m.Node.Retire(m.Clock()) })
	}
	for ; slices.ContainsFunc(machines, (*Machine).Running); b.Run(time.Millisecond) {
		for _, m := range machines {
			if m.Running() && m.Node.Relieved(m.Clock()) {
				m.Node.SayGoodbye(m.Clock())
				b.Kill(m, false)
			}
		}
	}
}
