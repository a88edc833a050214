package stream

import (
	"cmp"

	"atoll/internal/data/wire"
)

// streamsRemembered is the least number of streams that LastEntries knows.
const streamsRemembered = 4096

// LastEntries has the last entry that a node has added to each stream. Its next must follow that, whichever keeper and host it has by then.
type LastEntries struct{ young, old map[string]*ID }

// Note takes the encoded reply of an XADD.
func (l *LastEntries) Note(key, reply []byte) {
	body := wire.NewReader(ReadReply(reply).body)
	if body.Len() == 0 || body.Byte() != textItem {
		return
	}
	last := l.young[string(key)]
	if last == nil {
		if l.young == nil || len(l.young) >= streamsRemembered {
			l.young, l.old = map[string]*ID{}, l.young
		}
		last = new(ID)
		l.young[string(key)] = last
	}
	*last = named(string(body.Bytes()))
}

// followsMark starts no packed command.
const followsMark = '>'

// Follow gives a packed XADD that also names the last entry of its stream, if l knows that.
func (l *LastEntries) Follow(key, packed []byte) []byte {
	last := cmp.Or(l.young[string(key)], l.old[string(key)])
	if last == nil {
		return packed
	}
	_, packed = CutFollowed(packed) // a node can serve as its own cache
	b := append(make([]byte, 0, len(packed)+24), followsMark)
	return append(wire.AppendFixed(wire.AppendUint(b, last.ms), last.seq), packed...)
}

// CutFollowed is the reverse of Follow. It gives 0-0 for a command that names no entry.
func CutFollowed(packed []byte) (followed ID, rest []byte) {
	if len(packed) == 0 || packed[0] != followsMark {
		return ID{}, packed
	}
	r := wire.NewReader(packed[1:])
	return ID{r.Uint(), r.Fixed()}, r.Rest()
}
