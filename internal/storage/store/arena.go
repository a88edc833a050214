package store

import (
	"math/bits"
	"slices"
)

const (
	pageBytes      = 128 << 10
	smallPageBytes = 1 << 10 // not worth shrinking
	holeBytes      = 4 << 10 // in a class, or groupSize holes
	cellBits       = 12
)

// A place names a cell: its page, then cellBits for its position there.
type place uint32

// An arena hands out cells from pages that hold no pointers. Cells of one size
// form a class, which has only a few holes: once it has more, its last cells move
// into them. So memory follows the data, and there is no compaction pass.
type arena struct {
	pages   []page
	unused  []uint32 // numbers of released pages
	classes []class
	bytes   int64
}

type page struct {
	data     []byte
	cellSize int
}

type class struct {
	pages []uint32
	cells int // with the holes
	holes []place
}

// classFor rounds n up by less than 4 bytes, or, past 128, by less than a sixteenth.
// Rounding its size again gives the same class.
func classFor(n int) (number, size int) {
	shift := max(bits.Len(uint(n-1))-5, 2)
	steps := (n-1)>>shift + 1
	return (shift-2)*16 + steps, steps << shift
}

func cellsPerPage(size int) int { return min(max(pageBytes/size, 1), 1<<cellBits) }

func (a *arena) cell(at place) []byte {
	p := &a.pages[at>>cellBits]
	start := int(at&(1<<cellBits-1)) * p.cellSize
	return p.data[start : start+p.cellSize]
}

// allocate returns a cell of at least n bytes. It may move pages, so slices from
// cell are stale afterwards.
func (a *arena) allocate(n int) place {
	number, size := classFor(n)
	if number >= len(a.classes) {
		a.classes = append(a.classes, make([]class, number+1-len(a.classes))...)
	}
	c := &a.classes[number]
	if n := len(c.holes) - 1; n >= 0 {
		hole := c.holes[n]
		c.holes = c.holes[:n]
		return hole
	}
	perPage := cellsPerPage(size)
	nth, position := c.cells/perPage, c.cells%perPage
	if nth == len(c.pages) {
		c.pages = append(c.pages, a.newPage(size))
	}
	if p := &a.pages[c.pages[nth]]; position*size == len(p.data) {
		cells := perPage
		if nth == 0 { // the first page doubles, so a small store stays small
			cells = min(max(2*position, 1), perPage)
		}
		a.resize(p, cells)
	}
	c.cells++
	return place(c.pages[nth]<<cellBits | uint32(position))
}

func (a *arena) resize(p *page, cells int) {
	data := make([]byte, cells*p.cellSize)
	copy(data, p.data)
	a.bytes += int64(len(data) - len(p.data))
	p.data = data
}

func (a *arena) newPage(cellSize int) uint32 {
	if n := len(a.unused) - 1; n >= 0 {
		number := a.unused[n]
		a.unused, a.pages[number].cellSize = a.unused[:n], cellSize
		return number
	}
	if len(a.pages) == 1<<(32-cellBits) {
		panic("store: out of pages") // about 128 GiB
	}
	a.pages = append(a.pages, page{cellSize: cellSize})
	return uint32(len(a.pages) - 1)
}

// A move is of a cell into a hole.
type move struct{ from, to place }

// free gives up a cell. If its class then has too many holes, it calls fill, which must
// make up to groupSize moves, and repoint whatever names those cells.
func (a *arena) free(hole place, fill func(moves [groupSize]move, n int)) {
	number, size := classFor(a.pages[hole>>cellBits].cellSize)
	c := &a.classes[number]
	if c.holes = append(c.holes, hole); len(c.holes) < min(groupSize, c.cells) && len(c.holes)*size < holeBytes {
		return
	}
	var moves [groupSize]move
	n, perPage := 0, cellsPerPage(size)
	for range len(c.holes) {
		c.cells--
		last := place(c.pages[c.cells/perPage]<<cellBits | uint32(c.cells%perPage))
		if i := slices.Index(c.holes, last); i >= 0 {
			c.holes = slices.Delete(c.holes, i, i+1)
		} else {
			moves[n].from, n = last, n+1
		}
	}
	for i, hole := range c.holes {
		moves[i].to = hole
	}
	c.holes = c.holes[:0]
	fill(moves, n)
	a.shrink(c, size)
}

func (a *arena) shrink(c *class, size int) {
	perPage := cellsPerPage(size)
	// Memory goes back a little late, or a class that hovers at a boundary would
	// allocate on every write.
	last := len(c.pages) - 1
	switch p := &a.pages[c.pages[last]]; {
	case last > 0 && c.cells <= last*perPage-(perPage+1)/2:
		a.resize(p, 0)
		a.unused, c.pages = append(a.unused, c.pages[last]), c.pages[:last]
	case last == 0 && len(p.data) > max(4*c.cells*size, smallPageBytes):
		a.resize(p, 2*c.cells)
	}
}
