package member

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/store"
)

// These let the simulator look inside a node. Only the loop may call them.

// Link describes the node's link to a peer, if it has one.
func (n *Node) Link(peer string) (link.Info, bool) { return n.links.Peer(peer) }

// Tail is the batches that the node was given as a standby, and does not show yet.
func (n *Node) Tail() []record.Batch { return n.replica.Tail() }

// Unsynced is the batches that wait for the node's log.
func (n *Node) Unsynced() []record.Batch { return n.replica.Unsynced() }

// Queued counts the bytes that wait to be sent to a peer.
func (n *Node) Queued(peer string) (bytes int) {
	for class := link.Control; class <= link.Backlog; class++ {
		bytes += n.links.Queued(peer, class)
	}
	return bytes
}

// Neighbours lists the peers to which the node has a live link.
func (n *Node) Neighbours() []string { return n.mesh.Neighbours() }

// Sees returns a node's advert if it is in the view, or nil.
func (n *Node) Sees(id string) *view.Advert { return n.view.Member(id) }

// Detouring reports whether the node has a whole copy, and yet sends its commands to another.
func (n *Node) Detouring() bool { return n.whole() && n.front.Remote() }

// Copy is the records in the node's own store, whether or not it serves from them.
func (n *Node) Copy() frontier.Frontier { return n.replica.Held() }

// Kept is that store.
func (n *Node) Kept() *store.Store { return n.replica.Store() }

// Shown is the state behind the answer that Read has just given for a key, if the node still has it.
func (n *Node) Shown(key []byte) (record.State, bool) {
	if s := n.Store(); s != nil {
		return s.State(key), true
	}
	return n.front.Remembered(key)
}

// Floor is the mesh's floor, as the node's answers go by it.
func (n *Node) Floor() *record.Floor {
	if s := n.Store(); s != nil {
		return s.Floor()
	}
	return n.front.MeshFloor()
}

// Explain says what the node's read barrier makes of a record.
func (n *Node) Explain(d frontier.Dot) string { return n.barrier.Explain(d) }

// View is the node's view of its island.
func (n *Node) View() *view.View { return n.view }

// Tree is the routes to the elected node, or nil if there is none.
func (n *Node) Tree() *view.Tree {
	if root := n.elector.Elected(); root != "" {
		return n.view.Tree(root)
	}
	return nil
}

// Overdraw sets the node's credit.Account.Overdraft.
func (n *Node) Overdraw(bytes int) { n.requester.Credit.Overdraft = bytes }
