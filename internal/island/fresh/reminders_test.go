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
		g.keepReminder(v, reminder{"c0", boot + 1, lastEpoch{host: "a0", standby: "a1"}})
	}
	if last := g.reminders[len(g.reminders)-1]; len(g.reminders) != maxEpochs+1 || !last.unknown() || last.boot != 0 {
		t.Errorf("the reminders are %v", g.reminders)
	}
}
