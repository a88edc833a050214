package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/users"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// setUsers gives some rules to so many guests, each with a password of its own, and waits until that is confirmed.
func (b bench) setUsers(node string, count int, rules string) {
	b.t.Helper()
	m, edits := b.Machine(node), make([]users.Edit, count)
	for i := range edits {
		var err error
		if edits[i], err = users.Set(fmt.Sprint("guest-", i), append(strings.Fields(rules), fmt.Sprint(">a-long-password-", i)), nil); err != nil {
			b.t.Fatal(err)
		}
	}
	saved := false
	m.fromApp(appSend{}, func() {
		if _, err := m.Node.EditUsers(m.Clock(), edits, func(ok bool) { saved = ok }); err != nil {
			b.t.Error(err)
		}
	})
	b.await(5*time.Second, "the change is confirmed", func(*Machine) bool { return saved })
}

// addUsers makes simple users, and waits until every node has them.
func (b bench) addUsers(node string, count int) {
	b.t.Helper()
	b.setUsers(node, count, "on ~reg:* +@all -@admin")
	b.awaitSameUsers()
}

func (b bench) awaitSameUsers() {
	b.t.Helper()
	encoded := map[*users.Table][]byte{}
	of := func(m *Machine) []byte {
		if table := m.Node.Users(); encoded[table] == nil {
			encoded[table] = table.Append(nil)
		}
		return encoded[m.Node.Users()]
	}
	b.await(5*time.Second, "the users have spread", func(m *Machine) bool { return m.Node.AwaitedUsers() == 0 && bytes.Equal(of(m), of(b.machines[0])) })
}

// A heal makes several links on one path, and no table may go ahead of the view on them.
func TestManyUsersLeaveOneHostAfterAHealOverAThinLink(t *testing.T) {
	t.Parallel()
	for name, changers := range map[string][]string{"none changed": nil, "all changed": {"hq-0"}, "all changed on both sides": {"hq-0", "south-0"}} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, triangleOfSites, idleKeepers(), func(b bench) {
				b.addUsers("hq-0", 250)
				b.set("hq-0", "k", "old")
				b.Do("{do: link, name: ridge, up: false}")
				b.Do("{do: link, name: wifi, mbit: 1}")
				b.runIn()
				b.Do("{do: split, sides: [[south], [rest]]}")
				b.Run(7 * time.Second)
				for _, node := range changers {
					b.setUsers(node, 250, "off")
				}
				outdated := map[*Machine]*users.Table{}
				for _, m := range b.machines {
					if len(changers) > 1 || len(changers) > 0 && strings.HasPrefix(m.ID, "south") {
						outdated[m] = m.Node.Users()
					}
				}
				b.Do("{do: heal}")
				var waited time.Duration
				for range fresh.MaxAge / ms {
					b.Run(ms)
					for m, old := range outdated {
						if m.Node.Status().Absent == 0 && m.Node.Users() == old && !m.Node.AwaitedUsers().Has("guest-0") {
							b.t.Fatalf("%s has the other side in view, and serves by its old users", m.ID)
						}
					}
					if slices.ContainsFunc(b.machines, func(m *Machine) bool { return m.Node.AwaitedUsers() != 0 }) {
						waited += ms
					}
				}
				if host := b.Machine("south-0").Node.Status().Host; host != "hq-0" {
					b.t.Errorf("%v after the heal, south-0's host was %q", fresh.MaxAge, host)
				}
				if b.try("south-0", plainSet("k", "new")).Fate == order.Saved {
					if stale := b.firstStale(b.now, electionLimit, "hq-0", "north-0"); stale != "" {
						b.t.Error(stale)
					}
				}
				b.awaitSameUsers()
				b.t.Logf("users waited for %v of the first %v", waited, fresh.MaxAge)
				b.Do("{do: link, name: wifi, mbit: 50}")
				b.Mend()
			})
		})
	}
}

func TestAGrantFromANewDiskDoesNotBeatTheRevocationOfItsOldOne(t *testing.T) {
	onSeeds(t, triangleOfSites, idleKeepers(), func(b bench) {
		b.addUsers("hq-0", 1)
		b.Do("{do: split, sides: [[south], [rest]]}")
		b.Run(3 * time.Second)
		b.setUsers("north-1", 1, "off")
		b.Kill(b.Machine("north-1"), true)
		b.Do("{do: split, sides: [[south, north-1], [rest]]}")
		b.Start(b.Machine("north-1"), scenario.DiskEmpty)
		b.await(20*time.Second, "it has the south's users", func(m *Machine) bool { return m.Node != nil && !m.Node.Users().Empty() })
		b.Run(3 * time.Second)
		b.setUsers("north-1", 1, "on")
		b.Mend()
		b.Run(5 * time.Second)
		if b.awaitSameUsers(); b.machines[0].Node.Users().Roster("", "", nil, nil)["guest-0"].On {
			b.t.Error("the user is on")
		}
	})
}

func TestAMeshsFirstUsersWaitForANodeThatHasJustStalled(t *testing.T) {
	onSeeds(t, triangleOfSites, idleKeepers(), func(b bench) {
		b.runIn()
		b.Do("{do: pause, node: north-1, for: 3s}")
		stalledAt := b.now
		b.Run(700 * ms)
		if b.setUsers("hq-0", 1, "on"); b.now-stalledAt < users.Patience {
			b.t.Errorf("it was confirmed %v into the stall", b.now-stalledAt)
		}
		b.Run(3 * time.Second)
	})
}

