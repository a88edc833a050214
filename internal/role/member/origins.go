package member

import "time"

// The counts of writes halve so often, which is slower than a thin link is found.
const originsHalfLife = 10 * time.Second

// origins is where the island's writes have come from lately, in bytes. It is kept by the node
// that all of a site's writes pass: the host, or the one that sends them on to another site.
type origins struct {
	host             string // that they went to
	home, all        float64
	halvedAt, stepAt time.Duration
	rooted           bool
}

// noteOrigin takes requests on their way up.
func (n *Node) noteOrigin(size int, fromHome bool) {
	o := &n.handover.origins
	if fromHome {
		o.home += float64(size)
	}
	if o.host == n.cfg.ID {
		o.all += float64(size)
	}
}

// outnumberedWith reports whether most members are of neither this node's site nor the host's. Only then can the wide side lack both.
func (n *Node) outnumberedWith(host string) bool {
	others, hostsSite := 0, n.view.Member(host).Site
	for _, m := range n.view.Members {
		if m.Site != n.cfg.Site && m.Site != hostsSite {
			others++
		}
	}
	return 2*others > len(n.view.Members)
}

// rooted reports whether this node's site makes most of the writes.
// That outlasts a burst for as long as a link is thin with it, since a host on the other side would have to fetch it first.
func (n *Node) rooted(now time.Duration) bool {
	o, host := &n.handover.origins, n.elector.Elected()
	if counts := host == n.cfg.ID || n.route.crosses; !counts || host != o.host {
		*o = origins{host: host, stepAt: now}
		return false
	}
	if host != n.cfg.ID { // it sees the others' writes only in the feed
		o.all, o.stepAt = o.all+n.feed.Rate()*(now-o.stepAt).Seconds(), now
	}
	if now-o.halvedAt >= originsHalfLife {
		o.home, o.all, o.halvedAt = o.home/2, o.all/2, now
	}
	if o.rooted {
		o.rooted = o.home >= o.all/2 && (n.feed.Rate() >= busyFeed/2 || n.view.Divided())
	} else { // once the island is divided, the others' writes are few because they are held up
		o.rooted = o.home > o.all*2/3 && n.feed.Rate() >= busyFeed && !n.view.Divided() && (host == n.cfg.ID || n.outnumberedWith(host))
	}
	return o.rooted
}
