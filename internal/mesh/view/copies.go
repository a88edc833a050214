package view

import (
	"slices"

	"atoll/internal/data/wire"
)

// A copied folder may be an old one, so it is a new folder, and its original is unaccounted for.

// A mark is a fact about a folder. The directory has it as a written-off folder of a derived identity, which every release passes on.
type mark uint64

const (
	wasCopied mark = 0x9e37_79b9_7f4a_7c15
	stoodBy   mark = 0xc2b2_ae3d_27d4_eb4f // for a host that had a stock
)

func (k mark) of(f folder) folder { return folder{f.id ^ uint64(k), uint64(writtenOff)} }

// PeersOfCopy turns what SavePeers gave into that of a new folder. If the original was stopping, it is
// written off at that turn. So a folder that was only moved leaves no doubt, and any later run of the original brings it back.
func PeersOfCopy(data []byte, self string, id uint64) []byte {
	r := wire.NewReader(data)
	owner, original, entries := readSaved(r, self)
	if r.Done() != nil || owner != self { // it counts as new anyway
		return data
	}
	if original.state() != Running {
		original = original.in(writtenOff)
	}
	data = folder{id: id}.append(wire.AppendBytes([]byte{savedMark}, self))
	for _, e := range entries {
		if e.id == self {
			e.folders = append(slices.DeleteFunc(e.folders, func(f folder) bool { return f.id == original.id }), original, wasCopied.of(original))
		}
		data = e.append(data)
	}
	return data
}

// NoteStandby marks a member's folder as one that may get the only copy of a take. It reports whether that is news, or cannot be done yet.
func (m *Mesh) NoteStandby(id string) (news bool) {
	n := m.find([]byte(id))
	if n == nil || !n.member {
		return true
	}
	if news = m.noteFolder(n, stoodBy.of(m.adverts[n.slot].folder)); news {
		m.spreadEntries(nil, []*node{n})
	}
	return news
}

// MayHideTakes reports whether an unaccounted folder may have a take that no other has. The original of a copy
// cannot, if it has never stood by and is the only one: each take that it has hosted is with a standby.
func (m *Mesh) MayHideTakes() bool {
	ids := m.Unaccounted()
	if len(ids) != 1 {
		return len(ids) > 1
	}
	n := m.find([]byte(ids[0]))
	lost := m.doubtful(n)
	return len(lost) > 1 || len(n.folders) >= maxFolders || !slices.Contains(n.folders, wasCopied.of(lost[0])) || slices.Contains(n.folders, stoodBy.of(lost[0]))
}
