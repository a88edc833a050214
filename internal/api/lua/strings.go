package lua

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

func stringLibrary() *table {
	return library(builtins{"byte": bytesOf, "char": char, "rep": repeat, "format": format, "gmatch": gmatch, "gfind": gmatch, "gsub": gsub,
		"find":    func(a arguments) []value { return search(a, true) },
		"match":   func(a arguments) []value { return search(a, false) },
		"len":     func(a arguments) []value { return list(float64(len(a.text(0)))) },
		"sub":     func(a arguments) []value { return list(between(a.text(0), a.integer(1), a.integerOr(2, -1))) },
		"lower":   edited(func(b []byte) { flipCase(b, 'A') }),
		"upper":   edited(func(b []byte) { flipCase(b, 'a') }),
		"reverse": edited(slices.Reverse[[]byte]),
	})
}

// fromStart turns a position that counts from the end.
func fromStart(i int, s string) int {
	if i < 0 {
		return max(len(s)+i+1, 0)
	}
	return i
}

func between(s string, first, last int) string {
	last = min(fromStart(last, s), len(s))
	return s[min(max(fromStart(first, s)-1, 0), last):last]
}

func edited(edit func([]byte)) func(arguments) []value {
	return func(a arguments) []value {
		a.spendBytes(2 * len(a.text(0)))
		b := []byte(a.text(0))
		edit(b)
		return list(string(b))
	}
}

func flipCase(b []byte, first byte) {
	for i := range b {
		if b[i]-first < 26 {
			b[i] ^= 'a' - 'A'
		}
	}
}

func bytesOf(a arguments) []value {
	first := a.integerOr(1, 1)
	s := between(a.text(0), first, a.integerOr(2, first))
	a.spend(len(s))
	values := make([]value, len(s))
	for i := range values {
		values[i] = float64(s[i])
	}
	return values
}

func char(a arguments) []value {
	b := make([]byte, len(a.values))
	for i := range b {
		if b[i] = byte(a.integer(i)); int(b[i]) != a.integer(i) {
			a.bad(i, "invalid value")
		}
	}
	return list(string(b))
}

func repeat(a arguments) []value {
	s, times := a.text(0), max(a.integer(1), 0)
	a.spendBytes(len(s) * times)
	return list(strings.Repeat(s, times))
}

func format(a arguments) []value {
	out, used := buffer{machine: a.machine}, 0
	for rest := a.text(0); ; {
		plain, after, found := strings.Cut(rest, "%")
		if out.add(plain); !found {
			return list(out.String())
		} else if rest, found = strings.CutPrefix(after, "%"); found {
			out.add("%")
			continue
		}
		take := func(allowed string, most int) (taken string) {
			n := len(rest) - len(strings.TrimLeft(rest, allowed))
			if a.spendBytes(n); n > most {
				a.fail("invalid format (width or precision too long)")
			}
			taken, rest = rest[:n], rest[n:]
			return taken
		}
		const digits = "0123456789"
		d := directive{flags: take("-+ #0", 5), width: take(digits, 2), precision: take(".", 1) + take(digits, 2)}
		if used++; used >= len(a.values) {
			a.bad(used, "no value")
		}
		a.spend(numberSteps)
		out.add(d.format(a, used, between(rest, 1, 1)))
		rest = rest[1:]
	}
}

// A directive is what C's printf takes between a % and its letter.
type directive struct{ flags, width, precision string }

func (d directive) format(a arguments, i int, verb string) string {
	print := func(verb string, v any) string { return fmt.Sprintf("%"+d.flags+d.width+d.precision+verb, v) }
	switch verb {
	case "d", "i":
		return print("d", truncated(a.number(i)))
	case "u", "o", "x", "X":
		n := a.number(i)
		if n >= 1<<63 {
			n -= 1 << 64
		}
		return print(strings.Replace(verb, "u", "d", 1), uint64(truncated(n)))
	case "c":
		return d.pad(string([]byte{byte(a.integer(i))}))
	case "e", "E", "f", "g", "G":
		n := a.number(i)
		if math.IsInf(n, 0) || math.IsNaN(n) {
			return d.pad(a.numberText(n, 0))
		} else if d.precision == "" {
			d.precision = ".6"
		}
		_, power := math.Frexp(n)
		a.spend(numberSteps + hardNumberSteps*max(power, -power)/1000)
		return print(verb, n)
	case "s":
		s := a.text(i)
		if d.precision != "" {
			most, _ := strconv.Atoi(d.precision[1:])
			s = s[:min(most, len(s))]
		}
		return d.pad(s)
	case "q":
		out := buffer{machine: a.machine}
		out.quote(a.text(i), func(c byte) string {
			if at := strings.IndexByte("\"\\\n\r\x00", c); at >= 0 {
				return [...]string{`\"`, `\\`, "\\\n", `\r`, `\000`}[at]
			}
			return ""
		})
		return out.String()
	}
	a.fail("invalid option '%%%s' to 'format'", verb)
	return ""
}

// pad counts bytes, where fmt would count characters.
func (d directive) pad(s string) string {
	width, _ := strconv.Atoi(d.width)
	spaces := strings.Repeat(" ", max(width-len(s), 0))
	if strings.Contains(d.flags, "-") {
		return s + spaces
	}
	return spaces + s
}

// quote adds s in quotes. escape gives "" for a byte that stays as it is.
func (b *buffer) quote(s string, escape func(byte) string) {
	b.spend(len(s) / 4)
	b.add(`"`)
	from := 0
	for i := range len(s) {
		if escaped := escape(s[i]); escaped != "" {
			b.add(s[from:i])
			b.add(escaped)
			from = i + 1
		}
	}
	b.add(s[from:])
	b.add(`"`)
}
