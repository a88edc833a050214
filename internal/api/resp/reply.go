package resp

import (
	"bytes"
	"strconv"
)

// Take removes one item from replies that a Writer has made. Of a list it takes only the length. Any null has the mark '_'.
func Take(replies *[]byte) (mark byte, n int64, text []byte) {
	mark = (*replies)[0]
	text, *replies, _ = bytes.Cut((*replies)[1:], []byte("\r\n"))
	switch mark {
	case ':', '$', '=', '*', '%', '~':
		if n, _ = strconv.ParseInt(string(text), 10, 64); n < 0 && mark != ':' {
			return '_', 0, nil
		} else if mark == '$' || mark == '=' {
			text, *replies = (*replies)[:n], (*replies)[n+2:]
		}
	}
	return mark, n, text
}

// Bool writes true or false. RESP2 gets 1 or 0.
func (w *Writer) Bool(b bool) {
	forms := [2]string{"f", "0"}
	if b {
		forms = [2]string{"t", "1"}
	}
	if w.RESP3 {
		w.line('#', forms[0])
	} else {
		w.line(':', forms[1])
	}
}

// BigNumber writes digits that may not fit 64 bits. RESP2 gets them as a string.
func (w *Writer) BigNumber(digits string) {
	if w.RESP3 {
		w.line('(', digits)
	} else {
		w.Text(digits)
	}
}

// Relay writes a reply that another Writer has made in RESP3.
func (w *Writer) Relay(reply []byte) {
	for len(reply) > 0 {
		before := reply
		switch mark, n, text := Take(&reply); mark {
		case '_':
			w.Null()
		case '#':
			w.Bool(text[0] == 't')
		case ',':
			w.Double(string(text))
		case '(':
			w.BigNumber(string(text))
		case '=':
			format, rest := text[:formatBytes], text[formatBytes+1:]
			w.VerbatimAs(string(format), string(rest))
		case '%':
			w.Map(int(n))
		case '~':
			w.Set(int(n))
		default:
			w.Buf = append(w.Buf, before[:len(before)-len(reply)]...)
		}
	}
}
