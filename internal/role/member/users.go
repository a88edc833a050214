package member

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/users"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

// seeking is how far a node can trust its table of users.
type seeking struct {
	met   bool          // it has had a host, or has seen a node that has
	since time.Duration // that first was so in this run, or else since its start
	over  bool          // see stepUsers
	asOf  atomic.Int64  // see UsersAsOf

	provedAt     time.Duration
	thawedAt     time.Duration // the end of the last long freeze
	waryUntil    time.Duration // after a freeze, a proof alone is not enough
	silentUntil  time.Duration // news may yet come from members that the host did not hear
	members      int           // of its island before the freeze
	membersUntil time.Duration // it waits for them

	droppedAt    time.Duration // a link, last
	hasUsers     bool
	firstUsersAt time.Duration // if they came in this run

	preceded *users.Table // the last that the replica was given
	follower func()       // see FollowUsers
}

// noteThaw follows a freeze. A node that knows no user takes heed only of a long one; see awaitsSleeper.
func (n *Node) noteThaw(frozeAt, now time.Duration) {
	s, long := &n.seeking, now-frozeAt >= users.Patience
	if long {
		s.thawedAt = now
	} else if !s.hasUsers {
		return
	}
	s.waryUntil = now + fresh.MaxAge
	if members := len(n.view.Members); long || members >= s.members || now >= s.membersUntil {
		s.members, s.membersUntil = members, s.waryUntil
	}
}

// trustProof takes a proof as word that all earlier news of users has come. After a freeze the host may have slept too,
// so the rest of the island must have answered.
func (n *Node) trustProof(now time.Duration, p fresh.Proof) {
	s := &n.seeking
	// Most nodes have no link to another site, and go by what the host hears. A link's acks can come a round trip ahead of its news.
	if p.Silence > 0 {
		s.silentUntil = now + 2*n.route.radius
	}
	if s.provedAt = now; now >= s.waryUntil || now > s.silentUntil && n.islandAnswered(now) {
		s.asOf.Store(max(s.asOf.Load(), int64(p.AsOf)))
	}
}

// islandAnswered reports that no member has left since a freeze, and that the node's own links to other sites work again.
func (n *Node) islandAnswered(now time.Duration) bool {
	s := &n.seeking
	unanswered := func(l view.Link) bool {
		info, _ := n.links.Peer(l.Peer)
		m := n.view.Member(l.Peer)
		return m != nil && m.Site != n.cfg.Site && info.ReachedAt < s.thawedAt
	}
	return (len(n.view.Members) >= s.members || now >= s.membersUntil) && !slices.ContainsFunc(n.view.Self.Links, unanswered)
}

// awaitsSleeper holds up the confirmation of a mesh's first users after a link has dropped. Its peer may have stalled, and
// a node that knows no user takes heed only of a stall that has lasted users.Patience. By the end it is back, or its split is real.
func (s *seeking) awaitsSleeper(now time.Duration) bool {
	return s.droppedAt != 0 && s.droppedAt > s.firstUsersAt-users.FirstPatience && now < s.firstUsersAt+users.FirstPatience
}

func (n *Node) wireUsers() {
	n.users.Boot = n.boot
	n.users.Send = func(peer string, msg []byte) { n.links.Send(peer, link.Control, msg) }
	n.users.SendBulk = func(peer string, msg []byte) { n.links.Send(peer, link.Feed, msg) }
	n.users.Peer = func(id string) users.Peer {
		m := n.view.Member(id)
		return users.Peer{Near: m != nil && m.Site == n.cfg.Site,
			Open: slices.ContainsFunc(n.view.Self.Links, func(l view.Link) bool { return l.Peer == id })}
	}
	if n.meta.users == nil {
		n.meta.users = new(users.Table)
	}
	table := n.meta.users
	if logged := n.replica.Precedent(); logged != nil {
		table = table.With(users.ReadTable(wire.NewReader(logged)))
	}
	n.users.Start(table)
	n.seeking.met, n.seeking.hasUsers, n.seeking.preceded = n.meta.Member, !table.Empty(), n.meta.users
	n.users.Changed = n.usersChanged
	n.usersChanged()
}

// usersChanged keeps any later record from reaching the disk without the change.
func (n *Node) usersChanged() {
	s := &n.seeking
	if table := n.Users(); table != s.preceded {
		s.preceded = table
		n.replica.Precede(table.Append(nil))
	}
	if s.follower != nil {
		s.follower()
	}
}

// seesMember reports whether any node of the island has ever heard from a host.
func (n *Node) seesMember() bool {
	return slices.ContainsFunc(n.view.Members, func(m *view.Advert) bool { return m.Standing != view.Empty })
}

// stepUsers follows saveMeta. The disk may have missed a revocation, and so may that of the first node that an empty one meets.
// So the app port trusts its users only once the node has a host, or is across a real split from those that it misses.
func (n *Node) stepUsers(now time.Duration) {
	s := &n.seeking
	if !s.met && n.seesMember() {
		s.met, s.since, s.over = true, now, false
	}
	if !s.over {
		s.since = cmp.Or(s.since, now)
		s.over = n.barrier.Proved() || now-s.since >= fresh.MaxAge
	}
	if now-max(s.provedAt, s.thawedAt) > fresh.MaxAge { // its split is real, and a brief stall changes nothing
		s.asOf.Store(int64(now))
	}
	if !s.hasUsers && !n.Users().Empty() {
		s.hasUsers, s.firstUsersAt = true, now
	}
	if n.users.Step(now); n.users.Busy() && n.replica.MetaSaved() && !s.awaitsSleeper(now) {
		n.users.Saved(now)
	}
}

// Users may be called from any goroutine.
func (n *Node) Users() *users.Table { return n.users.Table() }

// AwaitedUsers is users.Spreader.Awaited.
func (n *Node) AwaitedUsers() users.Buckets { return n.users.Awaited() }

// UnchangedUsers is users.Spreader.Unchanged.
func (n *Node) UnchangedUsers() *users.Names { return n.users.Unchanged() }

// UsersAsOf is the last time at which the node is known to have been in touch with its island, or really cut off. Any goroutine may call it.
func (n *Node) UsersAsOf() time.Duration { return time.Duration(n.seeking.asOf.Load()) }

// FollowUsers has the loop call changed as soon as Users or AwaitedUsers may differ, and so before it takes in any later data.
func (n *Node) FollowUsers(changed func()) { n.seeking.follower = changed }

// EditUsers is users.Spreader.Edit.
func (n *Node) EditUsers(now time.Duration, edits []users.Edit, done func(saved bool)) (int, error) {
	n.role.Stir()
	return n.users.Edit(now, n.clock.Now(now), edits, done)
}
