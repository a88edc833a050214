package member

import (
	"sync/atomic"

	"atoll/internal/data/secret"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// tokenNames are what the mesh's session tokens are known by. They go ahead of the adverts on every link,
// so a node that has met its mesh and has none knows that none was drawn.
type tokenNames struct {
	drawn secret.Names
	inUse atomic.Pointer[secret.Names]
}

// TokenNames may be called from any goroutine.
func (n *Node) TokenNames() secret.Names { return *n.tokenNames.inUse.Load() }

func (n *Node) publishTokenNames() {
	n.tokenNames.inUse.Store(new(n.tokenNames.drawn.InUse(n.cfg.Secret, n.seeking.met)))
}

func (n *Node) tellTokenNames(peer string) {
	if len(n.tokenNames.drawn) > 0 {
		n.links.Send(peer, link.Control, n.tokenNames.drawn.Append([]byte{wire.KindTokenNames}))
	}
}

func (n *Node) takeTokenNames(more secret.Names) {
	t := &n.tokenNames
	joined := t.drawn.Join(more)
	if len(joined) == len(t.drawn) {
		return
	}
	if len(t.drawn) == 0 && (n.seeking.met || n.seesMember()) { // a site that was founded apart meets a mesh whose tokens are out
		joined = joined.Join(secret.Implied(n.cfg.Secret))
	}
	t.drawn = joined
	n.publishTokenNames()
	for _, peer := range n.mesh.Neighbours() {
		n.tellTokenNames(peer)
	}
}

func (n *Node) onTokenNames(r *wire.Reader) error {
	more := secret.ReadNames(r)
	if r.Done() == nil {
		n.takeTokenNames(more)
	}
	return r.Done()
}
