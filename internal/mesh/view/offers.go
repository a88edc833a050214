package view

import (
	"net/netip"
	"slices"
	"time"
)

// When a split heals, every node's probes get through at once, and on a long path
// they go on doing so for seconds. Links between all those pairs would fill it with
// handshakes and heartbeats. So an answer to a probe is taken up only if the link is needed.

// patience is how long the gateways get to join two islands, before other nodes try.
func (m *Mesh) patience(rtt time.Duration) time.Duration { return 3*rtt + m.jitter(greetPatience+rtt) }

// A putOff is an answer from a node that hubs may yet bring into the view. It is asked for again if that lasts.
type putOff struct {
	node           *node
	rtt            time.Duration
	dialAt, takeAt time.Duration
	until          time.Duration
}

// Accepts reports whether to shake hands with a peer that has answered a probe in rtt. A seed has no name.
func (m *Mesh) Accepts(now time.Duration, peer string, addr netip.AddrPort, rtt time.Duration) bool {
	n := m.find([]byte(peer))
	if n == nil {
		n = m.nodeAt(addr)
	}
	switch {
	case n != nil && n.site != nil && !m.ownHub(now, n) && m.triesHubs(now): // it was asked before a freeze
		return false
	case n == nil || n.site == nil || n.wanted || n.site == m.self.site && (n.inSite < hubs || !m.view.couldBeLeaf(m.self.slot)):
		return true
	case n.member:
		return m.seeks(n.site) || n.justLost(now)
	case m.likelyWanted(now, n) || now-rtt <= n.soughtAt || m.onlyWayBack(now, n, rtt):
		return true
	}
	p := &m.probes
	i := slices.IndexFunc(p.putOff, func(o putOff) bool { return o.node.site == n.site })
	if i < 0 {
		takeAt := now + m.patience(rtt)
		if m.sheltered() && n.inSite >= hubs && n.site.members > 0 { // it may be back already, and that news held
			takeAt += leafGap
		}
		p.putOff, p.at = append(p.putOff, putOff{n, rtt, takeAt - rtt, takeAt - rtt/2, takeAt + 3*searchGap}), now
		return false
	}
	if now < p.putOff[i].takeAt {
		return false
	}
	n.waitedAt, p.putOff = now, slices.Delete(p.putOff, i, i+1) // the next one waits anew
	return true
}

// onlyWayBack reports whether a side that has just lost its host has nothing to wait for. On a long path
// the hubs hear their lost peers well before any answer comes, and would say that they are searching.
func (m *Mesh) onlyWayBack(now time.Duration, n *node, rtt time.Duration) bool {
	h := m.flaps.history[n]
	return m.flaps.Host == "" && rtt > greetPatience && h != nil && now-h.leftAt < lostLength &&
		!slices.ContainsFunc(m.view.Core, func(a *Advert) bool { return a.searching && a != m.view.Self && m.nodes[a.slot].hub })
}

// dialPutOff returns when it is next due.
func (m *Mesh) dialPutOff(now time.Duration) (next time.Duration) {
	p := &m.probes
	p.putOff = slices.DeleteFunc(p.putOff, func(o putOff) bool { return o.node.member || now >= o.until })
	next = never
	for i := range p.putOff {
		o := &p.putOff[i]
		if m.onlyWayBack(now, o.node, o.rtt) && now >= o.node.dialledAt+searchGap || now >= o.dialAt {
			m.dial(now, o.node)
			o.dialAt = now + searchGap
		}
		next = min(next, o.dialAt, now+searchGap)
	}
	return next
}
