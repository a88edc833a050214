package disk

import (
	"bytes"
	"io"
	"slices"
)

// A log's last frame may be bad because a power cut tore it, so that it was never confirmed, or because it
// was confirmed and then damaged. Its seal would tell, but is not synced, and a second sync would double
// the wait for every write.
//
// So since format 8 a frame is written over filler that is durable, unless the room is bare. A tear leaves some of that, and
// damage does not bring it back. See journal/decisions/filler-ahead-of-a-log.md.
const (
	firstWithFiller = 8
	// Filler is repeated in the room ahead of a log's end.
	Filler = "~blanks\x7f"
)

// fillerPage is as much as is written at a time. Linux caches a larger write as one unit, and
// would count all of it as dirty again at every small append.
var fillerPage = bytes.Repeat([]byte(Filler), sectorBytes/len(Filler))

// fill writes filler between two offsets, which are multiples of its length.
func fill(file File, from, to int64) error {
	for from < to {
		page := fillerPage[:min(to-from, sectorBytes-from%sectorBytes)]
		if err := writeAt(file, page, from); err != nil {
			return err
		}
		from += int64(len(page))
	}
	return nil
}

// padding is how many zeros follow a frame of a log, outside its checksum. They end the frame with a
// whole piece, and are so many that a tear from any byte on leaves all of Filler at the end of a piece.
func padding(frameBytes int64) int64 {
	least := int64(len(Filler))
	return least + -(frameBytes+least)&(pieceBytes-1)
}

// looksTorn reports whether a whole frame has a piece that ends in filler. Damage to it would pass for a tear, so its seal must be synced too.
func looksTorn(frame []byte) bool {
	for piece := range slices.Chunk(frame, pieceBytes) {
		if bytes.HasSuffix(piece, []byte(Filler)) {
			return true
		}
	}
	return false
}

// torn reports whether a piece of the bad frame at an offset was never written.
func (r *frameReader) torn(at int64) bool {
	r.seek(at)
	piece, end := make([]byte, pieceBytes), at+pieceBytes
	for from := at; from < end; from += pieceBytes {
		if _, err := io.ReadFull(r.in, piece); err != nil || bytes.HasSuffix(piece, []byte(Filler)) {
			return true // a log that ends here is cut short, which its frames' synced sizes show
		}
		if from == at && headSum(piece, r.salt, at) == le.Uint32(piece[16:]) {
			size := headBytes + int64(le.Uint32(piece))
			end = at + size + padding(size)
		}
	}
	return false
}
