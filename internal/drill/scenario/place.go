package scenario

import "cmp"

// Place is how many nodes of its site outrank a node: by RAM, then by ID as text.
func Place(nodes []Node, node int) (place int) {
	n := nodes[node]
	for _, other := range nodes {
		if other.Site == n.Site && cmp.Or(other.RAMGiB-n.RAMGiB, cmp.Compare(other.ID, n.ID)) > 0 {
			place++
		}
	}
	return place
}
