package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// history holds the losers that later writes have hidden. An entry is a key, a
// loser and the record that archived it, so two hosts that archive one loser make
// two entries, which a read folds into one. In return, the archiving dot alone
// tells whether an entry is on disk already, and adding one never reads the disk.
type history struct {
	archive *archive // on disk; nil until the first Seal
	pools   []*pool  // in memory; only the last may still grow
	entries int
	sum     fingerprint

	horizon horizon
	pruned  int64 // the mark of a horizon that removes no entry here
	orphans orphans

	ids, names notes
	overdue    frontier.Frontier // the records whose IDs are past their window, here or where they came from
	receipts   receipts
	takings    takings
	dropped    dropped
	floors     floors
	absences   absences
	survivors  survivors
	renewed    renewed
}

// add copies what it keeps.
func (h *history) add(key []byte, loser *record.Sibling, by frontier.Dot) {
	if topic := record.TopicOf(key); topic != record.NoTopic && topic != record.OfRow {
		h.addNote(topic, key, loser, by)
		return
	}
	h.orphans.archived(key, loser)
	if h.horizon.Removes(loser, by) || h.archive != nil && h.archive.sealed.Has(by) {
		return
	}
	digest := digestOfEntry(key, loser, by)
	for _, p := range h.pools {
		if p.has(digest, by, loser.Dot) {
			return
		}
	}
	if n := len(h.pools); n == 0 || h.pools[n-1].frozen {
		h.pools = append(slices.Clip(h.pools), newPool())
	}
	h.pools[len(h.pools)-1].add(digest, key, loser, by)
	h.entries++
	h.sum.add(digest)
}

func digestOfEntry(key []byte, loser *record.Sibling, by frontier.Dot) record.Digest {
	return record.DigestOf(key).WithSibling(loser).With(uint64(by.Origin)).With(by.Seq)
}

// A chain links the entries of the keys that share its number, the newest first.
// The number is on disk, so it has no secret seed. A clash only costs reads.
type chain uint32

func chainOf(key []byte) chain { return chain(record.DigestOf(key)) }

// inMemory lists the losers of key that are not sealed. They may outlive the lock.
func (h *history) inMemory(key []byte) (losers []record.Sibling) {
	for _, p := range h.pools {
		losers = p.appendLosers(losers, key, h.horizon.Horizon)
	}
	return h.appendOrphans(losers, key)
}

func (h *history) appendOrphans(losers []record.Sibling, key []byte) []record.Sibling {
	for _, orphan := range h.orphans.byKey[string(key)] {
		if !h.horizon.Removes(&orphan, frontier.Dot{}) {
			losers = append(losers, orphan)
		}
	}
	return losers
}

func (h *history) poolBytes() (bytes int64) {
	for _, p := range h.pools {
		bytes += p.bytes
	}
	return bytes
}
