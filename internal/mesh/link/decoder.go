package link

import "slices"

const (
	// decoderWindow is wider than a repair, since repairs too are reordered.
	decoderWindow = 2 * repairWindow
	maxRepairs    = 32
)

// A repair is a weighted sum of the symbols from first up to end.
type repair struct {
	packet     uint64
	first, end uint64
	sum        []byte
}

func (r *repair) factor(symbol uint64) byte {
	if symbol < r.first || symbol >= r.end {
		return 0
	}
	return factorOf(r.packet, symbol)
}

// A decoder rebuilds lost symbols from repairs and the symbols that did arrive.
type decoder struct {
	symbols [decoderWindow]struct {
		number uint64
		data   []byte
	}
	end     uint64   // past the greatest symbol heard of
	repairs []repair // each covers a missing symbol; buffers past the length are spare

	// Scratch space for solve.
	missing []uint64
	rows    [maxRepairs][]byte
	terms   []term
}

func (d *decoder) has(symbol uint64) bool { return d.symbols[symbol%decoderWindow].number == symbol }

func (d *decoder) tooOld(symbol uint64) bool { return symbol+decoderWindow < d.end }

// addSymbol keeps a symbol, and yields any others that it lets the decoder rebuild.
func (d *decoder) addSymbol(number uint64, data []byte, rebuilt func([]byte)) {
	if d.tooOld(number) || d.has(number) {
		return
	}
	slot := &d.symbols[number%decoderWindow]
	slot.number, slot.data, d.end = number, append(slot.data[:0], data...), max(d.end, number+1)
	if slices.ContainsFunc(d.repairs, func(r repair) bool { return r.factor(number) != 0 }) {
		d.solve(rebuilt)
	}
}

// addRepair yields the symbols that a repair lets the decoder rebuild, padded with zeros.
func (d *decoder) addRepair(r repair, rebuilt func([]byte)) {
	if d.end = max(d.end, r.end); !d.useful(&r) {
		return
	}
	if len(d.repairs) == maxRepairs {
		d.discard(0)
	}
	d.repairs = slices.Grow(d.repairs, 1)[:len(d.repairs)+1]
	kept := &d.repairs[len(d.repairs)-1]
	*kept = repair{r.packet, r.first, r.end, append(kept.sum[:0], r.sum...)}
	d.solve(rebuilt)
}

func (d *decoder) useful(r *repair) bool {
	for n := r.first; n < r.end && !d.tooOld(r.first); n++ {
		if !d.has(n) {
			return true
		}
	}
	return false
}

// discard removes a repair and keeps its buffer.
func (d *decoder) discard(i int) {
	spare, last := d.repairs[i], len(d.repairs)-1
	copy(d.repairs[i:], d.repairs[i+1:])
	d.repairs[last] = spare
	d.repairs = d.repairs[:last]
}

// solve eliminates on the factors alone, and touches data only for a symbol
// that it can rebuild. A row is a mix of repairs: its factor for each missing
// symbol, then its share of each repair.
func (d *decoder) solve(rebuilt func([]byte)) {
	d.missing = d.missing[:0]
	for i := len(d.repairs) - 1; i >= 0; i-- {
		r := &d.repairs[i]
		if !d.useful(r) {
			d.discard(i)
			continue
		}
		for n := r.first; n < r.end; n++ {
			if !d.has(n) && !slices.Contains(d.missing, n) {
				d.missing = append(d.missing, n)
			}
		}
	}
	rows, width := d.rows[:len(d.repairs)], len(d.missing)
	for i := range rows {
		rows[i] = rows[i][:0]
		for _, n := range d.missing {
			rows[i] = append(rows[i], d.repairs[i].factor(n))
		}
		for range rows {
			rows[i] = append(rows[i], 0)
		}
		rows[i][width+i] = 1
	}
	eliminate(rows, width)
	for _, row := range rows {
		if first := slices.IndexFunc(row[:width], nonzero); first >= 0 && !slices.ContainsFunc(row[first+1:width], nonzero) {
			rebuilt(d.rebuild(d.missing[first], row[width:]))
		}
	}
}

func nonzero(b byte) bool { return b != 0 }

// eliminate brings the first width columns of rows to reduced echelon form.
func eliminate(rows [][]byte, width int) {
	for i, row := range rows {
		pivot := slices.IndexFunc(row[:width], nonzero)
		if pivot < 0 {
			continue
		}
		scale := inverse(row[pivot])
		for k := range row {
			row[k] = multiply(row[k], scale)
		}
		for j, other := range rows {
			if factor := other[pivot]; j != i && factor != 0 {
				for k := range other {
					other[k] ^= multiply(row[k], factor)
				}
			}
		}
	}
}

// rebuild takes the known symbols out of a mix of repairs, which leaves one symbol.
func (d *decoder) rebuild(symbol uint64, shares []byte) []byte {
	d.terms = d.terms[:0]
	size, first, end := 0, symbol, symbol
	for i, share := range shares {
		if r := &d.repairs[i]; share != 0 {
			d.terms = append(d.terms, term{share, r.sum})
			size, first, end = max(size, len(r.sum)), min(first, r.first), max(end, r.end)
		}
	}
	for n := first; n < end; n++ {
		if !d.has(n) {
			continue
		}
		var factor byte
		for i, share := range shares {
			factor ^= multiply(share, d.repairs[i].factor(n))
		}
		d.terms = append(d.terms, term{factor, d.symbols[n%decoderWindow].data})
	}
	slot := &d.symbols[symbol%decoderWindow]
	slot.number, slot.data = symbol, slices.Grow(slot.data[:0], size)[:size]
	combine(slot.data, d.terms)
	return slot.data
}
