package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

var threePairs = strings.Replace(twoPairs, "links:", `  - {name: c, nodes: 2, ram_gib: [12, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: bc, between: [b, c], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
  - {name: ac, between: [a, c], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}`, 1)

const historyAge = 20 * time.Second

// expectForTheAge requires a loser to stay for most of the age from now, and then to go.
func (b bench) expectForTheAge(key, value, loser string) {
	b.t.Helper()
	b.awaitValues(key, value, loser)
	b.Run(historyAge * 3 / 4)
	b.awaitValues(key, value, loser)
	b.Run(historyAge)
	b.awaitValues(key, value)
}

func TestAnOldValueThatARestoreReplacesStaysForTheAge(t *testing.T) {
	t.Parallel()
	unjudged(t, twoPairs, keepingHistoryFor(historyAge), func(b bench) {
		b.set("a-1", "k", "present")
		b.Run(2 * historyAge)
		b.save("a-1", record.ReplaceOp([]byte("k"), []byte("restored")))
		b.expectForTheAge("k", "restored", "present")
	})
}

// Either side's write may be the one that loses.
func TestAForgottenSitesLosersStayForTheAge(t *testing.T) {
	t.Parallel()
	unjudged(t, twoPairs, keepingHistoryFor(historyAge), func(b bench) {
		b.cutOffB()
		b.set("a-1", "of a", "earlier")
		b.set("b-1", "of b", "earlier")
		b.Run(time.Second)
		b.set("b-1", "of a", "later")
		b.set("a-1", "of b", "later")
		for _, sites := range [][2]string{{"a", "b"}, {"b", "a"}} {
			by, gone := sites[0], sites[1]
			for _, m := range b.pair(gone) {
				if _, err := b.pair(by)[0].Node.Forget(b.pair(by)[0].Clock(), m.ID, true); err != nil {
					b.t.Fatal(err)
				}
			}
		}
		b.Run(2 * historyAge)
		b.Do("{do: heal}")
		b.awaitValues("of a", "later", "earlier")
		b.expectForTheAge("of b", "later", "earlier")
	})
}

func TestALoserStaysForTheAgeAfterTheClockHasGoneBack(t *testing.T) {
	t.Parallel()
	unjudged(t, twoPairs, keepingHistoryFor(historyAge), func(b bench) {
		b.Run(55 * time.Second) // the clock is saved once a minute
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", in1970)
		b.switchOn("b", in1970)
		b.cutOffB()
		b.set("a-1", "k", "earlier")
		b.Run(time.Second)
		b.set("b-1", "k", "later")
		b.Do("{do: heal}")
		b.expectForTheAge("k", "later", "earlier")
	})
}

// Site c has the loser as its value, and replaces it.
func TestAListedLoserOutlastsALaterMerge(t *testing.T) {
	t.Parallel()
	for _, keys := range []int{1, 3000} {
		for _, fault := range []string{"none", "the host dies in the merge", "a and b start into the merge"} {
			unjudged(t, threePairs, idle(), func(b bench) {
				setAll := func(node, value string) {
					for first := 0; first < keys; first += 500 {
						var ops []record.Op
						for k := first; k < min(keys, first+500); k++ {
							ops = append(ops, record.Op{Key: fmt.Append(nil, "k", k), Value: []byte(value)})
						}
						b.Machine(node).Write(&order.Request{Ops: ops, Done: func(order.Outcome) {}})
					}
					b.Run(2 * time.Second)
				}
				b.Do("{do: split, sides: [[a], [rest]]}")
				b.Run(5 * time.Second)
				setAll("b-1", "35")
				setAll("a-1", "38")
				b.Do("{do: split, sides: [[c], [rest]]}")
				b.Run(10 * time.Second)
				setAll("c-1", "30")
				b.Do("{do: heal}")
				switch fault {
				case "the host dies in the merge":
					b.RunUntil(10*time.Second, func() bool { return b.values(b.Machine("a-0"), "k0")[0] == "30" })
					b.Do("{do: kill, node: a-0}")
				case "a and b start into the merge":
					b.switchOff("a")
					b.switchOff("b")
					for _, m := range append(b.pair("a"), b.pair("b")...) {
						b.Start(m, scenario.DiskKept)
					}
				}
				b.Run(15 * time.Second)
				b.awaitValues("k0", "30", "38", "35")
				b.awaitValues(fmt.Sprint("k", keys-1), "30", "38", "35")
				b.await(0, "the losers are on disk, and few of them twice", func(m *Machine) bool {
					stats := m.Node.Store().Stats()
					return m.Node.Store().OrphanCount() == 0 && stats.History >= keys && stats.History <= 4*keys
				})
			})
		}
	}
}

// A backup begins, and gives no warning, as soon as the status says this.
func TestANodeThatListsAllMembersAndNoMergeHasTheirWrites(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.cutOffB()
		b.set("a-1", "of a", "1")
		b.set("b-1", "of b", "1")
		b.Run(6 * time.Second)
		b.Do("{do: heal}")
		b.await(10*time.Second, "no merge is under way", func(m *Machine) bool {
			s := m.Node.Describe(m.Clock(), wallAtZero)
			whole := s.Members == len(s.Nodes) && !s.Merging
			if whole && (b.values(m, "of a")[0] != "1" || b.values(m, "of b")[0] != "1") {
				b.t.Fatalf("%s lacks a write", m.ID)
			}
			return whole
		})
	})
}

// Only site a's nodes have a short age, and they host both the whole mesh and their own side.
func TestAShortAgeOnSomeNodesRemovesNothing(t *testing.T) {
	t.Parallel()
	for _, others := range []time.Duration{0, time.Hour} {
		unjudged(t, twoPairs, keepingHistoryFor(others), func(b bench) {
			b.HistoryAge = historyAge
			b.switchOff("a")
			b.switchOn("a", 0)
			b.cutOffB()
			b.set("a-1", "k", "earlier")
			b.Run(time.Second)
			b.set("b-1", "k", "later")
			b.Do("{do: heal}")
			b.Run(2 * historyAge)
			b.cutOffB()
			b.switchOff("a")
			b.switchOn("a", 0)
			b.Run(2 * historyAge)
			b.Do("{do: heal}")
			b.Run(5 * time.Second)
			b.awaitValues("k", "later", "earlier")
		})
	}
}

func TestAKeeperWhoseHistoryIsPastMendingFetchesAnotherCopyAsItRuns(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"a-0", "a-2"} {
		unjudged(t, fastTrio, idle(), func(b bench) {
			const replaced = 20
			for i := range replaced + 1 {
				b.save("a-1", record.ReplaceOp([]byte("k"), noisyPhoto(i).Value))
			}
			b.Run(10 * time.Second)
			m := b.Machine(id)
			for _, name := range m.files("history") {
				for at := uint64(1000); at < uint64(len(m.Disk.Bytes(name))); at += 4096 {
					_ = m.Disk.FlipBit(name, 8*at)
				}
			}
			if m.Node.Store().Inspect([]byte("k")).Err == nil {
				b.t.Fatal("its history can be read")
			}
			b.Run(time.Second)
			b.awaitBySeconds("every node has the whole history", func(m *Machine) bool {
				return m.Node != nil && m.Node.Store() != nil && len(m.Node.Store().Inspect([]byte("k")).Conflicts) == replaced
			})
			b.set(id, "k", "later")
		})
	}
}
