package replica

// HasTail reports whether Tail would return any batch.
func (r *Replica) HasTail() bool { return len(r.tail.batches) > 0 }
