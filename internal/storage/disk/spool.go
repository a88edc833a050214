package disk

import (
	"hash/crc32"
	"sync"
)

const spoolName = "spool.tmp"

// naming is held while a spool's file has that name.
var naming sync.Mutex

// A Spool keeps chunks out of memory. Its file has no name and is never synced, so it goes when the Spool
// is collected or the process ends. One goroutine at a time may add to it, while others read.
type Spool struct {
	fs FS

	mu     sync.Mutex
	file   File
	places []spooled
	end    int64
}

type spooled struct {
	at        int64
	size, sum uint32
}

// NewSpool does not touch the disk.
func (f Folder) NewSpool() *Spool { return &Spool{fs: f.FS} }

// Add appends chunks. After an error it may have taken only some.
func (s *Spool) Add(chunks ...[]byte) error {
	if s.file == nil {
		if err := s.create(); err != nil {
			return err
		}
	}
	for _, chunk := range chunks {
		if err := writeAt(s.file, chunk, s.end); err != nil {
			return err
		}
		place := spooled{s.end, uint32(len(chunk)), crc32.Checksum(chunk, castagnoli)}
		s.mu.Lock()
		s.places, s.end = append(s.places, place), s.end+int64(len(chunk))
		s.mu.Unlock()
	}
	return nil
}

func (s *Spool) create() (err error) {
	naming.Lock()
	defer naming.Unlock()
	if s.file, err = s.fs.Create(spoolName); err != nil {
		return err
	}
	return s.fs.Remove(spoolName)
}

// Read returns, in new memory, a chunk that has been added.
func (s *Spool) Read(i int) ([]byte, error) {
	s.mu.Lock()
	place := s.places[i]
	s.mu.Unlock()
	chunk := make([]byte, place.size)
	if n, err := s.file.ReadAt(chunk, place.at); n < len(chunk) {
		return nil, err
	}
	if crc32.Checksum(chunk, castagnoli) != place.sum {
		return nil, errBadFrame
	}
	return chunk, nil
}

// Size is that of a chunk that has been added.
func (s *Spool) Size(i int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.places[i].size)
}
