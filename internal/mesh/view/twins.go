package view

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// Two islands may each have a process with one ID. If their views merged, each
// twin's adverts would unseat the other's. So a link stays shut while the two ends
// have different boots of a member. The twins trade claims, which flood over shut
// links too, and the loser exits. Usually one of the boots has merely ended, and
// the link opens as soon as that has left the view.

const (
	// askPatience is how long a member has to show that it is alive, beyond the island's round trip.
	askPatience = 250 * time.Millisecond
	// longestAsk is under the time for which a node that has restarted looks for its island.
	longestAsk = time.Second
	// duelTime is enough for a loser to exit and its links to drop.
	duelTime = 3 * time.Second
	// claimGap paces a process's floods about one ID.
	claimGap = 200 * time.Millisecond
	// floodLife is how long a flood is remembered, so that it is passed on once.
	floodLife = 10 * time.Second
	maxParked = 64
	// lastAdverts is more than a twin issues between the start of a duel and its exit.
	lastAdverts = 100
)

// The steps of a duel. Only the greater boot judges, so two claims that change meanwhile cannot both lose.
const (
	stepAsk     = iota // by a third node: whoever has this ID, say so
	stepClaim          // if it names a rival, it was made after the rival had been heard, so both are alive
	stepDismiss        // the rival has lost
	stepLeave          // by the loser, to its island
)

// A floodID is a process's boot, and its count of the floods that it has started.
type floodID struct{ boot, count uint64 }

type duelMessage struct {
	flood floodID
	step  byte
	id    string
	rival uint64 // a boot, or 0
	claim link.Claim
	site  string
	leads []netip.AddrPort // for stepLeave
	seq   uint64           // for stepAsk: that of the other island's advert
}

func (d duelMessage) encode() []byte {
	b := wire.AppendUint(wire.AppendFixed([]byte{kindDuel}, d.flood.boot), d.flood.count)
	b = d.claim.Append(wire.AppendFixed(wire.AppendBytes(append(b, d.step), d.id), d.rival))
	return wire.AppendUint(wire.AppendList(wire.AppendBytes(b, d.site), d.leads, appendAddress), d.seq)
}

func readDuel(r *wire.Reader) duelMessage {
	return duelMessage{floodID{r.Fixed(), r.Uint()}, r.Byte(), r.Text(), r.Fixed(), link.ReadClaim(r), r.Text(), readAddresses(r), r.Uint()}
}

// twins is the state of the search for them.
type twins struct {
	moves   uint16
	shut    []*shutLink
	started uint64
	floods  map[floodID]time.Duration // when each was first heard
	leads   []netip.AddrPort          // see Leave
	leadsAt time.Duration
	said    map[utterance]time.Duration
}

// An utterance is a duel message, less what changes when it is repeated.
type utterance struct {
	step        byte
	id          string
	boot, rival uint64
}

// A shutLink leads to an island that has another boot of some members.
type shutLink struct {
	to      *neighbour
	members []*Advert
	until   time.Duration
	parked  [][]byte // the neighbour's messages, from its hello on
}

// SetMoves says how often the node's folder has been started on other addresses, as a copy must be.
func (m *Mesh) SetMoves(moves uint16) { m.twins.moves = moves }

// Weight is the node's part of a link.Claim. The larger island keeps an ID, and then the folder that has moved less.
func (m *Mesh) Weight() uint64 { return uint64(len(m.view.Members))<<16 | uint64(^m.twins.moves) }

// sendBoots goes just before a stranger's first hello, and has a little of the boot of each member that it lists.
func (m *Mesh) sendBoots(to *neighbour) {
	if !m.stranger(to) {
		return
	}
	msg := []byte{kindBoots}
	for _, a := range m.view.Members {
		msg = binary.LittleEndian.AppendUint16(msg, uint16(a.Boot))
	}
	m.send(to, msg)
}

// screen takes the messages about twins, and those that must wait on a shut link.
func (m *Mesh) screen(now time.Duration, from *neighbour, msg []byte) (taken bool, err error) {
	r := wire.NewReader(msg)
	kind := r.Byte()
	if kind == kindDuel {
		d := readDuel(r)
		if r.Done() == nil {
			m.hearDuel(now, from, d)
		}
		return true, r.Err()
	}
	if kind == kindBoots {
		from.boots = slices.Clone(r.Rest())
		return true, nil
	}
	if boots := from.boots; kind == kindHello && boots != nil {
		from.boots = nil
		m.compareBoots(now, from, m.readVersions(r), boots)
	}
	i := slices.IndexFunc(m.twins.shut, func(s *shutLink) bool { return s.to == from })
	if i < 0 {
		return false, nil
	}
	s := m.twins.shut[i]
	if s.parked = append(s.parked, msg); len(s.parked) > maxParked {
		m.links.Close(now, from.node.id)
	}
	return true, nil
}

func (m *Mesh) compareBoots(now time.Duration, from *neighbour, theirs []version, boots []byte) {
	if len(boots) != 2*len(theirs) || !m.stranger(from) {
		return
	}
	s := &shutLink{to: from}
	for i, v := range theirs {
		if a := m.view.Member(v.node.id); a != nil && v.node != m.self && uint16(a.Boot) != binary.LittleEndian.Uint16(boots[2*i:]) {
			s.members = append(s.members, a)
			m.say(now, duelMessage{step: stepAsk, id: a.ID, seq: v.seq})
		}
	}
	if len(s.members) > 0 {
		s.until = now + min(askPatience+m.view.Tree(m.self.id).Radius()*3/2, longestAsk)
		m.twins.shut = append(m.twins.shut, s)
	}
}

