package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// These keep a turn near a millisecond.
const (
	turnBlocks  = 32
	turnEntries = 2048
	// skipsPerEntry is how many entries can be passed over in the time that one is read.
	skipsPerEntry = 16
	// shortEntries are read at once, under the lock that the key's state is read with.
	shortEntries = 32
	// blockWork is the time to read a block, in units of the time for one entry: about a microsecond.
	blockWork = 20
)

// A walk reads a key's history as it was at one instant, a turn at a time. It holds no lock between turns.
type walk struct {
	store   *Store
	key     []byte
	bases   map[uint32]bool // the hashes of those that are wanted; nil for all
	horizon record.Horizon
	archive *archive
	head    uint32 // the last block of the key's chain, or 0

	places  []poolPlace
	outline *outline
	unseen  []outlined // of the outline, once that is whole
	sealed  bool       // it is
	blocks  []uint32   // yet to be read for their long values

	found []*outlined
	work  int
}

// A poolPlace is how far back a walk has come in a pool.
type poolPlace struct {
	pool        *pool
	first, next uint32
}

// beginWalk needs the store's lock.
func (s *Store) beginWalk(key []byte, bases map[uint32]bool) walk {
	return s.beginWalkIn(&s.history, nil, key, bases)
}

// beginWalkIn leaves out the entries of each pool past its size, if sizes are given.
func (s *Store) beginWalkIn(h *history, sizes []int, key []byte, bases map[uint32]bool) walk {
	link := chainOf(key)
	w := walk{store: s, key: key, bases: bases, horizon: h.horizon.Horizon, archive: h.archive, head: h.archive.lastBlock(link)}
	for i, p := range h.pools {
		newest := p.newest[link]
		for sizes != nil && int(newest) > sizes[i] {
			newest = p.entries.at(int(newest - 1)).previous
		}
		if newest != 0 {
			w.places = append(w.places, poolPlace{p, newest, newest})
		}
	}
	w.sealed = w.head == 0
	w.readPools(shortEntries)
	return w
}

func (w *walk) wants(base uint32) bool { return w.bases == nil || w.bases[base] }

func (w *walk) admits(loser *record.Sibling, by frontier.Dot) bool {
	return w.wants(hashOfBase(loser.Base())) && !w.horizon.Removes(loser, by)
}

// readPool reads entry n of a pool if it is wanted, and gives the next in its chain.
func (w *walk) readPool(p *pool, n uint32) (next uint32, skips int) {
	if e := p.entries.at(int(n - 1)); !w.wants(e.base) {
		return e.previous, 1
	}
	w.work++
	return p.follow(n, w.key, func(loser *record.Sibling, by frontier.Dot) {
		if w.admits(loser, by) {
			w.found = append(w.found, &outlined{loser: *loser})
		}
	}), skipsPerEntry
}

// readPools needs the store's lock.
func (w *walk) readPools(entries int) {
	for i, left := 0, entries*skipsPerEntry; i < len(w.places); i++ {
		for at, skips := &w.places[i], 0; at.next != 0 && left > 0; left -= skips {
			at.next, skips = w.readPool(at.pool, at.next)
		}
	}
}

func (w *walk) inPools() bool {
	return slices.ContainsFunc(w.places, func(at poolPlace) bool { return at.next != 0 })
}

// gathered reports whether found has every entry.
func (w *walk) gathered() bool { return w.sealed && len(w.unseen) == 0 && !w.inPools() }

// gather does a turn's work towards that.
func (w *walk) gather() error {
	if w.inPools() {
		stripe := w.store.mu.read()
		w.readPools(turnEntries)
		stripe.RUnlock()
	}
	if !w.sealed {
		if err := w.extendOutline(); err != nil {
			return err
		}
	}
	for n := 0; n < turnEntries*skipsPerEntry && len(w.unseen) > 0; n, w.unseen = n+1, w.unseen[1:] {
		if e := &w.unseen[0]; e.block <= w.head && w.admits(&e.loser, e.by) {
			w.found = append(w.found, e)
		}
	}
	return nil
}

func (w *walk) extendOutline() error {
	if w.outline == nil {
		w.outline = w.archive.outlines.of(w.key)
	}
	entries, blocks, done, err := w.outline.extend(w.archive, w.head)
	if err != nil {
		return err
	}
	// One that a turn can read anew would only push out those that are worth keeping.
	if w.work += blocks * blockWork; !done || len(entries) > turnBlocks {
		w.archive.outlines.keep(w.outline, len(entries))
	}
	if w.sealed = done; done {
		w.unseen = entries
	}
	return nil
}

// fetch does a turn's reading of blocks. The entries with long values that it gives to each are valid only during the call.
func (w *walk) fetch(each func(*record.Sibling)) error {
	slices.Sort(w.blocks)
	w.blocks = slices.Compact(w.blocks)
	for n := 0; n < turnBlocks && len(w.blocks) > 0; n, w.blocks = n+1, w.blocks[1:] {
		w.work += blockWork
		if _, err := w.archive.follow(w.blocks[0], w.key, func(loser *record.Sibling, by frontier.Dot) {
			if loser.Omits() > 0 && w.admits(loser, by) {
				each(loser)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}
