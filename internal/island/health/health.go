// Package health measures how late a node's loop, disk and feed are, beside its neighbours'.
// Only a node that is much later than they are gives up its duties. If all are late, none
// would do better, and each change of host, tree or keeper would add to their load.
// docs/internals/architecture.md#slow-nodes has the rules.
package health

import (
	"log/slog"
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

const (
	// Late is the least wait that counts against a node. A loop with such a gap was frozen, and peers may have given up on it.
	Late = 300 * time.Millisecond
	// stuckAfter leaves time for two elections within the promised 5 s.
	stuckAfter = time.Second
	// slowAfter is the time lost in late waits that makes a node slow. One wait adds at most stuckAfter, so it takes several.
	slowAfter = stuckAfter * 3 / 2
	// deadAfter is longer than any write to a disk that works.
	deadAfter = 30 * time.Second
	// Lost time is forgiven at 1/forgiveness of the rate at which it is lost.
	forgiveness = 4
)

// Links is the part of the transport that a Monitor uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Peer(id string) (link.Info, bool)
}

// Disk is the part of a replica that a Monitor uses.
type Disk interface {
	// Stall is for how long a write has stood still.
	Stall() time.Duration
	// WroteAt is when a write last ended.
	WroteAt() time.Duration
	// Probe makes a write if none is under way.
	Probe()
	SetHung(bool)
}

// Config is fixed for the life of a Monitor.
type Config struct {
	Links Links
	Disk  Disk
	Log   *slog.Logger
	// HoldDown counts a failure of the node, and gives the time for which it must then be well.
	HoldDown func(now time.Duration) time.Duration
}

// A Monitor judges one node.
type Monitor struct {
	Config
	gauge gauge

	lost      time.Duration // in late waits that the neighbours did not share
	stall     time.Duration // the disk's, at the last Step
	steppedAt time.Duration
	late      part          // the last that was late
	lateUntil time.Duration // when the neighbours' answers to that are of no more use

	wokeAt, frozenFrom time.Duration // the end of the last freeze, and the start of its series
	starved            bool          // that series is long, and has left no time to finish a write

	hung, keepsUp         bool
	holdDown              time.Duration
	slowUntil, stuckUntil time.Duration

	questions
}

// Slow reports whether the node should leave its duties to others of its site.
func (m *Monitor) Slow() bool { return m.steppedAt < m.slowUntil }

// Stuck reports whether it should leave them to any other keeper.
func (m *Monitor) Stuck() bool { return m.steppedAt < m.stuckUntil }

// Lagging reports whether its copy is too old to answer a read. That is so whatever the neighbours' are.
func (m *Monitor) Lagging() bool { return !m.keepsUp }

// Health is what the node's advert should say.
func (m *Monitor) Health() (h view.Health) {
	if m.Slow() {
		h |= view.Slow
	}
	if m.Lagging() {
		h |= view.Lagging
	}
	if m.hung && m.stall <= deadAfter {
		h |= view.Hung
	}
	return h
}

// DiskStalled reports whether a write has stood still for so long that the disk would be hung, if the neighbours' did better.
func (m *Monitor) DiskStalled() bool { return m.stall > stuckAfter }

// DiskWasLate reports whether a recent write was late.
func (m *Monitor) DiskWasLate() bool { return m.gauge.worst()[disk] > Late }

// Calm reports whether the loop has lately missed no turn.
func (m *Monitor) Calm() bool { return m.gauge.worst()[loop] == 0 }

// LoopGap is how long the loop keeps standing still, or 0. One stall does not count.
func (m *Monitor) LoopGap() time.Duration { return m.gauge.lastingGap }

// Excuse is how much of a delay may be due to a disk that is no worse than the neighbours'. A record waits for the sync under way, and then for its own.
func (m *Monitor) Excuse() time.Duration {
	if m.hung || m.Slow() {
		return 0
	}
	return 2 * m.gauge.worst()[disk]
}

