package store

import (
	"errors"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// ErrNotRecalled says that a Recall is unfinished or outdated.
var ErrNotRecalled = errors.New("the conflict history has not been read")

// A Recall fetches the entries of some bases from a key's history, so that a host's loop never has to look for them.
type Recall struct {
	walk
	mark int64 // of its horizon
	err  error
}

// BeginRecall takes a bounded time, and reads no disk.
func (s *Store) BeginRecall(key []byte, bases map[frontier.Dot]bool) *Recall {
	hashes := make(map[uint32]bool, len(bases))
	for base := range bases {
		hashes[hashOfBase(base)] = true
	}
	defer s.mu.read().RUnlock()
	return &Recall{mark: s.history.horizon.mark(), walk: s.beginWalk(key, hashes)}
}

// Done reports whether no Turn is needed.
func (r *Recall) Done() bool { return r.err != nil || r.gathered() && len(r.blocks) == 0 }

// Turn does some of the work, and reports whether none is left. It may read the disk.
func (r *Recall) Turn() (done bool) {
	if r.err = r.gather(); r.err != nil || !r.gathered() {
		return r.Done()
	}
	r.found = slices.DeleteFunc(r.found, func(e *outlined) bool {
		if e.omitted > 0 {
			r.blocks = append(r.blocks, e.block)
		}
		return e.omitted > 0
	})
	r.err = r.fetch(func(loser *record.Sibling) { r.found = append(r.found, &outlined{loser: loser.Clone()}) })
	return r.Done()
}

// Outdated reports whether entries have gone to the disk, or aged, since r began.
func (r *Recall) Outdated() bool {
	defer r.store.mu.read().RUnlock()
	return r.outdatedLocked()
}

func (r *Recall) outdatedLocked() bool {
	now := r.store.history.archive
	return r.store.history.horizon.mark() != r.mark ||
		now != r.archive && (now.lastBlock(chainOf(r.key)) != r.head || r.head != 0 && now.outlines != r.archive.outlines)
}

// Losers lists what the history has now of one of the bases, for record.State.Resolve and Adopt,
// and the horizon that it has applied. It reads only the entries that have come since the last call.
func (r *Recall) Losers(base frontier.Dot) ([]record.Sibling, record.Horizon, error) {
	defer r.store.mu.read().RUnlock()
	h := &r.store.history
	if r.err != nil {
		return nil, r.horizon, r.err
	} else if !r.Done() || r.outdatedLocked() {
		return nil, r.horizon, ErrNotRecalled
	}
	for _, p := range h.pools {
		r.catchUp(p)
	}
	losers := slices.DeleteFunc(h.appendOrphans(nil, r.key), func(s record.Sibling) bool { return s.Base() != base })
	for _, e := range r.found {
		if e.loser.Base() == base {
			losers = append(losers, e.loser)
		}
	}
	return losers, r.horizon, nil
}

func (r *Recall) catchUp(p *pool) {
	newest := p.newest[chainOf(r.key)]
	if newest == 0 {
		return
	}
	i := slices.IndexFunc(r.places, func(at poolPlace) bool { return at.pool == p })
	if i < 0 {
		i, r.places = len(r.places), append(r.places, poolPlace{pool: p})
	}
	for next := newest; next != r.places[i].first; {
		next, _ = r.readPool(p, next)
	}
	r.places[i].first = newest
}
