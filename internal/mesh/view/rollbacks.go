package view

import (
	"cmp"
	"time"

	"atoll/internal/data/wire"
)

// A folder that a disk snapshot has rolled back looks like one after a crash, to its own node. But others may have heard
// that it had come further. The state that it lost then counts as another folder, which is unaccounted for.
// See journal/decisions/snapshots.md.

// An Age is how far a folder has come, as far as its disk surely says. It never falls.
type Age struct {
	Ran     time.Duration // in all its runs, at the last save of its meta file
	Records uint64        // a copy loses some only after such a save
}

func (a Age) compare(b Age) int {
	return cmp.Or(cmp.Compare(a.Ran.Milliseconds(), b.Ran.Milliseconds()), cmp.Compare(a.Records, b.Records))
}

func (a Age) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendInt(b, a.Ran.Milliseconds()), a.Records)
}

func readAge(r *wire.Reader) Age { return Age{time.Duration(r.Int()) * time.Millisecond, r.Uint()} }

// A lastAge is the last that this node has heard of another's folder.
type lastAge struct {
	folder, boot uint64
	before       uint64 // the boot before that, whose advert may still turn up
	Age                 // zero unless the node has told it
}

// AnnounceAge says how old the folder was when this run started.
func (m *Mesh) AnnounceAge(atStart Age) { m.own.next.age = atStart }

// TellAge sends the folder's present age to the best neighbour of this site, and the best of any other.
func (m *Mesh) TellAge(age Age) {
	var best [2]*neighbour
	for _, nb := range m.neighbours {
		if !nb.open() || !nb.node.member {
			continue
		}
		witness := &best[0]
		if nb.node.site != m.self.site {
			witness = &best[1]
		}
		if *witness == nil || compareRanks(nb.node.ram, nb.node.id, (*witness).node.ram, (*witness).node.id) < 0 {
			*witness = nb
		}
	}
	for _, nb := range best {
		if nb != nil && nb.toldAge != age {
			nb.toldAge = age
			m.send(nb, age.append([]byte{kindAge}))
		}
	}
}

// hearAge may come before the sender is a member.
func (m *Mesh) hearAge(from *neighbour, r *wire.Reader) {
	from.age = readAge(r)
	from.node.keepAge()
}

func (n *node) keepAge() {
	if nb := n.neighbour; nb != nil && nb.boot == n.lastAge.boot && nb.age.compare(n.lastAge.Age) > 0 {
		n.lastAge.Age = nb.age
	}
}

// noteAge takes a member's advert.
func (m *Mesh) noteAge(n *node, a *Advert) {
	last := n.lastAge
	if a.Boot == last.boot || a.Boot == last.before {
		return
	}
	rolledBack := a.folder.id == last.folder && a.age.compare(last.Age) < 0
	if n.lastAge = (lastAge{folder: a.folder.id, boot: a.Boot, before: last.boot}); a.folder.id == last.folder && !rolledBack {
		n.lastAge.Age = last.Age
	}
	if n.keepAge(); !rolledBack {
		return
	}
	if lost := (folder{id: last.folder ^ last.boot}); m.noteFolder(n, lost) { // every witness of that run gives it the same identity
		m.log.Warn("a node has started on an earlier state of its folder", "peer", n.id)
		m.spreadEntries(nil, []*node{n})
	}
}

// SaveAges gives those that this node has been told, for ResumeAges.
func (m *Mesh) SaveAges() (data []byte) {
	m.hasLastAges = false
	for _, n := range m.met {
		if last := n.lastAge; last.Age != (Age{}) {
			data = last.append(wire.AppendFixed(wire.AppendFixed(wire.AppendFixed(wire.AppendBytes(data, n.id), last.folder), last.boot), last.before))
		}
	}
	return data
}

// HasLastAges reports whether a node has left the view since SaveAges, having told its age.
func (m *Mesh) HasLastAges() bool { return m.hasLastAges }

// ResumeAges must come before any message.
func (m *Mesh) ResumeAges(data []byte) error {
	r := wire.NewReader(data)
	for r.Len() > 0 {
		n, last := m.find(r.Bytes()), lastAge{r.Fixed(), r.Fixed(), r.Fixed(), readAge(r)}
		if n != nil && n != m.self && r.Err() == nil {
			n.lastAge = last
		}
	}
	return r.Done()
}
