package merge

import "time"

// Progress is how far a node has come with the parcels that it is taking in.
type Progress struct {
	Running            bool
	Records            uint64 // that they give, and the store does not show yet
	Chunks, ChunksDone int
	ChunksJoined       int
}

// chunkJoinTime is about what an idle machine takes to join a chunk.
const chunkJoinTime = 10 * time.Millisecond

// Share is how much is done, from 0 to 1, after the chunks have been coming for so long. Either the link or the join may be the slower.
func (p Progress) Share(coming time.Duration) float64 {
	link := coming / time.Duration(max(p.ChunksDone, 1))
	done := link*time.Duration(p.ChunksDone) + chunkJoinTime*time.Duration(p.ChunksJoined)
	return min(1, float64(done)/float64((link+chunkJoinTime)*time.Duration(max(p.Chunks, 1))))
}

// Progress covers a parcel from the request for it until the store shows it.
func (m *Merger) Progress() (p Progress) {
	held := m.Replica.Held()
	for _, parcel := range m.shelf {
		if (m.arriving(parcel) || parcel.whole()) && !held.Covers(parcel.Gives) {
			p.Chunks, p.ChunksDone = p.Chunks+parcel.count, p.ChunksDone+len(parcel.Chunks)
		}
	}
	p.Records, p.ChunksJoined = m.Incoming().Minus(held).Len(), m.Replica.Joined()
	p.Running = p.Records > 0 || len(m.fetches) > 0
	return p
}
