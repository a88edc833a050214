// Package lua runs Redis's scripts: Lua 5.1 with no files, processes or clock.
//
// All work and all memory are counted in steps, before they are used, so one limit bounds both and a run can be replayed.
// The parser is gopher-lua's. Its machine is not used, since one instruction there can take any time or memory;
// see journal/decisions/scripts.md.
package lua

import (
	"fmt"
	"slices"
)

const (
	// BytesPerStep of new memory, or of text that is looked at, count as one step. So does one node of a script's syntax.
	BytesPerStep = 16
	// stackSteps is the cost of a call that is deeper than any before it, and than freeDepth. So only steps limit the depth.
	stackSteps, freeDepth = 100, 200
	// unwindSteps is the cost of an error for each call that it leaves.
	unwindSteps = 100
)

// A value is nil, a bool, a float64, a string, a *table or a *function.
type value = any

type function struct {
	name string // of a builtin
	run  func(arguments) []value
}

// A machine is one run of a script.
type machine struct {
	Env
	left        int // steps
	stopped     bool
	refused     bool
	line, depth int
	deepest     int
	keys, argv  *table
	resp3       bool
	names       map[value]int // what tostring shows in the place of addresses
}

// A failure is the panic of an error that a script may catch.
type failure struct{ value value }

// A stop is the panic that no script can catch.
type stop struct{}

func (m *machine) stop() {
	m.stopped = true
	panic(stop{})
}

// refuse is fail where Redis would go on. No script expects that, so one that it ends must not keep half of its writes.
func (m *machine) refuse(format string, args ...any) {
	m.refused = true
	m.fail(format, args...)
}

func (m *machine) spend(steps int) {
	if m.left -= steps; m.left < 0 {
		m.stop()
	}
}

func (m *machine) spendBytes(n int) { m.spend(1 + n/BytesPerStep) }

func (m *machine) where() string { return fmt.Sprintf("%s:%d: ", chunkName, m.line) }

func (m *machine) fail(format string, args ...any) {
	message := m.where() + fmt.Sprintf(format, args...)
	m.spendBytes(len(message))
	panic(failure{message})
}

// try runs f, and gives the error that ended it, if any.
func (m *machine) try(f func()) (caught *failure) {
	depth := m.depth
	defer func() {
		if m.stopped {
			return
		}
		switch r := recover().(type) {
		case nil:
		case failure:
			m.spend(unwindSteps * (1 + m.depth - depth))
			caught, m.depth = &r, depth
		default:
			panic(r)
		}
	}()
	f()
	return nil
}

// call may keep args, and its caller must not change the results.
func (m *machine) call(callee value, args ...value) []value {
	f, ok := callee.(*function)
	if !ok {
		if f, ok = m.handler(callee, "__call").(*function); !ok {
			m.fail("attempt to call a %s value", typeOf(callee))
		}
		args = append([]value{callee}, args...)
	}
	if m.depth++; m.depth > max(m.deepest, freeDepth) {
		m.deepest = m.depth
		m.spend(stackSteps)
	}
	m.spend(4 + len(args))
	results := f.run(arguments{m, f.name, args})
	m.spend(len(results))
	m.depth--
	return results
}

func nth(values []value, i int) value {
	if i < len(values) {
		return values[i]
	}
	return nil
}

func list(values ...value) []value { return values }

// arguments are those of one call.
type arguments struct {
	*machine
	callee string
	values []value
}

func (a arguments) at(i int) value { return nth(a.values, i) }

func (a arguments) bad(i int, why string) {
	a.fail("bad argument #%d to '%s' (%s)", i+1, a.callee, why)
}

func (a arguments) expect(ok bool, i int, kind string) {
	if !ok && i >= len(a.values) {
		a.bad(i, kind+" expected, got no value")
	} else if !ok {
		a.bad(i, kind+" expected, got "+typeOf(a.at(i)))
	}
}

func (a arguments) given(i int) value {
	if i >= len(a.values) {
		a.bad(i, "value expected")
	}
	return a.values[i]
}

func (a arguments) number(i int) float64 {
	n, ok := a.toNumber(a.at(i))
	a.expect(ok, i, "number")
	return n
}

// integer is clamped, so that sums and products of two cannot overflow.
func (a arguments) integer(i int) int { return int(min(max(truncated(a.number(i)), -1<<31), 1<<31-1)) }

func (a arguments) integerOr(i, otherwise int) int {
	if a.at(i) == nil {
		return otherwise
	}
	return a.integer(i)
}

func (a arguments) text(i int) string {
	s, ok := a.toText(a.at(i))
	a.expect(ok, i, "string")
	return s
}

func (a arguments) table(i int) *table {
	t, ok := a.at(i).(*table)
	a.expect(ok, i, "table")
	return t
}

// A buffer pays for its text as that grows.
type buffer struct {
	*machine
	bytes []byte
}

func (b *buffer) add(s string) {
	b.spendBytes(3 * len(s))                // growing copies it, and so does String
	if len(b.bytes)+len(s) > cap(b.bytes) { // append would grow a long one in many small steps
		b.bytes = slices.Grow(b.bytes, len(b.bytes)+len(s))
	}
	b.bytes = append(b.bytes, s...)
}

func (b *buffer) String() string { return string(b.bytes) }
