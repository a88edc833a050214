package member

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

// A roll must count every node that can have a write, even after a crash of all who
// met it. So a peer gets no proof, which would make it a member, and confirms no
// epoch as standby, until its name is on this node's disk.
type newcomers struct {
	savedIn map[string]uint64 // the first version of the meta file that has each name
	waiting []delayed
}

type delayed struct {
	peer string
	msg  []byte
}

// noteNames follows each save of the peers.
func (n *Node) noteNames() {
	version, _ := n.replica.MetaVersions()
	for _, id := range *n.names.Load() {
		if _, ok := n.newcomers.savedIn[id]; !ok {
			n.newcomers.savedIn[id] = version
		}
	}
}

// admits does not make a member wait for a broken disk, which would cut off the
// nodes behind this one. Whoever made it a member has its name. A node that is stopping
// makes no members, since it may have been cut off after it told its island so.
func (n *Node) admits(peer string) bool {
	m := n.view.Member(peer)
	member := m != nil && m.Standing > view.Empty
	version, ok := n.newcomers.savedIn[peer]
	if _, saved := n.replica.MetaVersions(); ok && version <= saved {
		return member || !n.retiring
	}
	return member && !n.replica.Healthy()
}

// delay reports whether msg must wait, and keeps the peer's latest of its kind.
func (n *Node) delay(peer string, msg []byte) bool {
	if msg[0] != wire.KindAsk && msg[0] != wire.KindEarlyAsk && msg[0] != wire.KindConfirmed {
		return false
	}
	c := &n.newcomers
	c.waiting = slices.DeleteFunc(c.waiting, func(d delayed) bool { return d.peer == peer && d.msg[0] == msg[0] })
	if n.admits(peer) {
		return false
	}
	c.waiting = append(c.waiting, delayed{peer, bytes.Clone(msg)})
	return true
}

func (c *newcomers) linkDown(peer string) {
	c.waiting = slices.DeleteFunc(c.waiting, func(d delayed) bool { return d.peer == peer })
}

func (n *Node) stepNewcomers(now time.Duration) {
	for {
		i := slices.IndexFunc(n.newcomers.waiting, func(d delayed) bool { return n.admits(d.peer) })
		if i < 0 {
			return
		}
		d := n.newcomers.waiting[i] // dispatch takes it off
		n.closeIfUnreadable(now, d.peer, n.dispatch(now, d.peer, d.msg))
	}
}
