package election

import (
	"time"

	"atoll/internal/data/timers"
	"atoll/internal/mesh/view"
)

// A solo keeper that is alone stands by for its own epoch. It waits until its split is real even if it was the
// standby, as a side of leaves does. So the others go on at once without it, as they do without any one node.

// MayGoSolo reports whether this node would host an island of one.
func (e *Elector) MayGoSolo() bool {
	self := e.view.Self
	return self.Solo() && self.DiskOK && !self.Stopping() && e.Node.Whole()
}

// soloStandby is this node if it must stand by for itself, and else nil.
func (e *Elector) soloStandby() *view.Advert {
	if len(e.view.Members) == 1 && e.MayGoSolo() {
		return e.view.Self
	}
	return nil
}

// soloDue is when a node that is alone has run for long enough since it started, woke or lost the last other.
func (e *Elector) soloDue() time.Duration {
	if e.standby.ID != e.ID {
		return 0
	}
	return max(e.aloneFrom, e.wokeAt) + timers.LossWait
}
