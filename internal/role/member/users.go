package member

import (
	"cmp"
	"time"

	"atoll/internal/data/users"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
)

func (n *Node) wireUsers() {
	n.users.Node = uint32(n.writer)
	n.users.Send = func(peer string, msg []byte) { n.links.Send(peer, link.Control, msg) }
	if n.meta.users == nil {
		n.meta.users = new(users.Table)
	}
	n.users.Start(n.meta.users)
	n.seeking = true
}

// stepUsers follows saveMeta. The disk may have missed a revocation, so the app port
// trusts its users only once the node has a host, or is across a real split from those that it misses.
func (n *Node) stepUsers(now time.Duration) {
	if n.seeking {
		n.firstStep = cmp.Or(n.firstStep, now)
		n.seeking = !n.barrier.Proved() && now-n.firstStep < fresh.MaxAge
	}
	if n.users.Busy() && n.replica.MetaSaved() {
		n.users.Saved(now)
	}
}

// Users may be called from any goroutine.
func (n *Node) Users() *users.Table { return n.users.Table() }

// EditUsers is users.Spreader.Edit.
func (n *Node) EditUsers(now time.Duration, edits []users.Edit, done func(saved bool)) (int, error) {
	n.role.Stir()
	return n.users.Edit(now, n.clock.Now(now), edits, done)
}
