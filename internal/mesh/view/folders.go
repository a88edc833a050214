package view

import (
	"cmp"
	"slices"

	"atoll/internal/data/wire"
)

// A node that vanishes may have crashed. Or it may run on out of sight, save writes,
// and take in newcomers whom nobody here has met. So may one that was seen to stop,
// once it is started again. Neither forgetting its ID nor giving that to an empty folder rules
// this out. So each folder has a random identity, and stays unaccounted for until it is written off.

// A State is the last that is known of a folder.
type State uint64

// Only a folder's own process gives it the first three.
const (
	Running    State = iota
	Holding          // it is stopping, and may have writes that no other node has
	HandedOver       // it is stopping, and its island has all that it has
	writtenOff       // an operator has said that it is gone for good
	states
)

const (
	// firstFolder is the identity of every folder from before they had one.
	firstFolder = 1
	// maxFolders bounds what is kept of a node that starts empty again and again.
	maxFolders = 32
)

// A folder's turn only rises, and gives its State. The greater turn wins.
type folder struct{ id, turn uint64 }

func (f folder) state() State { return State(f.turn) % states }

func (f folder) accounted() bool { return f.state() == writtenOff }

// in returns f at its next turn that has a state, which may be the present one.
func (f folder) in(s State) folder {
	f.turn += uint64((s + states - f.state()) % states)
	return f
}

func (f folder) append(b []byte) []byte { return wire.AppendUint(wire.AppendFixed(b, f.id), f.turn) }

func readFolder(r *wire.Reader) folder {
	f := folder{r.Fixed(), r.Uint()}
	if f.turn >= maxSeq {
		r.Fail()
	}
	return f
}

// Stopping reports whether the node is in a polite stop.
func (a *Advert) Stopping() bool { return a.folder.state() != Running }

// AnnounceState is Announce for the state of this node's folder.
func (m *Mesh) AnnounceState(s State) {
	if f := &m.own.next.folder; f.state() != s {
		*f = f.in(s)
		m.own.issueAt, m.lastRound = longAgo, longAgo
	}
}

// noteFolder takes word of one of a node's folders. It reports whether that
// is a new folder or a write-off, of which other nodes should hear at once.
func (m *Mesh) noteFolder(n *node, f folder) (urgent bool) {
	if own := &m.own.next.folder; n == m.self && f.id == own.id && f.turn > own.turn {
		if f.turn >= maxSeq/2 { // no honest count gets so high
			return false
		}
		if f.accounted() {
			m.writeOffs++
		}
		*own = f.in(own.state())
		f = *own
		m.own.changedUrgently()
	}
	i, known := slices.BinarySearchFunc(n.folders, f.id, func(f folder, id uint64) int { return cmp.Compare(f.id, id) })
	switch {
	case !known:
		if n.folders = slices.Insert(n.folders, i, f); len(n.folders) > maxFolders {
			// If none is accounted for, those that stay are enough to keep the doubt.
			dropped := max(0, slices.IndexFunc(n.folders, folder.accounted))
			if n.folders = slices.Delete(n.folders, dropped, dropped+1); dropped == i {
				return false
			}
		}
	case f.turn > n.folders[i].turn:
		n.folders[i] = f
	default:
		return false
	}
	m.touch()
	return !known || f.state() == writtenOff
}

// WriteOffs counts how often this process has heard that its folder was written off.
func (m *Mesh) WriteOffs() int { return m.writeOffs }

// doubtful lists a node's folders that have not been written off, but for the one that runs in this island.
func (m *Mesh) doubtful(n *node) (folders []folder) {
	for _, f := range n.folders {
		if !f.accounted() && !(n.member && f.id == m.adverts[n.slot].folder.id) {
			folders = append(folders, f)
		}
	}
	return folders
}

// Unaccounted returns the sorted IDs that are not missed, since they are forgotten or
// run here on a new folder, though a folder of theirs has not been written off.
func (m *Mesh) Unaccounted() []string {
	return m.ids(func(n *node) bool { return (n.member || n.forgotten()) && len(m.doubtful(n)) > 0 })
}

// MayReturn returns the sorted IDs of the forgotten nodes that have not been written off.
func (m *Mesh) MayReturn() []string {
	exists := func(f folder) bool { return !f.accounted() }
	return m.ids(func(n *node) bool { return n.forgotten() && slices.ContainsFunc(n.folders, exists) })
}

// MayStray reports whether a folder that nobody waits for may yet return with writes: it was replaced, or written off before it had handed over.
func (m *Mesh) MayStray() bool {
	return slices.ContainsFunc(m.nodes, func(n *node) bool {
		return len(n.folders) > 1 || slices.ContainsFunc(n.folders, folder.accounted) && !m.Retired(n.id)
	})
}

// LostFolders changes whenever a folder is replaced, rolled back or written off.
func (m *Mesh) LostFolders() (sum uint64) {
	for _, n := range m.nodes {
		for _, f := range n.folders {
			if len(n.folders) > 1 {
				sum += f.id ^ n.hash
			}
			if f.accounted() {
				sum += (f.id ^ n.hash) >> 1
			}
		}
	}
	return sum
}
