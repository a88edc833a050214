package sheet

import (
	"bufio"
	"io"
)

// lineEnds turns each line end into one LF, however many CRs come before that.
// With bareCR, a CR ends a line by itself too.
type lineEnds struct {
	text   *bufio.Reader
	bareCR bool
	owed   int // CRs that turned out to be no part of a longer line end

	given int64 // bytes
	last  byte
}

func (r *lineEnds) Read(p []byte) (n int, err error) {
	for ; n < len(p); n++ {
		if p[n], err = r.next(); err != nil {
			break
		}
		r.given, r.last = r.given+1, p[n]
	}
	return n, err
}

func (r *lineEnds) next() (byte, error) {
	if r.owed == 0 {
		char, err := r.text.ReadByte()
		for ; err == nil && char == '\r'; char, err = r.text.ReadByte() {
			r.owed++
		}
		if r.owed == 0 {
			return char, err
		}
		if char == '\n' || err == io.EOF {
			r.owed = 0
			return '\n', nil
		}
		if err != nil {
			return 0, err
		}
		_ = r.text.UnreadByte() // it was just read
	}
	if r.owed--; r.bareCR {
		return '\n', nil
	}
	return '\r', nil
}

// cutAt reports whether a row that ends at this offset has no line end.
func (r *lineEnds) cutAt(offset int64) bool { return offset == r.given && r.last != '\n' }
