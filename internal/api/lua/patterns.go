package lua

import (
	"slices"
	"strings"
)

const maxCaptures = 32

// A matcher tries one of Lua's patterns on a text. It pays for each try, since backtracking can take any time.
type matcher struct {
	*machine
	text, pattern string
	anchored      bool
	captures      []capture
	nesting       int
}

type capture struct{ from, to int }

// In the place of a capture's end.
const unclosed, onlyPosition = -1, -2

// noMatch is in the place of a match's end.
const noMatch = -1

func newMatcher(a arguments) *matcher {
	x := &matcher{machine: a.machine, text: a.text(0)}
	x.pattern, x.anchored = strings.CutPrefix(a.text(1), "^")
	return x
}

// first finds the earliest match that starts at from or later.
func (x *matcher) first(from int) (start, end int) {
	for ; from <= len(x.text); from++ {
		x.captures = x.captures[:0]
		if end = x.match(from, x.pattern); end != noMatch || x.anchored {
			return from, end
		}
	}
	return from, noMatch
}

const maxPatternDepth = 200

// match gives where a match of p ends, if one starts at a place in the text.
func (x *matcher) match(at int, p string) int {
	if x.nesting++; x.nesting > maxPatternDepth {
		x.refuse("pattern too complex")
	}
	for x.spend(1); p != "" && at != noMatch; x.spend(1) {
		at, p = x.advance(at, p)
	}
	x.nesting--
	return at
}

// advance matches the first item of p, or all of p if it may have to go back. It gives what is left.
func (x *matcher) advance(at int, p string) (end int, rest string) {
	switch {
	case strings.HasPrefix(p, "()"):
		return x.opening(capture{at, onlyPosition}, p[2:]), ""
	case p[0] == '(':
		return x.opening(capture{at, unclosed}, p[1:]), ""
	case p[0] == ')':
		return x.closing(at, p[1:]), ""
	case p == "$":
		return endIf(at == len(x.text), at), ""
	case strings.HasPrefix(p, "%b"):
		if len(p) < 4 {
			x.fail("unbalanced pattern")
		}
		return x.balanced(at, p[2], p[3]), p[4:]
	case strings.HasPrefix(p, "%f"):
		if !strings.HasPrefix(p, "%f[") {
			x.fail("missing '[' after '%%f' in pattern")
		}
		set, rest := x.item(p[2:])
		return endIf(!x.accepts(set, x.byteAt(at-1)) && x.accepts(set, x.byteAt(at)), at), rest
	case len(p) > 1 && p[0] == '%' && inClass('d', p[1]):
		earlier, ok := x.captured(int(p[1]) - '1').(string)
		x.spendBytes(len(earlier))
		return endIf(ok && strings.HasPrefix(x.text[at:], earlier), at+len(earlier)), p[2:]
	}
	item, rest := x.item(p)
	if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
		return x.repeated(at, item, rest[0], rest[1:]), ""
	}
	return endIf(x.acceptsAt(item, at), at+1), rest
}

func endIf(matches bool, end int) int {
	if matches {
		return end
	}
	return noMatch
}

func (x *matcher) byteAt(at int) byte {
	if at < 0 || at >= len(x.text) {
		return 0
	}
	return x.text[at]
}

