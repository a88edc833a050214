package stream

import (
	"bytes"
	"slices"

	"atoll/internal/data/wire"
)

// streamsRemembered is the least number of streams that LastEntries knows.
const streamsRemembered = 4096

// LastEntries has the last entry that a node has added to each stream. In a merge, its next must follow that.
type LastEntries struct{ young, old map[string]*lastEntry }

type lastEntry struct {
	id        ID
	elsewhere bool // it went through another keeper
}

// Note takes the encoded reply of an XADD.
func (l *LastEntries) Note(key, reply []byte, elsewhere bool) {
	body := wire.NewReader(ReadReply(reply).body)
	if body.Len() == 0 || body.Byte() != textItem {
		return
	}
	last := l.young[string(key)]
	if last == nil {
		if l.young == nil || len(l.young) >= streamsRemembered {
			l.young, l.old = map[string]*lastEntry{}, l.young
		}
		last = new(lastEntry)
		l.young[string(key)] = last
	}
	*last = lastEntry{named(string(body.Bytes())), elsewhere}
}

const afterWord = "after "

// Follow gives a packed XADD that also names the last entry of its stream, if l knows that.
// A host follows a keeper's own entries anyway, unless they differ in what they have.
func (l *LastEntries) Follow(key, packed []byte, mayDiffer bool) []byte {
	last := l.young[string(key)]
	if last == nil {
		last = l.old[string(key)]
	}
	if last == nil || !mayDiffer && !last.elsewhere {
		return packed
	}
	return slices.Concat([]byte(afterWord), last.id.append(nil), []byte(" "), packed)
}

// CutFollowed is the reverse of Follow. A node that serves as its own cache calls that twice.
func CutFollowed(packed []byte) (followed []ID, rest []byte) {
	for bytes.HasPrefix(packed, []byte(afterWord)) {
		var id []byte
		id, packed, _ = bytes.Cut(packed[len(afterWord):], []byte(" "))
		followed = append(followed, named(string(id)))
	}
	return followed, packed
}
