package store

import "sync/atomic"

// Work counts what a store has done. The simulator charges processor time for it.
type Work struct {
	Joined   uint64 // entries of batches and chunks
	Read     uint64 // rows and losers that exports have decoded
	Exported uint64 // bytes of their full chunks
	Copied   uint64 // bytes of images
}

// Exports run side by side, so they add theirs once a turn.
type workCounts struct {
	joined                 uint64
	read, exported, copied atomic.Uint64
}

// Work is the counts so far.
func (s *Store) Work() Work {
	defer s.mu.read().RUnlock()
	return Work{Joined: s.work.joined, Read: s.work.read.Load(), Exported: s.work.exported.Load(), Copied: s.work.copied.Load()}
}
