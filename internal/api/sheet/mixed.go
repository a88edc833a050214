package sheet

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// refusingUndecoded catches what decoders put in place of bad bytes, and a plain line end read as UTF-16.
func refusingUndecoded(each func(Row) error) func(Row) error {
	return func(row Row) error {
		switch text := row.Key + row.Value; {
		case row.Problem != "":
		case strings.ContainsRune(text, '\ufffd'):
			row.Problem = "it has bytes that are not in the file's encoding, or else the character U+FFFD, which is taken only in UTF-8; check the row, and save the file as UTF-8"
		case strings.ContainsRune(text, '\u0a0d'):
			row.Problem = "it has bytes that are not in the file's encoding, as when a file is added to; mend it, and save it as UTF-8"
		}
		return each(row)
	}
}

// An ending keeps the last bytes of a file, as they were before decoding.
type ending []byte

const endingBytes = 8

func (e *ending) Write(b []byte) (int, error) {
	*e = append(*e, b[max(0, len(b)-endingBytes):]...)
	*e = (*e)[max(0, len(*e)-endingBytes):]
	return len(b), nil
}

// mayBePlain judges the characters that have the last two bytes, read as UTF-8.
func (e ending) mayBePlain() bool {
	for rest := e; len(rest) > max(0, len(e)-2); {
		r, size := utf8.DecodeLastRune(rest)
		rest = rest[:len(rest)-size]
		isIndic := r == '\t' && len(rest) > 1 && rest[len(rest)-2] == '\t' // in whose UTF-16 every other byte is a tab
		if r == utf8.RuneError || isIndic || r < ' ' && !strings.ContainsRune("\t\n\r", r) {
			return false
		}
	}
	return true
}

// refusingAppended catches plain text that was added to UTF-16. It decodes as Chinese and the like, with no line end.
// Some true text of that kind cannot be told from it. Any other ends with bytes that no plain text has.
func (e *ending) refusingAppended(each func(Row) error) func(Row) error {
	return func(row Row) error {
		if row.unended && row.Problem == "" && e.mayBePlain() {
			row.Problem = "it may end with bytes that are not in the file's encoding, as when a file is added to; if it is whole, add a line end"
		}
		return each(row)
	}
}

// cutNote is for a last row that may be whole, since many files have no last line end.
func cutNote(row Row) string {
	return fmt.Sprintf("line %d has no line end; if the file was cut short, its key %.80q or its value %.80q is incomplete", row.Line, row.Key, row.Value)
}
