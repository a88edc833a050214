package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/users"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
)

// addUsers makes simple users, and waits until every node has them.
func (b bench) addUsers(node string, count int) {
	b.t.Helper()
	m, edits := b.Machine(node), make([]users.Edit, count)
	for i := range edits {
		var err error
		if edits[i], err = users.Set(fmt.Sprint("guest-", i), []string{"on", fmt.Sprint(">a-long-password-", i), "~reg:*", "+@all", "-@admin"}, nil); err != nil {
			b.t.Fatal(err)
		}
	}
	saved := false
	m.fromApp(appSend{}, func() {
		if _, err := m.Node.EditUsers(m.Clock(), edits, func(ok bool) { saved = ok }); err != nil {
			b.t.Error(err)
		}
	})
	b.await(5*time.Second, "the users have spread", func(m *Machine) bool { return saved && !m.Node.Users().Empty() })
}

// Both ends of each new link send all users ahead of the view, and a heal makes several links on one path.
// That needs no load. In the control there is one user.
func TestOpenManyUsersKeepTwoHostsAfterAHealOverAThinLink(t *testing.T) {
	withControl(t, triangleOfSites, idleKeepers(), func(b bench, many bool) (bool, string) {
		count := 1
		if many {
			count = 250
		}
		b.addUsers("hq-0", count)
		b.set("hq-0", "k", "old")
		b.Do("{do: link, name: ridge, up: false}")
		b.Do("{do: link, name: wifi, mbit: 1}")
		b.runIn()
		b.Do("{do: split, sides: [[south], [rest]]}")
		b.Run(7 * time.Second)
		b.Do("{do: heal}")
		b.Run(fresh.MaxAge)
		host, stale := b.Machine("south-0").Node.Status().Host, ""
		if b.try("south-0", plainSet("k", "new")).Fate == order.Saved {
			stale = b.firstStale(b.now, electionLimit, "hq-0", "north-0")
		}
		b.Do("{do: link, name: wifi, mbit: 50}")
		b.Mend()
		return host != "hq-0" || stale != "", fmt.Sprintf("%v after the heal, south-0's host was %q. %s", fresh.MaxAge, host, stale)
	})
}
