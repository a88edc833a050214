package member

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/island/reclaim"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

// contacts keeps a node's word that it has not met some absent nodes true, even across a crash.
// So a link with one of them is not used until the disk no longer has that word.
type contacts struct {
	*reclaim.Contacts
	droppedIn map[string]uint64 // the first version of the meta file that lacks each such node
	waiting   []waitingLink

	failed       []*view.Advert // the members whose disks may be stuck with such a word
	failureKnown bool           // another node has this one among those

	awaited     []string // see Node.awaited
	awaitedAt   uint64   // the mesh's PeerChanges
	lostFolders uint64   // likewise
	here, away  []string // the same nodes, as that view splits them
	splitBy     *view.View
}

type waitingLink struct {
	peer     string
	messages [][]byte
}

func (c *contacts) find(peer string) int {
	return slices.IndexFunc(c.waiting, func(l waitingLink) bool { return l.peer == peer })
}

// resumeContacts does not trust a damaged folder's word.
func (n *Node) resumeContacts() {
	unmet := n.meta.unmet
	if n.replica.Damaged() {
		unmet = nil
	}
	n.contacts = contacts{Contacts: reclaim.NewContacts(n.cfg.ID, unmet), droppedIn: map[string]uint64{}}
	n.awaited()
}

// noteUnmet follows each save of the meta file. before is what the last had.
func (n *Node) noteUnmet(before []string) {
	version, _ := n.replica.MetaVersions()
	for _, id := range before {
		if _, stays := slices.BinarySearch(n.meta.unmet, id); !stays {
			n.contacts.droppedIn[id] = version
		}
	}
}

// mayMeet waits for a failed disk only until another node knows of that failure.
func (n *Node) mayMeet(peer string) bool {
	_, saved := n.replica.MetaVersions()
	_, unmet := slices.BinarySearch(n.meta.unmet, peer)
	return !unmet && n.contacts.droppedIn[peer] <= saved || n.contacts.failureKnown
}

// noteFailureKnown finds out whether a neighbour has the advert which says that this node's disk has failed.
func (n *Node) noteFailureKnown() {
	hasAdverts := func(peer string) bool { return n.links.Unacked(peer, link.Control) == 0 }
	c := &n.contacts
	c.failureKnown = !n.mesh.View().Self.DiskOK && (c.failureKnown || slices.ContainsFunc(n.mesh.Neighbours(), hasAdverts))
}

// holdsLink is told of a new link, and reports whether that must wait.
func (n *Node) holdsLink(peer string) bool {
	if n.contacts.Meet(peer); n.mayMeet(peer) {
		return false
	}
	n.contacts.waiting = append(n.contacts.waiting, waitingLink{peer: peer})
	n.role.Stir()
	return true
}

// holds keeps a message of a link that waits.
func (c *contacts) holds(peer string, msg []byte) bool {
	i := c.find(peer)
	if i >= 0 {
		c.waiting[i].messages = append(c.waiting[i].messages, bytes.Clone(msg))
	}
	return i >= 0
}

// linkDown reports whether the link was still waiting.
func (c *contacts) linkDown(peer string) bool {
	i := c.find(peer)
	if c.Part(peer); i >= 0 {
		c.waiting = slices.Delete(c.waiting, i, i+1)
	}
	return i >= 0
}

// awaited lists, in order, the nodes that may bring writes. It also takes in news of a lost folder, whose node may have met any of them.
func (n *Node) awaited() []string {
	if c := &n.contacts; c.awaited == nil || c.awaitedAt != n.mesh.PeerChanges() {
		lost := n.mesh.LostFolders()
		if c.awaited != nil && lost != c.lostFolders {
			c.Doubt()
		}
		c.awaited, c.awaitedAt, c.lostFolders, c.splitBy = append(n.mesh.Known(), n.mesh.MayReturn()...), n.mesh.PeerChanges(), lost, nil
		slices.Sort(c.awaited)
	}
	return n.contacts.awaited
}

// census splits those into the members of the island and the rest. Do not change the lists.
func (n *Node) census() (here, away []string) {
	c := &n.contacts
	if awaited := n.awaited(); c.splitBy != n.view {
		c.splitBy, c.here, c.away = n.view, nil, nil
		for _, id := range awaited {
			if n.view.Member(id) != nil {
				c.here = append(c.here, id)
			} else {
				c.away = append(c.away, id)
			}
		}
	}
	return c.here, c.away
}

// noteVisitors makes each keeper a witness of a meeting. The node that had the link may lose its disk before it reports.
// One that leaves with a failed disk may meet anyone, and then start with its old word.
func (n *Node) noteVisitors() {
	c := &n.contacts
	hasLeft := func(was *view.Advert) bool {
		is := n.view.Member(was.ID)
		return is == nil || is.Boot != was.Boot
	}
	if slices.ContainsFunc(c.failed, hasLeft) {
		c.Doubt()
	}
	c.failed = c.failed[:0]
	for _, member := range n.view.Members {
		if !member.DiskOK {
			c.failed = append(c.failed, member)
		}
	}
	for _, id := range n.contacts.Unmet() {
		if n.whole() && n.view.Member(id) != nil {
			n.contacts.Meet(id)
			n.contacts.Part(id)
		}
	}
}

// vouches is that of reclaim.Contacts.
func (n *Node) vouches(claimed []string) bool {
	n.awaited()
	return n.contacts.Vouches(claimed)
}

func (n *Node) stepContacts(now time.Duration) {
	c := &n.contacts
	n.noteFailureKnown()
	for {
		i := slices.IndexFunc(c.waiting, func(l waitingLink) bool { return n.mayMeet(l.peer) })
		if i < 0 {
			break
		}
		l := c.waiting[i]
		c.waiting = slices.Delete(c.waiting, i, i+1)
		n.useLink(now, l.peer)
		var err error
		for ; len(l.messages) > 0 && err == nil; l.messages = l.messages[1:] {
			err = n.dispatch(now, l.peer, l.messages[0])
		}
		n.closeIfUnreadable(now, l.peer, err)
	}
	if op, done := c.Report(); done != nil {
		n.front.Write(now, &order.Request{Ops: []record.Op{op}, Deadline: now + expireEvery, Done: func(o order.Outcome) {
			done(o.Fate == order.Saved && o.Results[0].Status == record.Applied)
		}})
	}
}
