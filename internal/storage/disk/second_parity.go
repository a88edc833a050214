package disk

import "io"

// Two bad runs that lie at one place within their pieces hide each other in the parity. So since format 7
// a file of several pieces has a second one, as in RAID 6, in which each piece has a weight of its own.
// Together they give any two runs, each of up to half a piece.

const (
	halfBytes = parityBytes / 2
	wordBytes = 8
	// maxSuspects bounds the search, which tries each pair of places where the two runs may start.
	maxSuspects = 40
)

// A secondParity is the sum of a file's pieces, word by word in GF(2^64). The last has the weight 1,
// and each other twice that of the next.
type secondParity []byte

// add takes in the bytes that follow all so far, at an offset.
func (q *secondParity) add(b []byte, at int64) {
	for len(b) > 0 {
		if at%parityBytes == 0 {
			for words := *q; len(words) > 0; words = words[wordBytes:] {
				le.PutUint64(words, double(le.Uint64(words)))
			}
		}
		n := min(int64(len(b)), parityBytes-at%parityBytes)
		(*parity)(q).add(b[:n], at)
		b, at = b[n:], at+n
	}
}

func secondParityOf(file io.ReaderAt, size int64) (q secondParity) {
	eachPiece(file, size, q.add)
	return q
}

// double multiplies by x, modulo x^64 + x^4 + x^3 + x + 1.
func double(a uint64) uint64 { return a<<1 ^ a>>63*0x1b }

func multiply(a, b uint64) (product uint64) {
	for ; a != 0; a, b = a>>1, double(b) {
		product ^= a & 1 * b
	}
	return product
}

func power(a, n uint64) uint64 {
	result := uint64(1)
	for ; n != 0; n, a = n>>1, multiply(a, a) {
		if n&1 == 1 {
			result = multiply(result, a)
		}
	}
	return result
}

func inverse(a uint64) uint64 { return power(a, 1<<64-2) }

// A span is the bytes from one offset up to another.
type span struct{ from, to int64 }

// badSpans finds the stretches of a file that are in no good frame.
func badSpans(file io.ReaderAt, size int64, salt uint32) (spans []span) {
	r := readFrames(file, size)
	for r.seek(0); r.at < size; r.salt = salt {
		at := r.at
		_, err := r.next()
		if err != nil && err != errBadFrame {
			r.at = size
		}
		if last := len(spans) - 1; err != nil && last >= 0 && spans[last].to == at {
			spans[last].to = r.at
		} else if err != nil {
			spans = append(spans, span{at, r.at})
		}
	}
	return spans
}

// A twoRuns is a file with two bad runs, and how it differs from its parities.
type twoRuns struct {
	file   io.ReaderAt
	size   int64
	first  parity
	second secondParity
}

// mendTwoRuns is parity.mend for any two runs, one of which may be in p itself.
func mendTwoRuns(p parity, q secondParity, file io.ReaderAt, size int64, salt uint32) *patched {
	if len(p) != parityBytes || len(q) != parityBytes {
		return nil
	}
	spans := badSpans(file, size, salt)
	if len(spans) == 0 {
		return nil
	}
	t := twoRuns{file, size, parityOf(file, size), secondParityOf(file, size)}
	t.first.add(p, 0)
	(*parity)(&t.second).add(q, 0)
	// A run lies within two halves: a and the next, or b and the one before. A b past the last bad frame stands for p.
	early, late := spans[0], spans[len(spans)-1]
	firstHalf, lastHalf := early.from/halfBytes, (late.to-1)/halfBytes
	for a := firstHalf; a*halfBytes < early.to && a < firstHalf+maxSuspects; a++ {
		for b := lastHalf + 1; b >= late.from/halfBytes && b > lastHalf-maxSuspects; b-- {
			mended := &patched{file: file}
			for half := a; half <= a+1; half++ {
				mended.patches = append(mended.patches, t.solve(half, b-(b^half)&1, b > lastHalf)...)
			}
			if allGood(mended, size, salt, early.from) && allGood(mended, size, salt, 0) {
				return mended
			}
		}
	}
	return nil
}

func allGood(file io.ReaderAt, size int64, salt uint32, from int64) bool {
	at, end := firstBadFrame(file, size, salt, from)
	return at == end
}

// solve mends the halves i and j, which lie at one place in their pieces, if no others there are bad.
// With badParity the other fault is in the first parity instead of j.
func (t twoRuns) solve(i, j int64, badParity bool) []patch {
	weight := func(half int64) uint64 { return power(2, uint64((t.size-1)/parityBytes-half/2)) }
	switch {
	case i*halfBytes >= t.size && (badParity || j < 0):
		return nil
	case i*halfBytes >= t.size:
		return []patch{t.patch(j, 1, 0)}
	case badParity:
		return []patch{t.patch(i, 0, inverse(weight(i)))}
	case i == j || j < 0:
		return []patch{t.patch(i, 1, 0)}
	}
	divide := inverse(weight(i) ^ weight(j))
	return []patch{t.patch(i, multiply(weight(j), divide), divide), t.patch(j, multiply(weight(i), divide), divide)}
}

// patch adds to a half these multiples of the two differences.
func (t twoRuns) patch(half int64, ofFirst, ofSecond uint64) patch {
	at, b := half*halfBytes, make([]byte, halfBytes)
	readOrZeros(t.file, b, at)
	first, second := t.first[at%parityBytes:], t.second[at%parityBytes:]
	for i := 0; i < halfBytes; i += wordBytes {
		le.PutUint64(b[i:], le.Uint64(b[i:])^multiply(le.Uint64(first[i:]), ofFirst)^multiply(le.Uint64(second[i:]), ofSecond))
	}
	return patch{at, b[:min(halfBytes, t.size-at)]}
}
