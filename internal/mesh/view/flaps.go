package view

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/mesh/link"
)

// A path that keeps failing must not be worse than none. Three rules see to that.
//
//   - A node that it starves says that its link is failing, so that routes go round it if they can.
//   - Two sides that each have a host do not meet before their split is real, or over a flapping path, until
//     that path has stayed up for as long as a merge takes. They would owe each other's writes at once, and could not fetch them.
//   - A side that such a path has starved of writes or reads parts from it, and so gets a host of its own; see parting.go.
//
// Otherwise a side with no host is never kept waiting, so that no rule here makes a second host.

const (
	// holdDown is how long nodes that have left the view stay out. The other side may have lost this one later.
	holdDown = 3 * time.Second
	// A path is flapping if it has failed twice in flapMemory. It must then stay up for steadyFor.
	flapMemory = 10 * time.Second
	steadyFor  = 2 * time.Second
	// But sides that are apart try any path that has stayed up for oneFailure and the round trips of a merge.
	meetingTrips = 4
	// One failure can take a node out of the view more than once in this time, as adverts cross.
	oneFailure = 500 * time.Millisecond
	// fullPath is a queue that explains lost packets, even in both directions.
	fullPath = 50 * time.Millisecond
	// heavyLoss is more than a link's streams can be relied on to get through.
	heavyLoss = 0.4
	// detourAfter is how long a node goes unserved before it blames such a link.
	detourAfter = time.Second
)

// flaps is what this node knows of the paths that have failed.
type flaps struct {
	history map[*node]*history // of the nodes that have been members or neighbours in this run
	Service
	parting
	wokeAt    time.Duration
	gotHost   bool // since the last step, and not the one that it had before
	lastHost  string
	steppedAt time.Duration

	directAt      time.Duration // when no link was last failing
	noDetourUntil time.Duration
}

type history struct {
	leftAt    time.Duration // the view
	leftBoot  uint64        // of the process that left
	shunnedAt time.Duration // when this node closed its link, to part from it
	boot      uint64
	failures  [2]time.Duration // the last two of the way to that process, or 0
	contact
}

// Service is how well this node's side is served.
type Service struct {
	Host string        // of its open epoch, or empty
	At   time.Duration // when it last had both writes and reads
	// StalledUntil is the end of this node's last stall, in which it heard none of its links.
	StalledUntil time.Duration
}

// SetService comes before each Step.
func (m *Mesh) SetService(s Service) {
	f := &m.flaps
	if s.Host != f.Host {
		m.greetAt, f.gotHost = longAgo, f.Host == "" && s.Host != f.lastHost
		f.lastHost = cmp.Or(s.Host, f.lastHost)
	}
	f.Service = s
}

// historyOf begins anew with each process, since a restart is no fault of the path.
func (m *Mesh) historyOf(n *node, boot uint64) *history {
	h := m.flaps.history[n]
	if h == nil {
		h = &history{boot: boot}
		m.flaps.history[n] = h
	} else if h.boot != boot {
		*h = history{boot: boot, leftAt: h.leftAt, leftBoot: h.leftBoot}
	}
	return h
}

// noteFailure leaves out what this side has brought about, so that one parting cannot lead to the next.
func (m *Mesh) noteFailure(now time.Duration, n *node, boot uint64) {
	if h := m.historyOf(n, boot); !m.view.leaving && now-h.failures[1] > oneFailure {
		h.failures = [2]time.Duration{h.failures[1], now}
	}
}

// noteDrop takes the end of a link. The failure of an open one shows in the view.
func (m *Mesh) noteDrop(now time.Duration, nb *neighbour) {
	h := m.historyOf(nb.node, nb.boot)
	if h.closed = now-h.lastAt < lateBeat+nb.cost.value/2 || nb.released; !nb.open() && nb.quiet {
		m.noteFailure(now, nb.node, nb.boot)
	}
}

// noteAbsences completes a new view.
func (m *Mesh) noteAbsences(now time.Duration, v *View) {
	for _, n := range m.met {
		if n.member {
			m.noteAge(n, v.bySlot[n.slot])
			continue
		}
		if old := m.view; old != nil && int(n.slot) < len(old.bySlot) && old.bySlot[n.slot] != nil {
			m.noteFailure(now, n, old.bySlot[n.slot].Boot)
			n.notSolo = !old.bySlot[n.slot].Solo()
			m.hasLastAges = m.hasLastAges || n.lastAge.Age != Age{}
			h := m.flaps.history[n]
			h.leftAt, h.leftBoot, m.probes.lostAt = now, h.boot, now
		}
		if n.forgotten() {
			continue
		}
		leftAt := m.own.started
		if h := m.flaps.history[n]; h != nil {
			leftAt = max(leftAt, h.leftAt)
		}
		v.Left, v.SoloAbsent = append(v.Left, leftAt), v.SoloAbsent || !n.notSolo
		if leftAt == m.own.started && n.site == m.self.site {
			if v.Unmet++; compareRanks(n.ram, n.id, m.self.ram, m.self.id) < 0 {
				v.UnmetAbove++
			}
		}
	}
	v.Absent = len(v.Left)
	m.notePartings(now, v)
}

