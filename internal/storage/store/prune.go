package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// PruneDue reports whether the history may hold entries that the horizon removes.
// Until they have gone, they count in Stats.
func (s *Store) PruneDue() bool {
	defer s.mu.read().RUnlock()
	return s.history.pruned != s.history.horizon.mark()
}

// KeptByPrune is about the most that Prune would copy of a file that ends there. It leaves out old dismissals, which are small.
func (s *Store) KeptByPrune(end int64) (bytes int64) {
	stripe := s.mu.read()
	sealed, horizons := s.history.archive, s.history.horizon.Held
	stripe.RUnlock()
	if sealed == nil {
		return 0
	}
	for _, b := range slices.Backward(sealed.blocks) {
		if !slices.ContainsFunc(horizons, func(f frontier.Frontier) bool { return f.HasRange(b.span) }) {
			bytes += max(0, end-b.at)
		}
		end = b.at
	}
	return bytes
}

// Prune is Seal to a new, empty file, which also gets the sealed entries. Those
// that the horizon removes are left out. After an error nothing has changed.
// It calls moved for each block that it has read.
func (s *Store) Prune(held frontier.Frontier, file HistoryFile, moved func()) (index []byte, err error) {
	s.mu.lock()
	old, pools, horizon := s.history.archive, s.history.pools, s.history.horizon
	for _, p := range pools {
		p.frozen = true
	}
	s.mu.unlock()

	p := pruner{blockWriter: blockWriter{moved: map[chain]uint32{}}, horizon: horizon.Horizon}
	defer p.out.release()
	p.file, p.sealed, p.pruned = file, held, horizon.mark()
	rest := newPool()
	if old != nil {
		p.sealed = held.Union(old.sealed)
		err = p.copyBlocks(old, moved)
	}
	var c record.Coder
	for _, from := range pools {
		for i := range from.entries.len {
			if e := from.entry(&c, i); p.keeps(e) {
				rest.add(digestOfEntry(e.Key, &e.Hidden[0], e.Dot), e.Key, &e.Hidden[0], e.Dot)
			}
		}
	}
	due, kept := sortOut([]*pool{rest}, held)
	var next *archive
	if err == nil && p.entries+len(due) > 0 {
		err = p.write([]*pool{rest}, due)
		next, index = new(p.archive), p.appendIndex(nil)
	}
	if err != nil {
		return nil, err
	}

	s.mu.lock()
	defer s.mu.unlock()
	h := &s.history
	h.archive, h.pools, h.pruned = next, append(kept, h.pools[len(pools):]...), p.pruned
	h.entries -= p.removed
	h.sum = fingerprint{h.sum[0] - p.removedSum[0], h.sum[1] - p.removedSum[1]}
	return index, nil
}

type pruner struct {
	blockWriter
	horizon    record.Horizon
	removed    int
	removedSum fingerprint
}

// keeps counts e as removed if it is not to be kept.
func (p *pruner) keeps(e record.Entry) bool {
	if !p.horizon.Removes(&e.Hidden[0], e.Dot) {
		return true
	}
	p.removed++
	p.removedSum.add(digestOfEntry(e.Key, &e.Hidden[0], e.Dot))
	return false
}

func (p *pruner) copyBlocks(old *archive, moved func()) error {
	var c chunkReader
	for n := range old.blocks {
		entries, _, err := old.read(&c, uint32(n+1))
		for i := 0; i < len(entries) && err == nil; i++ {
			if p.keeps(entries[i]) {
				err = p.put(entries[i])
			}
		}
		if err != nil {
			return err
		}
		moved()
	}
	return nil
}
