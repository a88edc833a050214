package fresh

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/timers"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

// A view shows a break only once its links have timed out, which a stall or a long path
// puts off. The other side may be quicker. So each node watches its children in the
// tree, and a proof counts only up to the time at which silent ones can have had a host.
// That takes two, which may be under different parents, so word of one goes up the tree too.
// A link's acks speak only for the child. Those below it are silent unless its asks keep saying otherwise.
// Leaves with no other node save nothing until their split is real, so their silence holds up no proof.

const (
	leastElection = timers.LeastElection
	listenEvery   = 50 * time.Millisecond
	// wordLasts is how long an ask speaks for the nodes below its sender.
	wordLasts = askEvery + leastElection
	// LeafWait is the same for a side of leaves alone, in time that they run. The election sees to that.
	LeafWait = MaxAge
)

type silence struct {
	tree     *view.Tree
	children []child
	voices   map[string]*voice // of the peers that have asked on their present link
	// vouched has, for each child that others depend on, the time from which those are silent unless it asks again.
	vouched  map[string]time.Duration
	listenAt time.Duration
	all      unheard // below it, at the last look
	// A child that leaves the view in silence counts a little longer, since the advert that says so may be slower than a proof.
	lost []lostChildren
}

type lostChildren struct {
	unheard
	until time.Duration
}

// unheard is since when one member has been silent, since when two have, and since when one that is no leaf. Each may be forever.
type unheard struct {
	node           string // that one. While the tree moves, two parents may tell of it
	one, two, core time.Duration
}

var allHeard = unheard{one: forever, two: forever, core: forever}

// hostFrom is since when the silent members can have had a host.
func (u unheard) hostFrom() time.Duration { return max(u.two, u.core) }

func (u unheard) join(other unheard) unheard {
	if other.one < u.one {
		u, other = other, u
	}
	if u.two, u.core = min(u.two, other.two), min(u.core, other.core); other.node != u.node {
		u.two = min(u.two, other.one)
	}
	return u
}

// append gives the times as lengths, and nothing while all are heard.
func (u unheard) append(b []byte, now time.Duration) []byte {
	if u.one >= now {
		return b
	}
	for _, at := range []time.Duration{u.one, u.two, u.core} {
		b = wire.AppendUint(b, uint64(now-min(now, at)))
	}
	return wire.AppendBytes(b, u.node)
}

// readUnheard reads the rest of an ask, as times before 0.
func readUnheard(r *wire.Reader) unheard {
	if r.Len() == 0 {
		return allHeard
	}
	at := func() time.Duration { return cmp.Or(-time.Duration(min(r.Uint(), uint64(time.Hour))), forever) }
	return unheard{one: at(), two: at(), core: at(), node: r.Text()}
}

// after moves the times on by d.
func (u unheard) after(d time.Duration) unheard {
	for _, at := range []*time.Duration{&u.one, &u.two, &u.core} {
		if *at != forever {
			*at += d
		}
	}
	return u
}

type child struct {
	id    string
	leaf  bool
	nodes int // it and those below it, counted up to two

	silent unheard // at the last look
}

// A voice is what a peer's asks have told.
type voice struct {
	// By the quickest of them, its clock is ahead of this node's by at least ahead, as of at.
	ahead, at time.Duration
	// A child that others depend on was silent from silentFrom until silentUntil, and has not spoken of
	// them since. Its link's acks can come before that. silentFrom is forever once it has.
	silentFrom, silentUntil time.Duration
}

// hear takes an ask, and returns when it was sent, but for the link's least delay.
func (y *Relay) hear(now time.Duration, a asker) (sentAt time.Duration) {
	v := y.voices[a.peer]
	if v == nil {
		v = &voice{a.ahead, now, forever, never}
		y.voices[a.peer] = v
	}
	v.ahead, v.at = max(a.ahead, v.ahead-(now-v.at)/100), now // clocks may drift apart by 1%
	if sentAt = now + a.ahead - v.ahead; sentAt >= v.silentFrom {
		v.silentFrom = forever
	}
	return sentAt
}

// outlast takes what its link says of a child's silence, and returns since when it counts.
func (v *voice) outlast(now, from time.Duration) time.Duration {
	if now-askLife > v.silentUntil { // it has moved on to another parent
		v.silentFrom = forever
	}
	if from < now {
		v.silentFrom, v.silentUntil = min(v.silentFrom, from), now
	}
	return min(from, v.silentFrom)
}

