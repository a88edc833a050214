package view

import (
	"time"

	"atoll/internal/data/wire"
)

// A folder that a disk snapshot has rolled back looks like one after a crash, to its own node. But others may have heard
// that it had come further. The state that it lost then counts as another folder, which is unaccounted for.
// See journal/decisions/snapshots.md.

// ageEvery is the most by which a keeper's advert trails its folder's age. Other adverts give it only as they change.
const ageEvery = 10 * time.Minute

// An age is for how long a folder has run, in all its runs and as far as its disk surely says.
type age struct{ atStart, saved time.Duration }

func (a age) append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(b, int64(a.atStart/time.Second)), int64((a.saved-a.atStart)/time.Second))
}

func readAge(r *wire.Reader) age {
	atStart := time.Duration(r.Int()) * time.Second
	return age{atStart, atStart + time.Duration(r.Int())*time.Second}
}

// A lastAge is the last that this process has seen of a member's folder.
type lastAge struct {
	folder, boot uint64
	saved        time.Duration
}

// AnnounceAge says how old the folder was when this run started, and by its last save.
func (m *Mesh) AnnounceAge(atStart, saved time.Duration) {
	next := &m.own.next
	next.age = age{atStart.Truncate(time.Second), saved.Truncate(time.Second)}
	if !next.Cache && m.view != nil && saved-m.view.Self.age.saved >= ageEvery {
		m.own.changed()
	}
}

// noteAge takes a member's advert.
func (m *Mesh) noteAge(n *node, a *Advert) {
	last := n.lastAge
	n.lastAge = lastAge{a.folder.id, a.Boot, a.age.saved}
	if a.Boot == last.boot || a.folder.id != last.folder || a.age.atStart >= last.saved {
		return
	}
	if lost := (folder{id: a.folder.id ^ a.Boot}); m.noteFolder(n, lost) { // every witness gives it the same identity
		m.spreadEntries(nil, []*node{n})
	}
}