func TestASiteThatSleptWithItsHostTrustsNoProofAheadOfTheUsers(t *testing.T) {
	onSeeds(t, triangleOfSites, idleKeepers(), func(b bench) {
		b.addUsers("hq-0", 1)
		b.runIn()
		for _, pause := range []time.Duration{1800 * ms, 6 * time.Second} {
			node, wokeAt := b.Machine("hq-0").Node, b.now+pause
			b.Do(fmt.Sprintf("{do: pause, node: hq, for: %v}", pause))
			old, frozeAt := node.Users(), b.Machine("hq-0").Clock()
			b.setUsers("north-0", 1, "off")
			for b.now < wokeAt+fresh.MaxAge/2 && node.Users() == old {
				if node.UsersAsOf() >= frozeAt+pause {
					b.t.Fatalf("after a pause of %v, it trusts its old users", pause)
				}
				b.Run(ms)
			}
			b.Run(10 * time.Second)
		}
	})
}

func TestNoNodeOfASiteThatSleptAndLostPacketsTrustsItsOldUsers(t *testing.T) {
	onSeeds(t, triangleOfSites, idle(), func(b bench) {
		for _, pause := range []time.Duration{900 * ms, 1500 * ms} {
			b.addUsers("hq-0", 1)
			b.Run(10 * time.Second)
			old, wakes, end := map[*Machine]*users.Table{}, map[*Machine]time.Duration{}, b.now+pause
			for i := range 7 {
				m := b.Machine(fmt.Sprint("hq-", i))
				old[m], wakes[m] = m.Node.Users(), m.Clock()+pause
			}
			b.Do("{do: split, sides: [[hq], [rest]]}")
			b.Do(fmt.Sprintf("{do: pause, node: hq, for: %v}", pause))
			off, _ := users.Set("guest-0", []string{"off"}, nil)
			north := b.Machine("north-0")
			north.fromApp(appSend{}, func() {
				if _, err := north.Node.EditUsers(north.Clock(), []users.Edit{off}, func(bool) {}); err != nil {
					b.t.Error(err)
				}
			})
			b.Run(end - b.now)
			for b.Mend(); b.now < end+fresh.MaxAge*3/4; b.Run(ms) {
				for m, table := range old {
					if m.Node.Users() == table && m.Node.UsersAsOf() >= wakes[m] {
						b.t.Fatalf("%v after a pause of %v, a node trusts its old users", b.now-end, pause)
					}
				}
			}
			b.Run(10 * time.Second)
		}
	})
}

func TestABriefStallLeavesACutOffNodeSureOfItsUsers(t *testing.T) {
	onSeeds(t, triangleOfSites, idleKeepers(), func(b bench) {
		b.Do("{do: split, sides: [[north-1], [rest]]}")
		b.Run(5 * time.Second)
		b.Do("{do: pause, node: north-1, for: 400ms}")
		b.Run(500 * ms)
		if m := b.Machine("north-1"); m.Clock()-m.Node.UsersAsOf() > 100*ms {
			b.t.Error("it waits for a host")
		}
		b.Mend()
	})
}

func TestChangedUsersCrossAVeryThinLinkInTime(t *testing.T) {
	const mesh = `
name: pair
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [64, 32, 16], lan: {rtt: 1ms, jitter: 0s, loss: 0, mbit: 100}}
  - {name: b, nodes: 5, ram_gib: [12, 8, 4], lan: {rtt: 1ms, jitter: 0s, loss: 0, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 40ms, jitter: 0s, loss: 0, mbit: 20}
`
	onSeeds(t, mesh, idle(), func(b bench) {
		b.addUsers("a-0", 200)
		b.Do("{do: link, name: ab, mbit: 0.128}")
		b.Run(8 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(8 * time.Second)
		b.setUsers("a-0", 200, "resetpass")
		b.Do("{do: heal}")
		var waited time.Duration
		for range 300 {
			if b.Run(100 * ms); b.Machine("b-4").Node.AwaitedUsers() != 0 {
				waited += 100 * ms
			}
		}
		if b.t.Log("users waited for", waited); waited > electionLimit {
			b.t.Fail()
		}
		b.Do("{do: link, name: ab, mbit: 20}")
		b.Mend()
	})
}

func TestARevocationOutlastsACrashOfANodeWhoseMetaCouldNotGrow(t *testing.T) {
	onSeeds(t, triangleOfSites, idleKeepers(), func(b bench) {
		b.addUsers("hq-0", 1)
		b.set("hq-0", "k", "old")
		b.Run(3 * time.Second)
		m := b.Machine("south-1")
		m.Disk.SetCapacity(m.Disk.Used())
		b.setUsers("hq-0", 20, "off")
		b.set("hq-0", "k", "new")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[south-1], [rest]]}")
		b.Kill(m, true)
		b.Start(m, "")
		if b.Run(time.Second); m.Node.Users().Roster("", "", nil, nil)["guest-0"].On {
			b.t.Error("the user is on")
		}
	})
}
