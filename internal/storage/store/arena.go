package store

import "math/bits"

const (
	pageBytes      = 128 << 10
	smallPageBytes = 1 << 10 // not worth shrinking
	cellBits       = 12
)

// A place names a cell: its page, then cellBits for its position there.
type place uint32

// An arena hands out cells from pages that hold no pointers. Cells of one size
// form a class, which never has holes: its last cell moves into any that is
// freed. So memory follows the data at once, and there is no compaction pass.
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
	cells int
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
	c, perPage := &a.classes[number], cellsPerPage(size)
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

// free gives up a cell. Unless movedFrom is hole, the cell that was at movedFrom
// is now at hole, and the caller must repoint whatever names it.
func (a *arena) free(hole place) (movedFrom place) {
	number, size := classFor(a.pages[hole>>cellBits].cellSize)
	c, perPage := &a.classes[number], cellsPerPage(size)
	c.cells--
	nth := c.cells / perPage
	movedFrom = place(c.pages[nth]<<cellBits | uint32(c.cells%perPage))
	copy(a.cell(hole), a.cell(movedFrom))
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
	return movedFrom
}
