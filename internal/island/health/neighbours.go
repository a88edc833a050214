package health

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

// A node that is late asks its neighbours how late they are, so a healthy mesh sends nothing.
// Figures in adverts would not do: while the host's disk hangs the others have nothing to write, and all look well.
// So a neighbour answers a question about disks only once a write of its own has ended.

const (
	// A neighbour does better if this node is margin times as late.
	margin = 3
	// cachesAsked stand in for the other sites, if the node has no link to any.
	cachesAsked = 2
)

type questions struct {
	asked []question // by this node
	owed  []question // by neighbours, and yet to be answered
}

type question struct {
	peer  string
	at    time.Duration
	about part

	open, answered bool // the latest has no answer; one has had one
	answer         lateness
}

// A verdict says how a group of neighbours does beside this node.
type verdict int

const (
	unasked verdict = iota // the group is empty
	unknown
	alike
	better // at least half of it
)

type tally struct{ asked, alike, better int }

func (t tally) verdict() verdict {
	switch {
	case t.asked == 0:
		return unasked
	case 2*t.better >= t.asked:
		return better
	case 2*t.alike > t.asked:
		return alike
	}
	return unknown
}

// compare gives the verdicts of the site's keepers and of other sites'. They are apart since a whole site may share one disk.
func (m *Monitor) compare(now time.Duration, v *view.View) (site, others verdict) {
	var near, far, caches tally
	for _, l := range v.Self.Links {
		if peer := v.Member(l.Peer); peer != nil && peer.DiskOK && !peer.Cache {
			group := &far
			if peer.Site == v.Self.Site {
				group = &near
			}
			m.count(now, peer.ID, group)
		}
	}
	if far.asked > 0 {
		return near.verdict(), far.verdict()
	}
	for peer := range v.Mates() {
		if peer.DiskOK && peer.Cache && caches.asked < cachesAsked {
			m.count(now, peer.ID, &caches)
		}
	}
	return near.verdict(), caches.verdict()
}

// count adds a neighbour to a tally, and asks it again if that is due.
func (m *Monitor) count(now time.Duration, peer string, t *tally) {
	info, linked := m.Links.Peer(peer)
	if !linked {
		return
	}
	q := m.ask(now, peer)
	theirs := max(q.answer[m.late], q.answer[loop], q.answer[disk])
	if q.open { // it is at least as late as its answer
		theirs = max(theirs, now-q.at-info.RTT)
	}
	if t.asked++; margin*theirs > m.gauge.worst()[m.late] {
		t.alike++
	} else if q.answered {
		t.better++
	}
}

func (m *Monitor) ask(now time.Duration, peer string) *question {
	i := slices.IndexFunc(m.asked, func(q question) bool { return q.peer == peer })
	if i < 0 {
		i, m.asked = len(m.asked), append(m.asked, question{peer: peer})
	}
	q, gap := &m.asked[i], Late/2
	if m.hung || m.Stuck() { // that may last for days, and each question may cost the peer a write
		gap = m.holdDown / 2
	}
	if !q.open && (!q.answered || now-q.at >= max(gap, Late/2)) {
		q.at, q.open = now, true
		m.Links.Send(peer, link.Control, []byte{wire.KindHowLate, byte(m.late)})
	}
	return q
}

func (m *Monitor) forgetAnswers() {
	m.asked = slices.DeleteFunc(m.asked, func(q question) bool { return !q.open })
}

func (m *Monitor) answer(now time.Duration) {
	m.owed = slices.DeleteFunc(m.owed, func(q question) bool {
		if q.about == disk {
			if m.gauge.note(now, disk, now-q.at); m.Disk.WroteAt() <= q.at {
				m.Disk.Probe()
				return false
			}
		}
		m.Links.Send(q.peer, link.Control, m.gauge.worst().append([]byte{wire.KindLateness}))
		return true
	})
}

// Message takes a neighbour's question or answer. Step must follow.
func (m *Monitor) Message(now time.Duration, peer string, kind byte, r *wire.Reader) error {
	from := func(q question) bool { return q.peer == peer }
	if kind == wire.KindHowLate {
		m.owed = append(slices.DeleteFunc(m.owed, from), question{peer: peer, at: now, about: part(r.Byte())})
	} else if answer, i := readLateness(r), slices.IndexFunc(m.asked, from); i >= 0 {
		m.asked[i].open, m.asked[i].answered, m.asked[i].answer = false, true, answer
	}
	return r.Done()
}

// LinkDown forgets the questions that were lost with a link.
func (m *Monitor) LinkDown(peer string) {
	from := func(q question) bool { return q.peer == peer }
	m.asked, m.owed = slices.DeleteFunc(m.asked, from), slices.DeleteFunc(m.owed, from)
}