// stepTwins opens or closes the shut links whose wait is over.
func (m *Mesh) stepTwins(now time.Duration) (next time.Duration) {
	next = never
	for _, s := range slices.Clone(m.twins.shut) {
		s.members = slices.DeleteFunc(s.members, func(a *Advert) bool {
			held := m.view.Member(a.ID)
			return held == nil || held.Boot != a.Boot
		})
		alive := slices.ContainsFunc(s.members, func(a *Advert) bool {
			_, claimed := m.twins.said[utterance{step: stepClaim, id: a.ID, boot: a.Boot}]
			return claimed && (!s.answered() || m.contested(a))
		})
		until := s.until
		if alive {
			until += duelTime
		}
		linked := s.to.node.neighbour == s.to
		if linked && len(s.members) > 0 && now < until {
			next = min(next, until)
			continue
		}
		m.twins.shut = slices.DeleteFunc(m.twins.shut, func(other *shutLink) bool { return other == s })
		// After a duel what is parked may be the loser's adverts. A new link starts afresh.
		if linked && (alive || slices.ContainsFunc(s.parked, func(msg []byte) bool { return m.Message(now, s.to.node.id, msg) != nil })) {
			m.links.Close(now, s.to.node.id)
		}
	}
	return next
}

// answered reports whether the other end has opened the link, and so has no live twin that it knows of.
func (s *shutLink) answered() bool {
	return slices.ContainsFunc(s.parked, func(msg []byte) bool { return wire.NewReader(msg).Byte() == kindAnswer })
}

// contested reports whether another boot has claimed a member's ID.
func (m *Mesh) contested(a *Advert) bool {
	for u := range m.twins.said {
		if u.step == stepClaim && u.id == a.ID && u.boot != a.Boot {
			return true
		}
	}
	return false
}

// say starts a flood, unless one like it has just passed.
func (m *Mesh) say(now time.Duration, d duelMessage) {
	if d.step != stepAsk {
		d.claim, d.site = m.claim(now), m.own.next.Site
	}
	if at, ok := m.twins.said[d.utterance()]; !ok || now-at >= claimGap {
		m.twins.started++
		d.flood = floodID{m.own.next.Boot, m.twins.started}
		m.spread(now, nil, d)
	}
}

func (d duelMessage) utterance() utterance { return utterance{d.step, d.id, d.claim.Boot, d.rival} }

func (m *Mesh) claim(now time.Duration) link.Claim {
	return link.Claim{Weight: m.Weight(), Age: now - m.own.started, Boot: m.own.next.Boot}
}

func (m *Mesh) spread(now time.Duration, from *neighbour, d duelMessage) {
	t := &m.twins
	if t.floods == nil {
		t.floods, t.said = map[floodID]time.Duration{}, map[utterance]time.Duration{}
	}
	t.floods[d.flood], t.said[d.utterance()] = now, now
	msg := d.encode()
	for _, nb := range m.neighbours {
		if nb != from {
			m.send(nb, msg)
		}
	}
}

func (m *Mesh) twinChores(now time.Duration) {
	t := &m.twins
	if len(t.leads) > 0 && now-t.leadsAt < floodLife {
		m.links.Dial(now, "", t.leads)
	}
	maps.DeleteFunc(t.floods, func(_ floodID, at time.Duration) bool { return now-at > floodLife })
	maps.DeleteFunc(t.said, func(_ utterance, at time.Duration) bool { return now-at > longestAsk+duelTime })
}

func (m *Mesh) hearDuel(now time.Duration, from *neighbour, d duelMessage) {
	if _, heard := m.twins.floods[d.flood]; heard {
		return
	}
	m.spread(now, from, d)
	if d.step == stepAsk && d.id == m.self.id && d.seq >= m.own.next.Seq { // or a dead twin's advert would unseat this one as the link opens
		m.own.numberPast(d.seq + lastAdverts)
	}
	own := m.claim(now)
	answer := duelMessage{step: stepClaim, id: d.id, rival: d.claim.Boot}
	switch named := d.rival == own.Boot; {
	case d.step == stepLeave:
		if a := m.view.Member(d.id); a != nil && a.Boot == d.claim.Boot {
			m.twins.leads, m.twins.leadsAt = d.leads, now
		}
	case d.id != m.self.id || d.step != stepAsk && d.claim.Boot == own.Boot:
	case d.step == stepDismiss:
		if named {
			m.yield(now, d)
		}
	case d.step == stepAsk || !named || own.Boot < d.claim.Boot:
		m.say(now, answer)
	case own.Beats(d.claim):
		m.log.Warn("another live process has this node's ID, and is told to exit", "site", d.site)
		answer.step = stepDismiss
		m.say(now, answer)
	default:
		m.yield(now, d)
	}
}

// Leave is the last word of a process that has lost its ID. It may have been its
// island's only contact with the other, so it says where to find that.
func (m *Mesh) Leave(now time.Duration, leads ...netip.AddrPort) {
	for _, nb := range m.neighbours {
		if info, ok := m.links.Peer(nb.node.id); ok && m.stranger(nb) && info.Addr.IsValid() && len(leads) < maxAddresses {
			leads = append(leads, info.Addr)
		}
	}
	if len(leads) > 0 {
		m.say(now, duelMessage{step: stepLeave, id: m.self.id, leads: leads})
	}
}

func (m *Mesh) yield(now time.Duration, winner duelMessage) {
	m.Leave(now)
	m.err = fmt.Errorf("node %q is also running in site %q: %w", winner.id, winner.site, link.ErrDuplicateID)
}

// meetNamesake handles an advert that has this node's ID and another boot. Usually that is
// an earlier boot, and numbering past it is enough. But twins may have joined an island together.
func (m *Mesh) meetNamesake(now time.Duration, a *Advert) {
	m.say(now, duelMessage{step: stepClaim, id: a.ID, rival: a.Boot})
	m.own.numberPast(a.Seq)
}