// SetTree takes the tree that leads to the elected node.
func (y *Relay) SetTree(now time.Duration, v *view.View, t *view.Tree) {
	if t == y.tree {
		return
	}
	for _, c := range y.children { // one that stays speaks for itself, or each hop to the host would prolong its silence
		if c.silent != allHeard && t.Parent(c.id) != v.Self.ID {
			y.lost = append(y.lost, lostChildren{c.silent, now + leastElection})
		}
	}
	var children []child
	for _, l := range v.Self.Links {
		if t.Parent(l.Peer) != v.Self.ID {
			continue
		}
		c := child{id: l.Peer, leaf: v.Member(l.Peer).Leaf, nodes: 1}
		if slices.ContainsFunc(v.Member(c.id).Links, func(l view.Link) bool { return t.Parent(l.Peer) == c.id }) {
			c.nodes++
		}
		children = append(children, c)
	}
	y.tree = t
	y.setChildren(now, children...)
}

func (y *Relay) setChildren(now time.Duration, children ...child) {
	was, last := y.vouched, y.children
	y.children, y.listenAt, y.vouched = children, 0, map[string]time.Duration{}
	for i, c := range children {
		children[i].silent = allHeard
		if j := slices.IndexFunc(last, func(old child) bool { return old.id == c.id }); j >= 0 {
			children[i].silent = last[j].silent
		}
		if c.nodes == 1 {
			continue
		}
		until, known := was[c.id]
		if !known {
			until = y.firstWord(now, c.id)
		}
		y.vouched[c.id] = until
	}
}

// firstWord is vouched for a new child. The nodes that were silent may now be below it, so they stay so until it has asked.
func (y *Relay) firstWord(now time.Duration, peer string) time.Duration {
	if i := slices.IndexFunc(y.askers, func(a asker) bool { return a.peer == peer && !a.early }); i >= 0 && peer != y.parent {
		return y.askers[i].vouched
	}
	return min(now+wordLasts, y.all.hostFrom())
}

// Silence is for how long nodes below this one can have had a host of their own, for all that it has heard.
func (y *Relay) Silence(now time.Duration) time.Duration {
	return now - min(now, y.below(now, y.childrenSilent(now)).hostFrom())
}

// below adds what it has been told to what its own links say.
func (y *Relay) below(now time.Duration, u unheard) unheard {
	for _, a := range y.askers {
		if a.below != allHeard && y.speaksBelow(now, a) {
			u = u.join(a.below)
		}
	}
	for _, l := range y.lost {
		if now < l.until {
			u = u.join(l.unheard)
		}
	}
	return u
}

// speaksBelow reports whether what an asker has told still counts. A child that has become the parent must not be told its
// own word, or a tree that keeps moving would never let that end. One that has moved to another parent will never take it back.
func (y *Relay) speaksBelow(now time.Duration, a asker) bool {
	return a.peer != y.parent && (now-a.at < askEvery+2*listenEvery || slices.ContainsFunc(y.children, func(c child) bool { return c.id == a.peer }))
}

// childrenSilent goes by this node's own links. A child is silent from when it can have been in an island with a host.
func (y *Relay) childrenSilent(now time.Duration) unheard {
	u := allHeard
	for i := range y.children {
		c := &y.children[i]
		if info, linked := y.links.Peer(c.id); linked { // or else the view is about to show that, and the last look counts until then
			c.silent = y.silenceOf(now, *c, info)
		}
		if c.silent != allHeard {
			u = u.join(c.silent)
		}
	}
	return u
}

func (y *Relay) silenceOf(now time.Duration, c child, info link.Info) unheard {
	from := info.ReachedAt + info.RTT + leastElection
	if v := y.voices[c.id]; v != nil && c.nodes > 1 {
		from = v.outlast(now, from)
	}
	if until, relays := y.vouched[c.id]; relays {
		from = min(from, until)
	}
	switch {
	case from >= now:
		return allHeard
	case c.nodes > 1:
		return unheard{c.id, from, from, from}
	case c.leaf:
		return unheard{c.id, from, forever, forever}
	}
	return unheard{c.id, from, forever, from}
}

// listen reports whether a silence of one or of two has begun or ended.
func (y *Relay) listen(now time.Duration) bool {
	if now < y.listenAt {
		return false
	}
	was := y.all
	y.lost = slices.DeleteFunc(y.lost, func(l lostChildren) bool { return now >= l.until })
	y.all, y.listenAt = y.below(now, y.childrenSilent(now)), now+listenEvery
	return y.all.node != was.node || (y.all.two == forever) != (was.two == forever) || (y.all.core == forever) != (was.core == forever)
}
