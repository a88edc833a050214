package view

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// A dead host would stay in the view until its slowest neighbour had dropped it. So the nodes closest to it do not wait for that.
// A host that is alive answers the news of each lost link with a new advert, by whatever way is left. If none comes,
// a witness says in its own advert that the host's last one no longer counts. Any later one brings the host back.
//
// A wrong verdict costs a change of host, and never makes two: the old one has lost its standby, and so waits as in any split.

// replyTime is what a host gets to answer, beyond the round trip.
const replyTime = 100 * time.Millisecond

// A verdict takes a node's adverts out of every view, up to one version. The zero verdict names none.
type verdict struct {
	id        string
	boot, seq uint64
}

func (v verdict) covers(a *Advert) bool {
	return a != nil && a.ID == v.id && a.Boot == v.boot && a.Seq <= v.seq
}

func (v verdict) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendFixed(wire.AppendBytes(b, v.id), v.boot), v.seq)
}

func readVerdict(r *wire.Reader) verdict { return verdict{r.Text(), r.Fixed(), r.Uint()} }

// stepVerdict gives up a host that has said nothing since this node lost its link to it.
func (m *Mesh) stepVerdict(now time.Duration) (next time.Duration) {
	own := &m.own.next
	if a := m.view.Member(own.verdict.id); a != nil && !own.verdict.covers(a) {
		own.verdict = verdict{}
	}
	if !m.self.hub && len(own.Notice) == 0 {
		return never
	}
	host := m.view.Member(m.flaps.lastHost)
	if host == nil || own.verdict.covers(host) || host.Site != own.Site && len(own.Notice) == 0 {
		return never
	}
	n := m.nodes[host.slot]
	if n.neighbour != nil || n.strayedAt >= n.failedAt || !slices.Contains(host.peers, m.self.slot) {
		return never
	}
	witnesses, roundTrip := m.view.hearing(host)
	if witnesses < 2 { // one may only have a bad link
		return never
	}
	if due := max(n.failedAt, m.flaps.StalledUntil) + roundTrip + replyTime; now < due {
		return due
	}
	m.log.Info("giving up a silent host", "host", host.ID, "witnesses", witnesses)
	own.verdict = verdict{host.ID, host.Boot, host.Seq}
	m.own.changedUrgently()
	return never
}

// hearing counts the nodes of the core that have lost a link which a member still names.
// It also gives the longest round trip to that member through one that has not.
func (v *View) hearing(a *Advert) (witnesses int, roundTrip time.Duration) {
	for i, slot := range a.peers {
		if l, ok := a.edge(i, v.at(slot)); ok {
			trip := v.Tree(v.Self.ID).RoundTrip(l.Peer) + l.Cost
			if v.at(slot).Slow() { // a link that came up in one of its stalls has that for its cost
				trip = min(trip, replyTime)
			}
			roundTrip = max(roundTrip, trip)
		} else if v.core[slot] != nil {
			witnesses++
		}
	}
	return witnesses, roundTrip
}

// replyTo shows that this node is alive, if another's new advert may lead to a verdict on it, or has one.
func (m *Mesh) replyTo(old, a *Advert) {
	own := m.adverts[m.self.slot]
	lost := old != nil && len(own.Notice) > 0 && slices.Contains(own.peers, a.slot) &&
		a.failures != old.failures && slices.Contains(old.peers, own.slot) && !slices.Contains(a.peers, own.slot)
	if lost || a.verdict.covers(own) {
		m.own.changedUrgently()
	}
}

// reachCore finds the core that this node reaches, by slot. It leaves out those on whom a node of the rest has a verdict.
func (m *Mesh) reachCore() []*Advert {
	self := m.adverts[m.self.slot]
	reach := func(among []*Advert, without *Advert) []*Advert {
		core := make([]*Advert, len(among))
		core[self.slot] = self
		walk(among, self,
			func(_, to *Advert) bool { return core[to.slot] == nil && to != without },
			func(_, to *Advert) { core[to.slot] = to; m.work.Walked++ })
		return core
	}
	core := reach(m.relays, nil)
	for slot, witness := range core {
		if witness == nil || witness.verdict.id == "" {
			continue
		}
		if at, known := m.slots[witness.verdict.id]; known && witness.verdict.covers(core[at]) {
			if rest := reach(core, core[at]); rest[slot] != nil {
				core = rest
			}
		}
	}
	return core
}
