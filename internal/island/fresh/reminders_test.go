package fresh

import (
	"testing"
	"time"

	"atoll/internal/mesh/view"
)

func TestANodeThatLeavesWithItsEpochUnsavedGetsAReminder(t *testing.T) {
	for _, c := range []struct {
		health view.Health
		stays  time.Duration
		want   int
	}{{0, MaxAge, 0}, {view.Unsaved, MaxAge, 1}, {0, MaxAge / 4, 1}} {
		g := newRig(t)
		v := viewOf(siteB, []string{"c0"})
		for _, m := range v.Members {
			m.DiskOK = true
		}
		v.Member("c0").Health = c.health
		g.SetView(g.now, v, nil)
		g.run(c.stays)
		if g.seeSplit(siteB); len(g.reminders) != c.want {
			t.Errorf("%+v: the reminders are %v", c, g.reminders)
		}
	}
}

func TestANodeThatKeepsCrashingLeavesFewReminders(t *testing.T) {
	g := newRig(t)
	v := viewOf(siteB, nil)
	v.Absent = 1
	for boot := range uint64(100) {
		g.keepReminder(v, reminder{"c0", boot + 1, lastEpoch{host: "a0", standby: "a1"}, false})
	}
	if last := g.reminders[len(g.reminders)-1]; len(g.reminders) != maxEpochs+1 || !last.unknown() || last.boot != 0 {
		t.Errorf("the reminders are %v", g.reminders)
	}
}

func TestAKeeperTellsOnlyTheRemindersThatItsHostDoesNot(t *testing.T) {
	g := newRig(t)
	m := reminder{"c0", 1, lastEpochOf(g.Following()), false}
	tells := func(want bool, when string) {
		t.Helper()
		if g.Hold(g.now, g.holds, true, false); len(g.Account().reminders) > 0 != want {
			t.Errorf("%s, it tells %v", when, g.Account().reminders)
		}
	}
	g.hearFrom("a0", g.Following().Epoch, nil)
	tells(false, "with none")
	g.reminders = []reminder{m}
	tells(false, "at first")
	g.run(remindAfter)
	tells(true, "when the host has not spoken")
	v := withAccount(g.absent.view, "a0", Account{Epoch: g.Following().Epoch, reminders: []reminder{m}})
	v.Absent = 1
	g.SetView(g.now, v, nil)
	tells(false, "when it has")
	g.seeSplit(siteB)
	tells(true, "when it has left")
}

// A site that changes sides can put a node in another island's view for a moment.
func TestOnlyAReminderOfABadDiskMakesTheNextRunWait(t *testing.T) {
	for health, want := range map[view.Health]int{0: 0, view.Unsaved: 1} {
		g := newRig(t)
		v := viewOf(siteB, []string{"c0"})
		for _, m := range v.Members {
			m.DiskOK = true
		}
		v.Member("c0").Health = health
		g.SetView(g.now, v, nil)
		g.run(MaxAge / 4)
		g.seeSplit(siteB)
		m, next := g.reminders[0], newRig(t)
		m.node, m.boot = next.self, next.absent.view.Self.Boot+1
		next.SetView(next.now, withAccount(next.absent.view, "a0", Account{Epoch: next.Following().Epoch, reminders: []reminder{m}}), nil)
		if got := next.TakeReminded(); len(got) != want {
			t.Errorf("with health %v, it waits for %v", health, got)
		}
	}
}
