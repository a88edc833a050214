package fresh

import (
	"testing"

	"atoll/internal/mesh/view"
)

func TestANodeThatLeavesWithItsEpochUnsavedGetsAReminder(t *testing.T) {
	for health, want := range map[view.Health]int{0: 0, view.Unsaved: 1} {
		g := newRig(t)
		v := viewOf(siteB, []string{"c0"})
		for _, m := range v.Members {
			m.DiskOK = true
		}
		v.Member("c0").Health = health
		g.SetView(g.now, v, nil)
		if g.seeSplit(siteB); len(g.reminders) != want {
			t.Errorf("with health %d the reminders are %v", health, g.reminders)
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