// judgeLinks notes which links to other sites are failing. A detour may be too thin for the feed, so a node
// asks for one only once it has lost its service, and gives up one that does not bring that back.
func (m *Mesh) judgeLinks(now time.Duration) {
	f := &m.flaps
	unserved := now - max(f.At, f.wokeAt)
	if !slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool { return nb.failing }) {
		f.directAt = now
	} else if min(unserved, now-f.directAt) > holdDown {
		f.noDetourUntil = now + flapMemory
	}
	// Links to one site often share a radio, so one that has broken twice takes with it the
	// others that were not up and whole meanwhile. Or routes would try each of them in turn.
	brokeAt := map[*site]time.Duration{}
	for _, nb := range m.neighbours {
		if info, _ := m.links.Peer(nb.node.id); now-info.Breaks[2] < holdDown {
			brokeAt[nb.node.site] = max(brokeAt[nb.node.site], info.Breaks[1])
		}
	}
	for _, nb := range m.neighbours {
		info, _ := m.links.Peer(nb.node.id)
		at := brokeAt[nb.node.site]
		bad := lately(now, at) && max(info.Breaks[2], nb.upAt) > at-oneFailure || info.Loss > heavyLoss
		costly := unserved > detourAfter && !nb.queued(info) // a queue would follow the feed to the next link
		if failing := bad && (nb.failing || costly) && now >= f.noDetourUntil && nb.node.site != m.self.site; failing != nb.failing {
			if nb.failing = failing; nb.open() {
				m.own.changedUrgently()
			}
		}
	}
}

func (nb *neighbour) queued(info link.Info) bool { return info.RTT > nb.cost.lowest*3/2+fullPath }

// failures is when the way to a neighbour last failed, and the time before that. Either may be 0.
func (m *Mesh) failures(now time.Duration, nb *neighbour) (before, last time.Duration) {
	info, _ := m.links.Peer(nb.node.id)
	h := m.listen(now, nb)
	ends := info.Breaks[:]
	for _, s := range h.silences {
		if s.from > 0 {
			ends = append(ends, s.to)
		} else {
			last = s.to
		}
	}
	if _, at, patience := m.contactAt(now, nb); now-at > patience {
		ends = append(ends, now)
	}
	latest := slices.Max(ends)
	for _, at := range ends {
		if at < latest-lateBeat { // a break and a silence may be one failure
			before = max(before, at)
		}
	}
	return max(before, h.failures[0]), max(last, latest, h.failures[1])
}

func lately(now, at time.Duration) bool { return at > 0 && now-at < flapMemory }

// heldUntil is when a new link may open.
func (m *Mesh) heldUntil(now time.Duration, nb *neighbour) time.Duration {
	n, until, h := nb.node, longAgo, m.listen(now, nb)
	before, last := m.failures(now, nb)
	givenUp := m.view.Parting && slices.Contains(m.view.partsFrom, n.site)
	switch {
	case n.member: // the island is whole without it
		if n.site == m.self.site {
			return until
		}
	case nb.boot != h.leftBoot:
		return until
	case !givenUp && max(nb.upAt, last) < h.leftAt-oneFailure: // it has worked since before the view lost its node, so there is no break
		return until
	case !givenUp && !lately(now, before) && !lately(now, h.shunnedAt) && h.brokeBriefly(): // or the wait would make a real split of it
		return until
	case m.view.Parting || m.flaps.Host != "" && (nb.host == nil || *nb.host != "" && m.view.Member(*nb.host) == nil):
		until = h.leftAt + holdDown
	default:
		return until
	}
	backAt := max(last, h.shunnedAt)
	if lately(now, before) || lately(now, h.shunnedAt) {
		until = max(until, backAt+steadyFor)
	}
	if !n.member { // two hosts over a path that works are worse than a merge that is cut short
		until = min(until, max(backAt, h.leftAt)+oneFailure+meetingTrips*nb.cost.value)
	}
	return until - nb.cost.value // the greetings take that long
}

// brokeBriefly reports whether the last silence is the one in which the node left the view, and was too short for a real split.
func (h *history) brokeBriefly() bool {
	if len(h.silences) == 0 {
		return false
	}
	s := h.silences[len(h.silences)-1]
	return s.from > 0 && s.from < h.leftAt && h.leftAt <= s.to+oneFailure && s.to-s.from < realSilence
}

// HeldOff lists the sites with nodes that answer, and are kept out of the view until their path is steady.
func (m *Mesh) HeldOff(now time.Duration) (sites []string) {
	for _, n := range m.ranked() {
		if !n.member && lately(now, n.heldAt) && n.heldAt > m.flaps.history[n].leftAt && !slices.Contains(sites, n.site.name) {
			sites = append(sites, n.site.name)
		}
	}
	return sites
}

func (m *Mesh) stepFlaps(now time.Duration) {
	f := &m.flaps
	if now-f.steppedAt > 2*choreGap { // what a freeze of its own has cost is no path's fault
		f.wokeAt = now
	}
	if f.steppedAt = now; f.gotHost {
		f.gotHost = false
		m.closeLatecomers(now)
	}
	m.stepParting(now)
}

// closeLatecomers ends the links that this side greeted while it had no host, and that have not joined it to another in time.
func (m *Mesh) closeLatecomers(now time.Duration) {
	for _, nb := range m.neighbours {
		if nb.greeted && !nb.node.member && now < m.heldUntil(now, nb) {
			m.links.Close(now, nb.node.id)
		}
	}
}
