package merge

// Progress is how far a node has come with the parcels that it is taking in.
type Progress struct {
	Running            bool
	Records            uint64 // that they give, and the store does not show yet
	Chunks, ChunksDone int
}

// Progress covers a parcel from the request for it until the store shows it.
func (m *Merger) Progress() (p Progress) {
	held := m.Replica.Held()
	for _, parcel := range m.shelf {
		if (m.arriving(parcel) || parcel.whole()) && !held.Covers(parcel.Gives) {
			p.Chunks, p.ChunksDone = p.Chunks+parcel.count, p.ChunksDone+len(parcel.Chunks)
		}
	}
	p.Records = m.Incoming().Minus(held).Len()
	p.Running = p.Records > 0 || len(m.fetches) > 0
	return p
}
