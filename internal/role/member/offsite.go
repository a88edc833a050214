package member

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

// A keeper of the host's site holds each OK until another site has the write; see order/offsite.go.
// The nearest keepers of two other sites, the outposts, tell the host what they have synced, and it tells its site.

const (
	// outposts is two, so that the loss of one site holds up no write.
	outposts = 2
	// offsiteRepeat is how often word is repeated, since a change of route loses it.
	offsiteRepeat = 200 * time.Millisecond
)

type offsite struct {
	outpost bool          // this node is one
	awaited []string      // the outposts, nearest first, if the feed comes to this node through no other site
	trip    time.Duration // between the host and the nearest

	has, news      frontier.Frontier // an outpost's has is its copy
	newsAt, toldAt time.Duration     // toldAt is of all that it has
}

// placeOffsite follows each change of the tree, in which path leads to host.
func (n *Node) placeOffsite(tree *view.Tree, host *view.Advert, path []string) {
	var far []*view.Advert
	for _, m := range n.view.Whole {
		if m.Site != host.Site && m.Standing == view.Ready && m.DiskOK && !m.Slow() && !m.Cache && !n.behindThinLink(tree, m.ID) {
			far = append(far, m)
		}
	}
	o, outpost := &n.offsite, false
	o.awaited, o.trip = nil, 0
	withHost := !slices.ContainsFunc(path, func(hop string) bool { return n.view.Member(hop).Site != n.cfg.Site })
	for i := 0; i < outposts && len(far) > 0; i++ {
		nearest := slices.MinFunc(far, func(a, b *view.Advert) int { return cmp.Compare(tree.RoundTrip(a.ID), tree.RoundTrip(b.ID)) })
		if i == 0 {
			o.trip = tree.RoundTrip(nearest.ID)
		}
		if withHost {
			o.awaited = append(o.awaited, nearest.ID)
		}
		outpost = outpost || nearest.ID == n.cfg.ID
		far = slices.DeleteFunc(far, func(m *view.Advert) bool { return m.Site == nearest.Site })
	}
	if outpost && !o.outpost {
		o.newsAt = n.steppedAt
	}
	if o.outpost = outpost; host.ID != n.cfg.ID {
		o.has = nil
	}
}

func (n *Node) behindThinLink(tree *view.Tree, id string) bool {
	for hop := tree.Parent(id); hop != ""; id, hop = hop, tree.Parent(hop) {
		if n.view.Thin(id, hop) {
			return true
		}
	}
	return false
}

// isAwaited reports whether an OK may be waiting for this node to sync b.
func (n *Node) isAwaited(b record.Batch) bool { return n.offsite.outpost || n.requester.Expects(b) }

// noteOffsite takes each batch that this node has synced.
func (n *Node) noteOffsite(batch frontier.Range) {
	if n.offsite.outpost {
		n.offsite.news = n.offsite.news.Add(batch)
	}
}

// offsiteTrip is what that wait adds to a write. A node with no copy may use a keeper of the host's site, wherever it is.
func (n *Node) offsiteTrip() time.Duration {
	if !n.whole() {
		return cmp.Or(n.offsite.trip, n.route.radius) // a leaf may not see another site become ready
	}
	if len(n.offsite.awaited) == 0 {
		return 0
	}
	return n.offsite.trip
}

// stepOffsite has an outpost tell the host, and the host its site.
func (n *Node) stepOffsite(now time.Duration) {
	o := &n.offsite
	records := o.news
	if o.news = nil; len(records) > 0 {
		o.newsAt = now
	}
	if now-max(o.newsAt, n.followedAt) < fresh.MaxAge && now-o.toldAt >= offsiteRepeat {
		if records, o.toldAt = o.has, now; o.outpost {
			records = n.replica.Held()
		}
	}
	if len(records) == 0 {
		return
	}
	if o.outpost {
		n.sendUp(now, records.Append([]byte{wire.KindOffsite}))
	} else if n.elector.Elected() == n.cfg.ID {
		n.sendDown(records.Append([]byte{wire.KindOffsite}))
	}
}

// fromOutpost takes its word at the host.
func (n *Node) fromOutpost(r *wire.Reader) error {
	o, records := &n.offsite, frontier.Read(r)
	if r.Done() == nil && !o.has.Covers(records) {
		o.has, o.news = o.has.Union(records), o.news.Union(records.Minus(o.has))
	}
	return r.Err()
}

// onOffsite takes a whole KindDown message, and passes it on within the site.
func (n *Node) onOffsite(msg []byte) error {
	r := wire.NewReader(msg[3:])
	records := frontier.Read(r)
	if r.Done() != nil {
		return r.Err()
	}
	n.requester.Offsite(records)
	for peer := range n.feed.Neighbours {
		if peer != n.route.parent && n.isMate(peer) && msg[1] > 0 {
			n.links.Send(peer, link.Control, slices.Concat([]byte{msg[0], msg[1] - 1}, msg[2:]))
		}
	}
	return nil
}
