package replica

import (
	"errors"
	"fmt"

	"atoll/internal/storage/disk"
)

var errSpool = errors.New("read a parcel's temporary file")

// SpoolPast says how many chunks a parcel may have in memory. A larger one goes to a temporary file. 0 means any number.
func (r *Replica) SpoolPast(chunks int) { r.spoolPast = chunks }

// SpoolsPast is what SpoolPast was last told.
func (r *Replica) SpoolsPast() int { return r.spoolPast }

// NewSpool is for a Parcel.
func (r *Replica) NewSpool() *disk.Spool { return r.folder.NewSpool() }

// Chunk may read the disk, so it is not for the loop.
func (p Parcel) Chunk(i int) ([]byte, error) {
	if p.Chunks[i] != nil || p.Spool == nil {
		return p.Chunks[i], nil
	}
	chunk, err := p.Spool.Read(i)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", errSpool, err)
	}
	return chunk, nil
}

// Bytes is about the size of its file.
func (p Parcel) Bytes() int64 {
	var bytes int
	for i, chunk := range p.Chunks {
		if bytes += len(chunk); chunk == nil && p.Spool != nil {
			bytes += p.Spool.Size(i)
		}
	}
	return disk.FileBytes(int64(bytes))
}

func (p Parcel) eachChunk(each func(chunk []byte) error) error {
	for i := range p.Chunks {
		chunk, err := p.Chunk(i)
		if err == nil {
			err = each(chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Adder returns what adds a chunk to p, off the loop. Those that the disk will not take stay in memory.
func (r *Replica) Adder(p *Parcel) func(chunk []byte) {
	most, spooled := r.spoolPast, 0
	return func(chunk []byte) {
		if p.Chunks = append(p.Chunks, chunk); most == 0 || len(p.Chunks) <= most {
			return
		}
		if p.Spool == nil {
			p.Spool = r.NewSpool()
		}
		if p.Spool.Add(p.Chunks[spooled:]...) != nil {
			most = 0
			return
		}
		clear(p.Chunks[spooled:])
		spooled = len(p.Chunks)
	}
}
