package record

import "atoll/internal/data/wire"

// A column holds one kind of field. A compressor does far better on each kind
// apart than on all of them mixed with values.
type column int

const (
	keyLengths column = iota
	keyText
	guesses
	seqs
	stamps
	writers
	newWriters
	sums
	valueLengths
	values
	columnCount
)

// maxColumnKeyBytes bounds the keys in one set of columns, which shared prefixes
// would otherwise let a small input multiply.
const maxColumnKeyBytes = 1 << 20

// Columns take most fields of a long run of states out of a Coder's own bytes,
// and write them against those that came before. They serve to write or to read.
type Columns struct {
	out [columnCount][]byte
	in  [columnCount]wire.Reader

	origins []originGuess // by origin number
	writers Table
	keys    []byte // all so far
	lastKey []byte
}

type originGuess struct{ seq, stamp guess }

// A guess is two earlier numbers, from the nearer of which the next is written.
// Keys that were loaded together have close numbers, and keys written since have
// scattered ones. The first follows the close run, and the second takes the rest.
type guess [2]int64

const near = 1 << 10

func (g *guess) learn(which byte, v int64) {
	switch {
	case distance(v, g[which]) >= near:
		g[1] = v
	case which == 0:
		g[0] = v
	default:
		g[0], g[1] = v, g[0]
	}
}

func distance(a, b int64) uint64 { return uint64(max(a, b) - min(a, b)) }

func (c *Columns) guessFor(origin uint64) *originGuess {
	for uint64(len(c.origins)) <= origin {
		c.origins = append(c.origins, originGuess{})
	}
	return &c.origins[origin]
}

func (c *Columns) put(to column, g *guess, v int64) {
	var which byte
	if distance(v, g[1]) < distance(v, g[0]) {
		which = 1
	}
	c.out[guesses], c.out[to] = append(c.out[guesses], which), wire.AppendInt(c.out[to], v-g[which])
	g.learn(which, v)
}

func (c *Columns) take(from column, g *guess) int64 {
	which := c.in[guesses].Byte() & 1
	v := g[which] + c.in[from].Int()
	g.learn(which, v)
	return v
}

func (c *Columns) putWriter(w Writer) {
	known := c.writers.len()
	number := c.writers.intern(uint64(w))
	if c.out[writers] = wire.AppendUint(c.out[writers], number); number == known {
		c.out[newWriters] = w.append(c.out[newWriters])
	}
}

func (c *Columns) takeWriter(r *wire.Reader) Writer {
	number := c.in[writers].Uint()
	if number == c.writers.len() {
		c.writers.words = wire.AppendFixed(c.writers.words, uint64(readWriter(&c.in[newWriters])))
	}
	return Writer(c.writers.lookup(r, number))
}

// PutKey adds a key.
func (c *Columns) PutKey(key []byte) {
	shared := 0
	for shared < min(len(key), len(c.lastKey)) && key[shared] == c.lastKey[shared] {
		shared++
	}
	c.out[keyLengths] = wire.AppendUint(wire.AppendUint(c.out[keyLengths], uint64(shared)), uint64(len(key)-shared))
	c.out[keyText] = append(c.out[keyText], key[shared:]...)
	c.keep(key, nil)
}

// TakeKey is the next key, which is valid until Reset. It fails r if there is none.
func (c *Columns) TakeKey(r *wire.Reader) []byte {
	shared, more := c.in[keyLengths].Uint(), c.in[keyLengths].Uint()
	if shared > uint64(len(c.lastKey)) || more > uint64(maxRowKeyBytes)-shared || len(c.keys) > maxColumnKeyBytes {
		r.Fail()
		return nil
	}
	if c.keep(c.lastKey[:shared], c.in[keyText].Take(int(more))); !keyFits(c.lastKey) {
		r.Fail()
	}
	return c.lastKey
}

func (c *Columns) keep(front, back []byte) {
	start := len(c.keys)
	c.keys = append(append(c.keys, front...), back...)
	c.lastKey = c.keys[start:len(c.keys):len(c.keys)]
}

// Parts are the columns that were written, in the order in which Open wants them.
func (c *Columns) Parts() [][]byte { return c.out[:] }

// Size is the length of all parts, with keys counted in full.
func (c *Columns) Size() int {
	size := len(c.keys) - len(c.out[keyText])
	for _, part := range c.out {
		size += len(part)
	}
	return size
}

// Reset empties c, and keeps its memory.
func (c *Columns) Reset() {
	for i := range c.out {
		c.out[i] = c.out[i][:0]
	}
	c.origins, c.keys, c.lastKey = c.origins[:0], c.keys[:0], nil
	c.writers.reset()
}

// Open resets c to read the parts, which r holds each after its length.
func (c *Columns) Open(r *wire.Reader) {
	c.Reset()
	for i := range c.in {
		c.in[i] = *wire.NewReader(r.Bytes())
	}
}

// Close fails r unless every column was read exactly to its end.
func (c *Columns) Close(r *wire.Reader) {
	for i := range c.in {
		if c.in[i].Done() != nil {
			r.Fail()
		}
	}
}
