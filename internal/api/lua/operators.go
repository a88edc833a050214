package lua

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	// numberSteps is the cost of printing or reading a number that is not a small whole one.
	numberSteps = 20
	// hardNumberSteps is that of one for which strconv may have to work digit by digit.
	hardNumberSteps = 3000
	// preciseSteps is that of a function of precise.go.
	preciseSteps  = 12
	easyDigits    = 15 // always fit a float64
	maxIndexChain = 100
)

func typeOf(v value) string {
	switch v.(type) {
	case nil:
		return "nil"
	case bool:
		return "boolean"
	case float64:
		return "number"
	case string:
		return "string"
	case *table:
		return "table"
	case *function:
		return "function"
	}
	return "userdata"
}

func isTrue(v value) bool {
	b, isBool := v.(bool)
	return b || !isBool && v != nil
}

func isNaN(v value) bool {
	n, _ := v.(float64)
	return math.IsNaN(n)
}

// truncated converts as x86 does, on any processor.
func truncated(n float64) int64 {
	if math.Abs(n) < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

func (m *machine) toNumber(v value) (float64, bool) {
	if s, ok := v.(string); ok {
		m.spend(4 + len(s)/2 + readingSteps(s))
		return parseNumber(s)
	}
	n, ok := v.(float64)
	return n, ok
}

// readingSteps is what a text may cost beyond its length, if it is read as a number.
func readingSteps(text string) int {
	if strings.TrimLeft(text, "0123456789.eE+-( \t\n\v\f\r") != "" {
		return 0
	}
	if e := strings.IndexAny(text, "eE"); len(text) > 24 || e > 0 && len(strings.TrimLeft(text[e+1:], "+-")) > 2 {
		return hardNumberSteps
	} else if len(text) > easyDigits {
		return numberSteps
	}
	return 0
}

func parseNumber(s string) (float64, bool) {
	if s = strings.Trim(s, " \t\n\v\f\r"); strings.ContainsAny(s, "xX") && !strings.ContainsAny(s, "pP") {
		s += "p0"
	}
	n, err := strconv.ParseFloat(s, 64)
	return n, !errors.Is(err, strconv.ErrSyntax) && !strings.Contains(s, "_")
}

func (m *machine) toText(v value) (string, bool) {
	if n, ok := v.(float64); ok {
		return m.numberText(n, 14), true
	}
	s, ok := v.(string)
	return s, ok
}

// numberText is C's %g.
func (m *machine) numberText(n float64, digits int) string {
	switch m.spend(4); {
	case math.IsNaN(n) && math.Signbit(n):
		return "-nan"
	case math.IsNaN(n):
		return "nan"
	case math.IsInf(n, 1):
		return "inf"
	case math.IsInf(n, -1):
		return "-inf"
	case n != 0 && n == math.Trunc(n) && math.Abs(n) < 1e14:
		return strconv.FormatInt(int64(n), 10)
	}
	m.spend(numberSteps)
	return strconv.FormatFloat(n, 'g', digits, 64)
}

// handler is what v's metatable has for an event.
func (m *machine) handler(v value, event string) value {
	if t, ok := v.(*table); ok && t.meta != nil {
		return m.get(t.meta, event)
	}
	return nil
}

// byHandler gives what the handler of either operand does, if there is one.
func (m *machine) byHandler(event string, a, b value) (_ value, handled bool) {
	if h := cmp.Or(m.handler(a, event), m.handler(b, event)); h != nil {
		return nth(m.call(h, a, b), 0), true
	}
	return nil, false
}

func (m *machine) index(object, key value) value {
	for range maxIndexChain {
		if _, ok := object.(string); ok {
			object = m.get(globals(), "string")
		}
		t := m.indexed(object)
		if v := m.get(t, key); v != nil {
			return v
		} else if t.readOnly && t == globals() {
			return m.ownGlobal(key)
		} else if name, _ := key.(string); t.readOnly && slices.Contains(functionsOnlyInRedis, name) {
			m.refused = true // a call of it fails
		}
		switch object = m.handler(t, "__index"); object.(type) {
		case nil:
			return nil
		case *function:
			return nth(m.call(object, t, key), 0)
		}
	}
	m.fail("loop in gettable")
	return nil
}

var functionsOnlyInRedis = strings.Fields(`acl_check_cmd set_repl breakpoint debug dump new
	encode_keep_buffer encode_sparse_array encode_max_depth decode_max_depth encode_number_precision encode_invalid_numbers decode_invalid_numbers`)

var onlyInRedis = strings.Fields("cmsgpack struct coroutine os load loadstring collectgarbage gcinfo")

// ownGlobal gives one that runs do not share.
func (m *machine) ownGlobal(name value) value {
	if name == "KEYS" {
		return m.keys
	} else if name != "ARGV" {
		text, _ := m.toText(name)
		if slices.Contains(onlyInRedis, text) {
			m.refuse("Script attempted to access nonexistent global variable '%s'", text)
		}
		m.fail("Script attempted to access nonexistent global variable '%s'", text)
	}
	return m.argv
}

func (m *machine) indexed(object value) *table {
	t, ok := object.(*table)
	if !ok {
		m.fail("attempt to index a %s value", typeOf(object))
	}
	return t
}

func (m *machine) assign(object, key, v value) {
	for range maxIndexChain {
		t := m.indexed(object)
		if t.readOnly {
			m.fail(errReadOnly)
		}
		if object = m.handler(t, "__newindex"); object == nil || m.get(t, key) != nil {
			m.set(t, key, v)
			return
		} else if _, ok := object.(*function); ok {
			m.call(object, t, key, v)
			return
		}
	}
	m.fail("loop in settable")
}

type operator struct {
	event string
	apply func(a, b float64) float64
}

func operatorOf(sign string) operator {
	switch sign {
	case "+":
		return operator{"__add", func(a, b float64) float64 { return steady(a+b, a, b) }}
	case "-":
		return operator{"__sub", func(a, b float64) float64 { return steady(a-b, a, b) }}
	case "*":
		return operator{"__mul", func(a, b float64) float64 { return steady(a*b, a, b) }}
	case "/":
		return operator{"__div", func(a, b float64) float64 { return steady(a/b, a, b) }}
	case "%":
		return operator{"__mod", func(a, b float64) float64 { return steady(a-float64(math.Floor(a/b)*b), a, b) }}
	case "^":
		return operator{"__pow", pow}
	}
	return operator{"__unm", func(a, _ float64) float64 { return -a }}
}

// steady gives a result that is not a number the sign that an x86 processor would, since a script can print that.
func steady(result, a, b float64) float64 {
	switch {
	case !math.IsNaN(result):
		return result
	case math.IsNaN(a):
		return a
	case math.IsNaN(b):
		return b
	}
	return math.Copysign(result, -1)
}

func (m *machine) compute(op operator, a, b value) value {
	x, isNumber := m.toNumber(a)
	if y, ok := m.toNumber(b); ok && isNumber {
		return op.apply(x, y)
	}
	return m.handleOrFail(op.event, "perform arithmetic on", a, b, isNumber)
}

func (m *machine) concat(a, b value) value {
	x, isText := m.toText(a)
	if y, ok := m.toText(b); ok && isText {
		m.spendBytes(len(x) + len(y) + BytesPerStep)
		return x + y
	}
	return m.handleOrFail("__concat", "concatenate", a, b, isText)
}

func (m *machine) handleOrFail(event, verb string, a, b value, firstIsGood bool) value {
	v, handled := m.byHandler(event, a, b)
	if firstIsGood {
		a = b
	}
	if !handled {
		m.fail("attempt to %s a %s value", verb, typeOf(a))
	}
	return v
}

func (m *machine) same(a, b value) bool {
	if s, ok := a.(string); ok {
		m.spendBytes(len(s) / 8) // comparing is that much faster than copying
	}
	return a == b
}

func (m *machine) equal(a, b value) bool {
	if m.same(a, b) {
		return true
	}
	h := m.handler(a, "__eq")
	return h != nil && m.same(h, m.handler(b, "__eq")) && isTrue(nth(m.call(h, a, b), 0))
}

func (m *machine) less(a, b value, orEqual bool) bool {
	switch x := a.(type) {
	case float64:
		if y, ok := b.(float64); ok {
			return x < y || orEqual && x == y
		}
	case string:
		if y, ok := b.(string); ok {
			m.spendBytes(min(len(x), len(y)))
			return x < y || orEqual && x == y
		}
	}
	if typeOf(a) != typeOf(b) {
		m.fail("attempt to compare %s with %s", typeOf(a), typeOf(b))
	}
	if orEqual {
		if v, handled := m.byHandler("__le", a, b); handled {
			return isTrue(v)
		}
		return !m.less(b, a, false)
	}
	v, handled := m.byHandler("__lt", a, b)
	if !handled {
		m.fail("attempt to compare two %s values", typeOf(a))
	}
	return isTrue(v)
}