func (x *matcher) repeated(at int, item string, how byte, rest string) int {
	for ; how == '-'; at++ {
		if end := x.match(at, rest); end != noMatch || !x.acceptsAt(item, at) {
			return end
		}
	}
	most := at
	for (how != '?' || most == at) && x.acceptsAt(item, most) {
		most++
	}
	for ; most > at || most == at && how != '+'; most-- {
		if end := x.match(most, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (x *matcher) opening(c capture, rest string) int {
	had := len(x.captures)
	if had == maxCaptures {
		x.fail("too many captures")
	}
	x.captures = append(x.captures, c)
	end := x.match(c.from, rest)
	if end == noMatch {
		x.captures = x.captures[:had]
	}
	return end
}

func (x *matcher) closing(at int, rest string) int {
	for i, c := range slices.Backward(x.captures) {
		if c.to == unclosed {
			x.captures[i].to = at
			end := x.match(at, rest)
			if end == noMatch {
				x.captures[i] = c
			}
			return end
		}
	}
	x.fail("invalid pattern capture")
	return noMatch
}

func (x *matcher) balanced(at int, opens, closes byte) int {
	for i, open := at+1, 1; i < len(x.text) && x.text[at] == opens; i++ {
		if x.spend(1); x.text[i] == closes {
			if open--; open == 0 {
				return i + 1
			}
		} else if x.text[i] == opens {
			open++
		}
	}
	return noMatch
}

// item splits off the start of p that stands for one byte.
func (x *matcher) item(p string) (item, rest string) {
	switch {
	case p == "%":
		x.fail("malformed pattern (ends with '%%')")
	case p[0] == '%':
		return p[:2], p[2:]
	case p[0] == '[':
		first := len(p) - len(strings.TrimPrefix(p[1:], "^"))
		for i := first; i < len(p); i++ {
			if x.spend(i & 1); p[i] == '%' {
				x.spend(1)
				i++
			} else if p[i] == ']' && i > first {
				return p[:i+1], p[i+1:]
			}
		}
		x.fail("malformed pattern (missing ']')")
	}
	return p[:1], p[1:]
}

func (x *matcher) acceptsAt(item string, at int) bool {
	return at < len(x.text) && x.accepts(item, x.text[at])
}

func (x *matcher) accepts(item string, c byte) bool {
	if x.spend(1 + len(item)/4); item[0] == '%' {
		return inClass(item[1], c)
	} else if item[0] != '[' {
		return item[0] == '.' || item[0] == c
	}
	set, inverted := strings.CutPrefix(item[1:len(item)-1], "^")
	found := false
	for set != "" && !found {
		switch {
		case len(set) > 1 && set[0] == '%':
			found, set = inClass(set[1], c), set[2:]
		case len(set) > 2 && set[1] == '-':
			found, set = set[0] <= c && c <= set[2], set[3:]
		default:
			found, set = set[0] == c, set[1:]
		}
	}
	return found != inverted
}

// inClass takes the byte after a %. A capital stands for all that its small letter does not.
func inClass(class, c byte) (is bool) {
	const small = 'a' - 'A'
	letter, digit := (c|small)-'a' < 26, c-'0' < 10
	switch class | small {
	case 'a':
		is = letter
	case 'c':
		is = c < ' ' || c == 0x7f
	case 'd':
		is = digit
	case 'l':
		is = c-'a' < 26
	case 'p':
		is = c > ' ' && c < 0x7f && !letter && !digit
	case 's':
		is = c == ' ' || c >= '\t' && c <= '\r'
	case 'u':
		is = c-'A' < 26
	case 'w':
		is = letter || digit
	case 'x':
		is = digit || (c|small)-'a' < 6
	case 'z':
		is = c == 0
	default:
		return class == c
	}
	return is == (class&small != 0)
}

func (x *matcher) captured(i int) value {
	if i < 0 || i >= len(x.captures) {
		x.fail("invalid capture index")
	}
	c := x.captures[i]
	if x.spend(2); c.to == unclosed {
		x.fail("unfinished capture")
	} else if c.to == onlyPosition {
		return float64(c.from + 1)
	}
	return x.text[c.from:c.to]
}

func (x *matcher) appendCaptures(values []value) []value {
	for i := range x.captures {
		values = append(values, x.captured(i))
	}
	return values
}

// results gives the captures of a match, or else all of it as the only one.
func (x *matcher) results(start, end int) []value {
	if len(x.captures) == 0 {
		x.captures = append(x.captures, capture{start, end})
	}
	return x.appendCaptures(nil)
}

// search serves string.find, which tells where a match is, and string.match.
func search(a arguments, where bool) []value {
	x, pattern := newMatcher(a), a.text(1)
	from := min(max(fromStart(a.integerOr(2, 1), x.text)-1, 0), len(x.text))
	if a.spendBytes(len(pattern)); where && (isTrue(a.at(3)) || !strings.ContainsAny(pattern, "^$*+?.([%-")) {
		return x.findPlain(from, pattern)
	}
	start, end := x.first(from)
	if end == noMatch {
		return list(nil)
	} else if where {
		return x.appendCaptures(list(float64(start+1), float64(end)))
	}
	return x.results(start, end)
}

// findPlain looks for a long text by its start, since only a search for a short one is sure to take linear time.
func (x *matcher) findPlain(from int, wanted string) []value {
	for ; ; from++ {
		skipped := strings.Index(x.text[from:], between(wanted, 1, BytesPerStep))
		if skipped < 0 {
			x.spendBytes(len(x.text) - from)
			return list(nil)
		}
		x.spendBytes(skipped + len(wanted))
		if from += skipped; strings.HasPrefix(x.text[from:], wanted) {
			return list(float64(from+1), float64(from+len(wanted)))
		}
	}
}

func gmatch(a arguments) []value {
	x, from := &matcher{machine: a.machine, text: a.text(0), pattern: a.text(1)}, 0
	return list(&function{run: func(arguments) []value {
		start, end := x.first(from)
		if from = max(end, start+1); end == noMatch {
			return nil
		}
		return x.results(start, end)
	}})
}

func gsub(a arguments) []value {
	x, with, out := newMatcher(a), a.at(2), buffer{machine: a.machine}
	if !isTrue(with) || with == true {
		a.bad(2, "string/function/table expected")
	}
	count, copied := 0, 0
	for from, most := 0, a.integerOr(3, len(x.text)+1); count < most && (count == 0 || !x.anchored); count++ {
		start, end := x.first(from)
		if end == noMatch {
			break
		}
		out.add(x.text[copied:start])
		x.replace(&out, x.text[start:end], x.results(start, end), with)
		copied, from = end, max(end, start+1)
	}
	out.add(x.text[copied:])
	return list(out.String(), float64(count))
}

func (x *matcher) replace(out *buffer, whole string, captures []value, with value) {
	var v value
	switch with.(type) {
	case *table:
		v = x.index(with, captures[0])
	case *function:
		v = nth(x.call(with, captures...), 0)
	default:
		template, _ := x.toText(with)
		x.expand(out, whole, template)
		return
	}
	if text, ok := x.toText(v); ok {
		whole = text
	} else if isTrue(v) {
		x.fail("invalid replacement value (a %s)", typeOf(v))
	}
	out.add(whole)
}

func (x *matcher) expand(out *buffer, whole, template string) {
	for {
		plain, rest, _ := strings.Cut(template, "%")
		if out.add(plain); rest == "" {
			return
		}
		text := rest[:1]
		if template = rest[1:]; text == "0" {
			text = whole
		} else if inClass('d', rest[0]) {
			text, _ = x.toText(x.captured(int(rest[0] - '1')))
		}
		out.add(text)
	}
}
