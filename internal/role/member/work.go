package member

import (
	"atoll/internal/mesh/view"
	"atoll/internal/storage/store"
)

// Work counts what the node has done, for the simulator. The store's counts start anew when the node gives up its copy.
func (n *Node) Work() (view.Work, store.Work) { return n.mesh.Work(), n.replica.Store().Work() }
