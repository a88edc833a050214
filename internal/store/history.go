package store

import (
	"atoll/internal/frontier"
	"atoll/internal/record"
)

// history holds the losers that later writes have hidden. It only grows.
type history struct {
	entries list[archived]
	byName  map[archivedName]int
	newest  map[string]int // each key's last entry, plus one
	sum     fingerprint
	bytes   int64
}

type archivedName struct {
	key   string
	loser frontier.Dot
}

type archived struct {
	key   string
	loser record.Sibling
	// by is the least of the records known to have archived the loser. Any one of them
	// tells Export who holds the entry already; the least is the same on every node.
	by       frontier.Dot
	changed  generation
	previous int // the key's entry before this one, plus one
}

// entryOverhead is the memory that an entry takes beside its key and value.
const entryOverhead = 280

// add copies what it keeps.
func (h *history) add(key []byte, loser *record.Sibling, by frontier.Dot, now generation) {
	name := archivedName{string(key), loser.Dot}
	if i, ok := h.byName[name]; ok {
		if e := h.entries.at(i); record.CompareDots(by, e.by) < 0 {
			e.by, e.changed = by, now
		}
		return
	}
	if h.byName == nil {
		h.byName, h.newest = map[archivedName]int{}, map[string]int{}
	}
	i := h.entries.add(archived{name.key, loser.Clone(), by, now, h.newest[name.key]})
	h.byName[name], h.newest[name.key] = i, i+1
	h.sum.add(record.DigestOf(key).WithSibling(loser))
	h.bytes += int64(entryOverhead + len(key) + loser.Size())
}

// of lists the losers of key. They never change, so they may outlive the lock.
func (h *history) of(key []byte) []record.Sibling {
	var losers []record.Sibling
	for next := h.newest[string(key)]; next != 0; {
		e := h.entries.at(next - 1)
		losers, next = append(losers, e.loser), e.previous
	}
	return losers
}

func (h *history) len() int           { return h.entries.len }
func (h *history) at(i int) *archived { return h.entries.at(i) }
