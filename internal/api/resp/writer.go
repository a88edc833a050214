package resp

import "strconv"

// A Writer appends replies to Buf. Its zero value writes RESP2.
type Writer struct {
	Buf   []byte
	RESP3 bool
}

// Status writes a simple string, such as OK.
func (w *Writer) Status(s string) { w.line('+', s) }

// Error writes an error whose first word is its code.
func (w *Writer) Error(s string) { w.line('-', s) }

// Int writes an integer.
func (w *Writer) Int(n int64) { w.number(':', n) }

// Bulk writes a binary-safe string.
func (w *Writer) Bulk(b []byte) { bulk(w, b) }

// Text is Bulk for a string.
func (w *Writer) Text(s string) { bulk(w, s) }

// Value writes b if ok, and otherwise null.
func (w *Writer) Value(b []byte, ok bool) {
	if ok {
		w.Bulk(b)
	} else {
		w.Null()
	}
}

// Null writes the absence of a value.
func (w *Writer) Null() {
	if w.RESP3 {
		w.Buf = append(w.Buf, "_\r\n"...)
	} else {
		w.Buf = append(w.Buf, "$-1\r\n"...)
	}
}

// NullArray is Null in the place of a list.
func (w *Writer) NullArray() {
	if w.RESP3 {
		w.Null()
	} else {
		w.Array(-1)
	}
}

// Verbatim writes text that a terminal client shows as it is.
func (w *Writer) Verbatim(s string) { w.VerbatimAs("txt", s) }

const formatBytes = 3

// VerbatimAs is Verbatim with a format, which is cut or padded to three bytes.
func (w *Writer) VerbatimAs(format, s string) {
	if !w.RESP3 {
		w.Text(s)
		return
	}
	prefix := (format[:min(len(format), formatBytes)] + "   ")[:formatBytes] + ":"
	w.number('=', int64(len(prefix)+len(s)))
	w.Buf = append(append(append(w.Buf, prefix...), s...), '\r', '\n')
}

// Array starts a list of n replies.
func (w *Writer) Array(n int) { w.number('*', int64(n)) }

// Push starts a message of n parts that answers no command. RESP2 gets it as a list.
func (w *Writer) Push(n int) {
	if w.RESP3 {
		w.number('>', int64(n))
	} else {
		w.Array(n)
	}
}

// Map starts n pairs of name and value. RESP2 gets them as a flat list.
func (w *Writer) Map(n int) {
	if w.RESP3 {
		w.number('%', int64(n))
	} else {
		w.Array(2 * n)
	}
}

// Set starts n members in no order. RESP2 gets them as a list.
func (w *Writer) Set(n int) {
	if w.RESP3 {
		w.number('~', int64(n))
	} else {
		w.Array(n)
	}
}

// Double writes the text of a number that need not be whole. RESP2 gets it as a string.
func (w *Writer) Double(text string) {
	if w.RESP3 {
		w.line(',', text)
	} else {
		w.Text(text)
	}
}

func bulk[T []byte | string](w *Writer, v T) {
	w.number('$', int64(len(v)))
	w.Buf = append(append(w.Buf, v...), '\r', '\n')
}

func (w *Writer) number(mark byte, n int64) {
	switch { // most are short lengths
	case uint64(n) < 10:
		w.Buf = append(w.Buf, mark, '0'+byte(n), '\r', '\n')
	case uint64(n) < 100:
		w.Buf = append(w.Buf, mark, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	default:
		w.Buf = append(strconv.AppendInt(append(w.Buf, mark), n, 10), '\r', '\n')
	}
}

// line blanks line breaks, so text that quotes a client cannot forge a reply.
func (w *Writer) line(mark byte, s string) {
	w.Buf = append(w.Buf, mark)
	for _, c := range []byte(s) {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		w.Buf = append(w.Buf, c)
	}
	w.Buf = append(w.Buf, '\r', '\n')
}
