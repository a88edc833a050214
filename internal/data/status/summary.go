package status

// A Summary is a node's own place in the mesh. Unlike a Status, it is at hand
// without asking the node's loop, and INFO and ATOLL.STATUS are made from it.
type Summary struct {
	Node, Site, Role string
	// Host, Standby and Epoch are "" unless the node has confirmed an open epoch.
	Host, Standby, Epoch string
	Tag                  uint64 // of the last epoch that it has followed, or 0
	Members, Absent      int    // the known nodes in its island, and outside it
	// Detours counts each start and each end of serving through another in spite of a whole copy, so it is odd during one.
	Detours       int
	Unshared      uint64 // writes that it saved alone, and that no other node is known to have
	TurnedUp      int64  // on the mesh clock: what the node has seen covers every write from before then, of any island
	Ready, Joined bool
	Settled       bool // no change of role or standby is due or under way
	Blank         bool // it has an island, in which no node remembers a host
	Seeking       bool // it has just started, and may be about to meet nodes that it knows
	Expecting     bool // the same, even if it has a host, which may have just started too
	Merging       bool // its host may have members of collections that its own reads may still miss
	Unmet         bool // it started empty, and has met no node that has had a host
}
