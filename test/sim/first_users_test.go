package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/users"
	"atoll/internal/island/fresh"
	"atoll/test/drill/scenario"
)

// A node that knows no user is spared most waits for news of them, so a mesh's first change needs tests of its own.

// turnOffDefault begins that change. The flag is set once it is confirmed.
func (b bench) turnOffDefault(node string) (confirmed *bool) {
	m, confirmed := b.Machine(node), new(bool)
	off, _ := users.Set(users.Default, []string{"off"}, nil)
	m.fromApp(appSend{}, func() {
		if _, err := m.Node.EditUsers(m.Clock(), []users.Edit{off}, func(saved bool) { *confirmed = saved }); err != nil {
			b.t.Error(err)
		}
	})
	return confirmed
}

func (b bench) machinesOfHQ() (site []*Machine) {
	for _, m := range b.machines {
		if strings.HasPrefix(m.ID, "hq-") {
			site = append(site, m)
		}
	}
	return site
}

// The site's packets are lost while it sleeps, and for a moment more.
func TestASiteThatSleptThroughTheFirstChangeOfUsersServesNoDefault(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{900 * ms, 1500 * ms} {
		t.Run(pause.String(), func(t *testing.T) {
			onSeeds(t, triangleOfSites, idle(), func(b bench) {
				b.runIn()
				wakes, end := map[*Machine]time.Duration{}, b.now+pause
				for _, m := range b.machinesOfHQ() {
					wakes[m] = m.Clock() + pause
				}
				b.Do("{do: split, sides: [[hq], [rest]]}")
				b.Do(fmt.Sprintf("{do: pause, node: hq, for: %v}", pause))
				confirmed := b.turnOffDefault("north-0")
				b.After(pause+300*ms, func() { b.Do("{do: heal}") })
				for b.Run(pause); b.now < end+fresh.MaxAge*3/4; b.Run(ms) {
					for m, woke := range wakes {
						if waits := pause >= users.Patience && m.Node.UsersAsOf() < woke; *confirmed && m.Node.Users().Empty() && !waits {
							b.t.Fatalf("%v after a pause of %v, a node serves default", b.now-end, pause)
						}
					}
				}
				if b.awaitSameUsers(); !*confirmed {
					b.t.Error("the change was not confirmed")
				}
			})
		})
	}
}

func TestASiteThatWasOffDuringTheFirstChangeOfUsersServesNoDefaultUntilItsSplitIsReal(t *testing.T) {
	onSeeds(t, triangleOfSites, idle(), func(b bench) {
		b.runIn()
		b.killAll(b.machinesOfHQ()...)
		confirmed := b.turnOffDefault("north-0")
		b.RunUntil(5*time.Second, func() bool { return *confirmed })
		b.Do("{do: split, sides: [[hq], [rest]]}")
		for _, m := range b.machinesOfHQ() {
			b.Start(m, scenario.DiskKept)
		}
		for started := b.now; b.now < started+fresh.MaxAge*9/10; b.Run(ms) {
			for _, m := range b.machinesOfHQ() {
				if m.Node != nil && !m.Node.Status().Seeking {
					b.t.Fatalf("%v after its start, %s serves default", b.now-started, m.ID)
				}
			}
		}
		b.Mend()
		b.awaitSameUsers()
	})
}
