package lua

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"
)

const (
	maxJSONDepth = 1000
	jsonEscapes  = `\"\\\/\b\f\n\r\t`
)

// jsonNull is cjson.null.
type jsonNull struct{}

func jsonLibrary() *table {
	return library(builtins{"encode": encodeJSON, "decode": decodeJSON}, field{"null", jsonNull{}})
}

func encodeJSON(a arguments) []value {
	out := buffer{machine: a.machine}
	out.addJSON(a.given(0), 1)
	return list(out.String())
}

func (b *buffer) addJSON(v value, depth int) {
	switch v := v.(type) {
	case nil, jsonNull:
		b.add("null")
	case bool:
		b.add(strconv.FormatBool(v))
	case float64:
		if math.IsInf(v, 0) || math.IsNaN(v) {
			b.fail("Cannot serialise number: must not be NaN or Inf")
		}
		b.add(b.numberText(v, 14))
	case string:
		b.quote(v, escapeJSON)
	case *table:
		if depth > maxJSONDepth {
			b.fail("Cannot serialise, excessive nesting (%d)", depth)
		}
		b.addJSONTable(v, depth+1)
	default:
		b.fail("Cannot serialise %s: type not supported", typeOf(v))
	}
}

func escapeJSON(c byte) string {
	if at := strings.IndexByte("\"\\/\b\f\n\r\t", c); at >= 0 {
		return jsonEscapes[2*at:][:2]
	} else if inClass('c', c) {
		return `\u00` + hex.EncodeToString([]byte{c})
	}
	return ""
}

func (b *buffer) addJSONTable(t *table, depth int) {
	if n := b.lengthAsArray(t); n > 0 {
		for i, before := 1, "["; i <= n; i, before = i+1, "," {
			b.add(before)
			b.addJSON(b.get(t, float64(i)), depth)
		}
		b.add("]")
		return
	}
	b.add("{")
	for pair, before := b.next(t, nil), ""; pair[0] != nil; pair, before = b.next(t, pair[0]), "," {
		key, ok := b.toText(pair[0])
		if !ok {
			b.fail("Cannot serialise %s: table key must be a number or string", typeOf(pair[0]))
		}
		b.add(before)
		b.quote(key, escapeJSON)
		b.add(":")
		b.addJSON(pair[1], depth)
	}
	b.add("}")
}

// lengthAsArray is 0 for a table that is written as an object.
func (m *machine) lengthAsArray(t *table) int {
	m.spend(tableSteps + len(t.fields))
	length, count := len(t.array), len(t.array)
	for _, f := range t.fields {
		if f.value != nil && position(f.key) == 0 {
			return 0
		} else if f.value != nil {
			length, count = max(length, position(f.key)), count+1
		}
	}
	if length > max(2*count, 10) {
		m.fail("Cannot serialise table: excessively sparse array")
	}
	return length
}
