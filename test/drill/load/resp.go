package load

import (
	"bytes"
	"errors"
	"iter"
	"strconv"
)

// The kinds of RESP2 reply.
const (
	kindStatus = '+'
	kindError  = '-'
	kindNumber = ':'
	kindBulk   = '$'
	kindArray  = '*'
	kindNil    = '_'
)

const (
	maxReplyBytes = 64 << 20
	maxDepth      = 8
)

var (
	errIncomplete = errors.New("the reply has not all arrived")
	errMalformed  = errors.New("the reply is not RESP2")
)

// reply points into the buffer that it was parsed from.
type reply struct {
	kind   byte
	number int64  // a number, or an array's length
	text   []byte // a string, or an array's encoded items
}

// parseReply reads one reply from the front of buf and returns what follows it.
func parseReply(buf []byte) (reply, []byte, error) {
	r, rest, err := parseNested(buf, 0)
	if err == errIncomplete && len(buf) > maxReplyBytes {
		err = errMalformed
	}
	return r, rest, err
}

func parseNested(buf []byte, depth int) (r reply, rest []byte, err error) {
	end := bytes.IndexByte(buf, '\n')
	if end < 0 {
		return r, nil, errIncomplete
	}
	if end < 2 || buf[end-1] != '\r' || depth > maxDepth {
		return r, nil, errMalformed
	}
	r, rest = reply{kind: buf[0], text: buf[1 : end-1]}, buf[end+1:]
	if r.kind == kindStatus || r.kind == kindError {
		return r, rest, nil
	}
	if r.number, err = strconv.ParseInt(string(r.text), 10, 64); err != nil {
		return r, nil, errMalformed
	}
	switch {
	case r.kind == kindNumber:
	case r.kind != kindBulk && r.kind != kindArray, r.number < -1, r.number > maxReplyBytes:
		return r, nil, errMalformed
	case r.number == -1:
		r = reply{kind: kindNil}
	case r.kind == kindArray:
		items := rest
		for range r.number {
			if _, rest, err = parseNested(rest, depth+1); err != nil {
				return r, nil, err
			}
		}
		r.text = items[:len(items)-len(rest)]
	case int64(len(rest)) < r.number+2:
		return r, nil, errIncomplete
	case string(rest[r.number:r.number+2]) != "\r\n":
		return r, nil, errMalformed
	default:
		r.text, rest = rest[:r.number], rest[r.number+2:]
	}
	return r, rest, nil
}

// items walks an array. Other replies have no items.
func (r reply) items() iter.Seq[reply] {
	return func(yield func(reply) bool) {
		for rest := r.text; r.kind == kindArray && len(rest) > 0; {
			var item reply
			if item, rest, _ = parseNested(rest, 0); !yield(item) {
				return
			}
		}
	}
}

// field is a map's value, or the zero reply. RESP2 sends a map as a flat array.
func (r reply) field(name string) reply {
	isValue, found := false, false
	for item := range r.items() {
		if found {
			return item
		}
		found = !isValue && string(item.text) == name
		isValue = !isValue
	}
	return reply{}
}

func (r reply) isError(prefix string) bool {
	return r.kind == kindError && bytes.HasPrefix(r.text, []byte(prefix))
}

// refused reports an answer which says that the command had no effect and may be sent again.
func (r reply) refused() bool { return r.isError("TRYAGAIN") || r.isError("STALE") }

func (r reply) String() string {
	return strconv.Quote(string(r.kind) + string(r.text[:min(len(r.text), 200)]))
}

func appendHeader(dst []byte, kind byte, n int) []byte {
	return append(strconv.AppendInt(append(dst, kind), int64(n), 10), "\r\n"...)
}

func appendArg[T string | []byte](dst []byte, arg T) []byte {
	return append(append(appendHeader(dst, '$', len(arg)), arg...), "\r\n"...)
}

func appendNumber(dst []byte, n int64) []byte {
	var scratch [20]byte
	return appendArg(dst, strconv.AppendInt(scratch[:0], n, 10))
}

func appendWords(dst []byte, words ...string) []byte {
	dst = appendHeader(dst, '*', len(words))
	for _, word := range words {
		dst = appendArg(dst, word)
	}
	return dst
}
