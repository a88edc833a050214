package view

import "sync/atomic"

// Work counts what a Mesh has done. The simulator charges processor time for it.
type Work struct {
	Steps   uint64
	Adverts uint64 // decoded
	Views   uint64 // published
	Changes uint64 // those of them with other members than the one before
	Walked  uint64 // members, summed over all recomputations
	Routed  uint64 // members, summed over all trees
}

type workCounts struct {
	Work
	routed atomic.Uint64 // any goroutine may ask a view for a tree
}

// Work is the counts so far.
func (m *Mesh) Work() Work {
	w := m.work.Work
	w.Routed = m.work.routed.Load()
	return w
}
