package lua

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// A jsonDecoder takes what cjson does, which is more than JSON: any bytes in a string, and numbers as C reads them.
type jsonDecoder struct {
	*machine
	size int
	rest string
}

func decodeJSON(a arguments) []value {
	text := a.text(0)
	a.spend(numberSteps + 2*len(text))
	d := jsonDecoder{a.machine, len(text), text}
	v := d.value(1)
	if d.take(""); d.rest != "" {
		d.expected("the end")
	}
	return list(v)
}

func (d *jsonDecoder) expected(what string) {
	d.fail("Expected %s at character %d", what, d.size-len(d.rest)+1)
}

// take passes over space, and then over a token if that comes next.
func (d *jsonDecoder) take(token string) (found bool) {
	d.rest, found = strings.CutPrefix(strings.TrimLeft(d.rest, " \t\r\n"), token)
	return found
}

func (d *jsonDecoder) need(token string) {
	if !d.take(token) {
		d.expected(token)
	}
}

func (d *jsonDecoder) value(depth int) value {
	switch {
	case d.take(`"`):
		return d.text()
	case d.take("["):
		t := d.newTable()
		d.items("]", depth, func() { d.set(t, float64(len(t.array)+1), d.value(depth+1)) })
		return t
	case d.take("{"):
		t := d.newTable()
		d.items("}", depth, func() {
			d.need(`"`)
			key := d.text()
			d.need(":")
			d.set(t, key, d.value(depth+1))
		})
		return t
	case d.take("true"):
		return true
	case d.take("false"):
		return false
	case d.take("null"):
		return jsonNull{}
	}
	end := strings.IndexAny(d.rest, ",]} \t\r\n")
	if end < 0 {
		end = len(d.rest)
	}
	n, ok := d.toNumber(d.rest[:end])
	if !ok || d.rest[0] == '.' {
		d.expected("value")
	}
	d.rest = d.rest[end:]
	return n
}

func (d *jsonDecoder) items(end string, depth int, item func()) {
	if d.spend(fieldSteps); depth > maxJSONDepth {
		d.fail("Found too many nested data structures (%d)", depth)
	}
	if d.take(end) {
		return
	}
	for item(); d.take(","); {
		item()
	}
	d.need(end)
}

// text reads a string whose first quote is taken.
func (d *jsonDecoder) text() string {
	var out strings.Builder
	for {
		at := strings.IndexAny(d.rest, "\"\\\x00")
		if at < 0 || d.rest[at] == 0 {
			d.expected("the end of a string")
		}
		out.WriteString(d.rest[:at])
		if d.rest = d.rest[at:]; d.take(`"`) {
			return out.String()
		}
		out.WriteRune(d.escaped())
	}
}

func (d *jsonDecoder) escaped() rune {
	for i, plain := range "\"\\/\b\f\n\r\t" {
		if d.take(jsonEscapes[2*i:][:2]) {
			return plain
		}
	}
	r := d.codeUnit()
	if utf16.IsSurrogate(r) {
		if r = utf16.DecodeRune(r, d.codeUnit()); r == utf8.RuneError {
			d.expected("a pair of surrogates")
		}
	}
	return r
}

func (d *jsonDecoder) codeUnit() rune {
	digits, ok := strings.CutPrefix(between(d.rest, 1, 6), `\u`)
	n, err := strconv.ParseUint(digits, 16, 16)
	if !ok || len(digits) < 4 || err != nil {
		d.expected("an escape code")
	}
	d.rest = d.rest[6:]
	return rune(n)
}
