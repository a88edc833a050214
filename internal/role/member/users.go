package member

import (
	"time"

	"atoll/internal/data/users"
	"atoll/internal/mesh/link"
)

func (n *Node) wireUsers() {
	n.users.Node = uint32(n.writer)
	n.users.Send = func(peer string, msg []byte) { n.links.Send(peer, link.Control, msg) }
	if n.meta.users == nil {
		n.meta.users = new(users.Table)
	}
	n.users.Start(n.meta.users)
}

// stepUsers follows saveMeta.
func (n *Node) stepUsers(now time.Duration) {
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
