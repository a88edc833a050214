package order

// Drained reports whether the host holds all that it has proposed.
func (h *Host) Drained() bool {
	return len(h.unsynced) == 0 && h.Replica.Held().Covers(h.Replica.Accepted().Intersect(h.own))
}
