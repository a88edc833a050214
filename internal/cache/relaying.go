package cache

import "slices"

// Relaying reports whether another node's write is waiting here.
func (f *Front) Relaying() bool {
	return slices.ContainsFunc(f.waiting, func(j *job) bool { return j.ops != nil && j.hops > 0 })
}
