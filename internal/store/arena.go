package store

import "math/bits"

const (
	pageBytes = 128 << 10
	cellBits  = 12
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

// classFor rounds n up by less than 8 bytes, or, past 256, by less than a sixteenth.
// Rounding its size again gives the same class.
func classFor(n int) (number, size int) {
	shift := max(bits.Len(uint(n-1))-5, 3)
	steps := (n-1)>>shift + 1
	return (shift-3)*16 + steps, steps << shift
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
		grown := make([]byte, cells*size)
		a.bytes += int64(len(grown) - copy(grown, p.data))
		p.data = grown
	}
	c.cells++
	return place(c.pages[nth]<<cellBits | uint32(position))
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
	// Release a page only when the class is a page short of it, or a class that
	// hovers at a boundary would allocate on every write.
	if last := len(c.pages) - 1; c.cells <= (last-1)*perPage {
		spare := c.pages[last]
		a.bytes -= int64(len(a.pages[spare].data))
		a.pages[spare], a.unused, c.pages = page{}, append(a.unused, spare), c.pages[:last]
	}
	return movedFrom
}
