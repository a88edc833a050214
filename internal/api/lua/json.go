package lua

import (
	"encoding/hex"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

const maxJSONDepth, decoderSteps = 1000, 150

// jsonNull is cjson.null.
type jsonNull struct{}

func jsonLibrary() *table {
	return library(builtins{"encode": encodeJSON, "decode": decodeJSON}, field{"null", jsonNull{}})
}

func decodeJSON(a arguments) []value {
	text := a.text(0)
	a.spend(decoderSteps + 2*len(text))
	for _, mark := range []string{",", "[", "{"} {
		a.spend(fieldSteps * strings.Count(text, mark))
	}
	var decoded any
	d := json.NewDecoder(strings.NewReader(asRunes(text)))
	d.UseNumber()
	if err := d.Decode(&decoded); err != nil {
		a.fail("Expected JSON: %v", err)
	} else if !json.Valid([]byte(text)) {
		a.fail("Expected the end but found more")
	}
	return list(a.fromJSON(decoded))
}

// encoding/json replaces bytes that are not UTF-8, and cjson keeps them. So each passes through as one of the last characters of Unicode.
const firstByteRune = 0x10ff00

func asRunes(text string) string {
	var b strings.Builder
	for _, c := range []byte(text) {
		if c < 0x80 {
			b.WriteByte(c)
		} else {
			b.WriteRune(firstByteRune + rune(c))
		}
	}
	return b.String()
}

func asBytes(text string) string {
	var b strings.Builder
	for _, r := range text {
		if r < firstByteRune+0x80 {
			b.WriteRune(r)
		} else {
			b.WriteByte(byte(r))
		}
	}
	return b.String()
}

func (m *machine) fromJSON(decoded any) value {
	switch v := decoded.(type) {
	case nil:
		return jsonNull{}
	case string:
		return asBytes(v)
	case json.Number:
		n, _ := m.toNumber(string(v))
		return n
	case []any:
		for i := range v {
			v[i] = m.fromJSON(v[i])
		}
		return m.newTable(v...)
	case map[string]any:
		t := m.newTable()
		for _, key := range slices.Sorted(maps.Keys(v)) {
			m.set(t, asBytes(key), m.fromJSON(v[key]))
		}
		return t
	}
	return decoded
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
		return `\"\\\/\b\f\n\r\t`[2*at:][:2]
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