// Stalled notes that the loop has missed its turns since from. It had to run for needs before that to be of any use.
func (m *Monitor) Stalled(from, now, needs time.Duration) {
	if m.gauge.note(now, loop, now-from); now-from <= Late {
		return
	}
	if m.frozenFrom == 0 || from-m.wokeAt >= needs {
		m.frozenFrom = from
	}
	m.starved, m.wokeAt = m.frozenFrom < from && now-m.frozenFrom > slowAfter, now
	m.lose(now, loop, min(now-from, stuckAfter))
}

// Copy is how a node's copy follows its island.
type Copy struct {
	Whole bool
	Lag   time.Duration // since it last had all that its island had
	Cut   bool          // it may lack anything, whatever Lag says
	// Hosted says that the island has a working host. With none no keeper could do better, so none begins to lag with time alone.
	Hosted bool
	// OutOfReach says that a link between sites cannot carry the feed, which is no fault of this node.
	OutOfReach bool
	// AwaitsDisk says that answers wait for a save, so that even a leaf must know if its disk is hung.
	AwaitsDisk bool
}

// Step comes in each whole pass.
func (m *Monitor) Step(now time.Duration, v *view.View, c Copy) {
	ran, lost := now-max(m.steppedAt, m.wokeAt), m.lost
	m.watchFeed(now, ran, c)
	if m.watchDisk(now); m.lost == lost {
		m.lost = max(0, m.lost-ran/forgiveness)
	}
	m.lost, m.steppedAt = min(m.lost, slowAfter+Late), now
	// A node with no copy can at most stand by, for which only its disk is needed. Of a leaf's, only operators need to know.
	matters := c.Whole || m.late == disk && (!v.Self.Leaf || c.AwaitsDisk || m.hung) || m.stall > deadAfter
	if now < m.lateUntil && matters {
		m.judge(now, v)
	} else {
		m.forgetAnswers()
	}
	m.Disk.SetHung(m.hung)
	m.answer(now)
}

func (m *Monitor) lose(now time.Duration, p part, d time.Duration) {
	m.lost, m.late, m.lateUntil = m.lost+d, p, now+stuckAfter
}

func (m *Monitor) watchFeed(now, ran time.Duration, c Copy) {
	if m.keepsUp {
		m.keepsUp = !c.Cut && (!c.Hosted || c.Lag <= fresh.MaxAge+m.Excuse())
	} else {
		m.keepsUp = !c.Cut && c.Lag < fresh.MaxAge*3/4
	}
	if c.Cut || !c.Hosted || c.OutOfReach {
		return
	}
	if m.gauge.note(now, feed, c.Lag); !m.keepsUp {
		m.lose(now, feed, ran)
	}
}

func (m *Monitor) watchDisk(now time.Duration) {
	stall, counted := m.Disk.Stall(), min(m.stall, stuckAfter)
	if stall < m.stall || m.stall <= Late {
		counted = 0
	}
	m.stall, m.hung = stall, m.hung && stall > stuckAfter
	if m.gauge.note(now, disk, stall); stall > Late {
		m.lose(now, disk, min(stall, stuckAfter)-counted)
	}
}

// judge compares a node that has just been late with its neighbours.
func (m *Monitor) judge(now time.Duration, v *view.View) {
	site, others := m.compare(now, v)
	if site == unasked {
		site = others
	}
	hangs := m.DiskStalled()
	stuck := (hangs || m.starved && m.late == loop) && (site == better || others == better)
	// A disk that is known to be very slow has no duty, and works. So it gets longer before it counts as failed.
	m.hung = m.hung || hangs && (stuck || site == unasked) && (!m.Stuck() || m.stall > margin*stuckAfter)
	if site == alike {
		m.lost = 0
	}
	if !stuck && (site != better || m.lost < slowAfter && !m.Slow()) {
		return
	}
	if !m.Slow() {
		m.holdDown = m.HoldDown(now)
		own := m.gauge.worst()
		m.Log.Warn("this node is much slower than its neighbours, and gives up its duties", "loop", own[loop], "disk", own[disk], "feed", own[feed], "hold-down", m.holdDown)
	}
	if m.slowUntil = m.lateUntil + m.holdDown; stuck {
		m.stuckUntil = m.slowUntil
	}
}
