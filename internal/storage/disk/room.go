package disk

const (
	// A log keeps room ahead of its end, about as much as it holds but within
	// these limits. A sync into blocks that exist need not write the inode too.
	minAheadBytes     = 4 << 10
	maxAheadBytes     = 256 << 10
	maxBareAheadBytes = 1 << 20

	// From bareBytes a frame, filler costs a disk more bytes than a second sync does. From quickerBareBytes it also takes longer.
	// See journal/decisions/disk-bytes.md.
	bareBytes, quickerBareBytes = 20 << 10, 128 << 10
)

// A room is the part of a log's file past its frames.
//
// Filler there tells a torn frame from a damaged one, but writes every block twice. So while frames are large, the room is
// left bare. Such a frame is confirmed only once its seal is synced too, and the guard before it says so.
// That seal overwrites that guard. While the guard is whole, therefore, nothing after it was confirmed.
type room struct {
	file         File
	size, filled int64 // where the file ends, and its filler
	bare         bool  // for the next frame
	usual        int   // a moving average of the frames' sizes
}

// choose takes the size of a frame, and decides on the room for the next.
func (r *room) choose(frameBytes int, unhurried bool) {
	least := quickerBareBytes
	if unhurried {
		least = bareBytes
	}
	r.usual += (min(frameBytes, 2*least) - r.usual) / 8
	if r.bare { // so that the choice is steady
		least = least * 3 / 4
	}
	r.bare = r.usual >= least
}

// ready is how far the next frame may reach.
func (r *room) ready() int64 {
	if r.bare {
		return r.size
	}
	return r.filled
}

// reserve makes room durably, for a frame at end. Each frame must name a size that covers
// it and the next head, or a cut there would pass for a torn end and hide all after it.
func (r *room) reserve(end, to int64) error {
	if to <= r.ready() {
		return nil
	}
	if err := r.grow(end, to); err != nil {
		return err
	}
	return r.file.Sync()
}

// extend makes more room well before it is needed, so that few frames cost reserve's sync.
func (r *room) extend(end int64) error {
	ahead := min(end, maxAheadBytes)
	if r.bare {
		ahead = min(end, maxBareAheadBytes)
	}
	if r.ready()-end >= ahead/2 {
		return nil
	}
	return r.grow(end, end+ahead)
}

func (r *room) grow(end, to int64) error {
	if r.size = max(r.size, to); r.bare {
		return writeAt(r.file, zeros[:1], to-1)
	}
	from := max(r.filled, end)
	r.filled = to
	return fill(r.file, from, to)
}
