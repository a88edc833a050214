package member

import (
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

const (
	wallTolerance = fresh.WallTolerance * time.Millisecond
	// wallPatience gives an operator time to act on the warning, before wall clocks that agree are taken to be right.
	wallPatience = 6 * time.Hour
)

// wallWatch is what a node has told the others of its wall clock.
type wallWatch struct {
	error int64 // in milliseconds ahead of the mesh clock; 0 while it is about right
	since time.Duration
	// neverAgreed says that the wall clock has differed from the mesh clock ever since the folder was new.
	neverAgreed bool
	counted     *view.View // in which it last counted those that agree
}

func (w *wallWatch) hasNews(v *view.View) bool {
	return w.neverAgreed && w.error != 0 && v != w.counted
}

func nearby(a, b int64, within time.Duration) bool { return max(a-b, b-a) <= within.Milliseconds() }

// watchWall advertises a wrong wall clock. But the mesh clock may be the wrong one: after
// a founding with unset clocks, months in storage or years of drift. So a host corrects it
// once most wall clocks have long agreed, at a moment when no other island can exist.
// The wait is for clocks that have jumped. One that has never agreed would have counted at the founding, so it need not wait.
func (n *Node) watchWall(now time.Duration) {
	w, wallError := &n.wallWatch, n.clock.WallError(now)
	if nearby(wallError, 0, wallTolerance) {
		wallError = 0
	}
	if !nearby(wallError, w.error, wallTolerance/2) {
		w.error, w.since = wallError, now
		n.mesh.AnnounceClockError(w.error / 1000)
	}
	w.counted, w.neverAgreed = n.view, w.neverAgreed && !(n.clock.Running() && w.error == 0)
	_, hosting := n.duty.(*order.Host)
	patient := hosting && !n.duty.Sealed() && now-w.since >= wallPatience
	if w.error == 0 || !patient && !(w.neverAgreed && n.clock.Running() && n.elector.Open()) {
		return
	}
	agreeing := 0
	for _, m := range n.view.Members {
		if m.ClockError != 0 && nearby(1000*m.ClockError, wallError, wallTolerance) {
			agreeing++
		}
	}
	known := len(n.mesh.Known())
	if len(n.view.Members) == known && 2*agreeing > known && n.env.Wall().UnixMilli() > fresh.Earliest {
		n.env.Log.Warn("setting the mesh clock to the time that most wall clocks agree on", "by_seconds", wallError/1000)
		n.sendUp(now, n.clock.Corrected(now, wallError).Append([]byte{wire.KindClock}))
	}
}

// followClock takes the host's time. A node that has run while its island was off joins
// with no election, and so must tell the host that it knows better.
func (n *Node) followClock(now time.Duration, p fresh.Proof, first bool) {
	if first {
		n.clock.NewHost()
	}
	// The route's figure leaves queues out, and a proof's age is quicker to follow a shorter path.
	if n.route.usable && n.elector.Open() {
		n.clock.NoteWay(min(n.route.roundTrip, now-p.AsOf) / 2)
	}
	if own, better := n.clock.Follow(now, p.MeshTime); better {
		n.sendUp(now, own.Append([]byte{wire.KindClock}))
	}
}

func (n *Node) onClock(now time.Duration, r *wire.Reader) error {
	reading := fresh.ReadReading(r)
	if r.Done() == nil {
		n.clock.Consider(now, reading)
	}
	return r.Err()
}
