package lua

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
)

// globals is shared by all runs, and made for the first. It is set in init, since its functions read it.
var globals func() *table

func init() {
	globals = sync.OnceValue(func() *table {
		redis := redisLibrary()
		g := library(baseFunctions(), field{"_G", true}, field{"_VERSION", "Lua 5.1"}, field{"redis", redis}, field{"server", redis},
			field{"string", stringLibrary()}, field{"table", tableLibrary()}, field{"math", mathLibrary()}, field{"bit", bitLibrary()}, field{"cjson", jsonLibrary()})
		g.fields[0].value = g
		return g
	})
}

type builtins map[string]func(arguments) []value

// library makes a table that no script can change.
func library(functions builtins, constants ...field) *table {
	t := &table{fields: constants, places: map[value]int{}, readOnly: true}
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		t.fields = append(t.fields, field{name, &function{name, functions[name]}})
	}
	for i, f := range t.fields {
		t.places[f.key] = i
	}
	return t
}

func baseFunctions() builtins {
	next := &function{"next", func(a arguments) []value { return a.next(a.table(0), a.at(1)) }}
	nextElement := &function{"ipairs", func(a arguments) []value {
		i := value(a.number(1) + 1)
		if v := a.get(a.table(0), i); v != nil {
			return list(i, v)
		}
		return nil
	}}
	return builtins{
		"assert": assert, "error": raise, "pcall": pcall, "xpcall": xpcall, "select": selectFrom, "unpack": unpack,
		"tonumber": tonumber, "tostring": tostring, "getmetatable": getmetatable, "setmetatable": setmetatable,
		"next":     next.run,
		"pairs":    func(a arguments) []value { return list(next, a.table(0), nil) },
		"ipairs":   func(a arguments) []value { return list(nextElement, a.table(0), 0.0) },
		"type":     func(a arguments) []value { return list(typeOf(a.given(0))) },
		"rawequal": func(a arguments) []value { return list(a.same(a.given(0), a.given(1))) },
		"rawget":   func(a arguments) []value { return list(a.get(a.table(0), a.given(1))) },
		"rawset":   func(a arguments) []value { a.set(a.table(0), a.given(1), a.given(2)); return a.values[:1] },
	}
}

func assert(a arguments) []value {
	if holds := isTrue(a.given(0)); !holds && a.at(1) == nil {
		a.fail("assertion failed!")
	} else if !holds {
		a.fail("%s", a.text(1))
	}
	return a.values
}

func raise(a arguments) []value {
	if text, ok := a.toText(a.at(0)); ok && a.integerOr(1, 1) > 0 {
		a.fail("%s", text)
	}
	panic(failure{a.at(0)})
}

// pcall gives the text of a command's error, as in Redis.
func pcall(a arguments) (results []value) {
	callee := a.given(0)
	caught := a.try(func() { results = append(list(true), a.call(callee, a.values[1:]...)...) })
	if caught == nil {
		return results
	} else if text, ok := a.fieldOf(caught.value, "err").(string); ok {
		return list(false, text)
	}
	return list(false, caught.value)
}

func xpcall(a arguments) (results []value) {
	handler := a.given(1)
	if caught := a.try(func() { results = append(list(true), a.call(a.at(0))...) }); caught != nil {
		results = list(false, "error in error handling")
		a.try(func() { results[1] = nth(a.call(handler, caught.value), 0) })
	}
	return results
}

func selectFrom(a arguments) []value {
	if a.at(0) == "#" {
		return list(float64(len(a.values) - 1))
	}
	i := a.integer(0)
	if i < 0 {
		i += len(a.values)
	}
	if i < 1 {
		a.bad(0, "index out of range")
	}
	return a.values[min(i, len(a.values)):]
}

func unpack(a arguments) []value {
	t, first := a.table(0), a.integerOr(1, 1)
	count := max(a.integerOr(2, len(t.array))-first+1, 0)
	a.spend(count)
	values := make([]value, count)
	for i := range values {
		values[i] = a.get(t, float64(first+i))
	}
	return values
}

func tonumber(a arguments) []value {
	if base := a.integerOr(1, 10); base < 2 || base > 36 {
		a.bad(1, "base out of range")
	} else if base != 10 {
		a.spend(len(a.text(0)))
		digits, negative := strings.CutPrefix(strings.ToLower(strings.TrimSpace(a.text(0))), "-")
		if !negative {
			digits = strings.TrimPrefix(digits, "+")
		}
		if base == 16 {
			digits = strings.TrimPrefix(digits, "0x")
		}
		if n, err := strconv.ParseUint(digits, base, 64); err == nil || n > 0 {
			if negative && err == nil { // it wraps round, as in C
				n = -n
			}
			return list(float64(n))
		}
	} else if n, ok := a.toNumber(a.given(0)); ok {
		return list(n)
	}
	return list(nil)
}

func tostring(a arguments) []value {
	v := a.given(0)
	if h := a.handler(v, "__tostring"); h != nil {
		return list(nth(a.call(h, v), 0))
	}
	switch v := v.(type) {
	case nil:
		return list("nil")
	case bool:
		return list(strconv.FormatBool(v))
	case float64, string:
		return list(a.text(0))
	}
	if a.spend(fieldSteps); a.names == nil {
		a.names = map[value]int{}
	}
	a.names[v] = cmp.Or(a.names[v], len(a.names)+1)
	return list(fmt.Sprintf("%s: 0x%08x", typeOf(v), a.names[v]))
}

func getmetatable(a arguments) []value {
	if t, ok := a.given(0).(*table); ok && t.meta != nil {
		return list(cmp.Or(a.handler(t, "__metatable"), value(t.meta)))
	}
	return list(nil)
}

func setmetatable(a arguments) []value {
	t := a.table(0)
	meta, ok := a.at(1).(*table)
	if !ok && a.given(1) != nil {
		a.bad(1, "nil or table expected")
	} else if a.handler(t, "__metatable") != nil {
		a.fail("cannot change a protected metatable")
	}
	a.mayChange(t)
	t.meta = meta
	return list(t)
}

func tableLibrary() *table {
	return library(builtins{"concat": join, "insert": insert, "remove": remove, "sort": sortTable, "maxn": maxn, "foreach": forEach, "foreachi": forEachElement,
		"getn": func(a arguments) []value { return list(float64(len(a.table(0).array))) }})
}

func forEach(a arguments) []value {
	for pair := a.next(a.table(0), nil); pair[0] != nil; pair = a.next(a.table(0), pair[0]) {
		if v := nth(a.call(a.at(1), pair...), 0); v != nil {
			return list(v)
		}
	}
	return nil
}

func forEachElement(a arguments) []value {
	for i := range len(a.table(0).array) {
		if v := nth(a.call(a.at(1), float64(i+1), a.get(a.table(0), float64(i+1))), 0); v != nil {
			return list(v)
		}
	}
	return nil
}

func join(a arguments) []value {
	t, between, out := a.table(0), "", buffer{machine: a.machine}
	if a.at(1) != nil {
		between = a.text(1)
	}
	for i, last := a.integerOr(2, 1), a.integerOr(3, len(t.array)); i <= last; i++ {
		v := a.get(t, float64(i))
		text, ok := a.toText(v)
		if !ok {
			a.fail("invalid value (%s) at index %d in table for 'concat'", typeOf(v), i)
		}
		if out.add(text); i < last {
			out.add(between)
		}
	}
	return list(out.String())
}

func insert(a arguments) []value {
	t := a.table(0)
	at := len(t.array) + 1
	if len(a.values) == 3 {
		at = a.integer(1)
	} else if len(a.values) != 2 {
		a.fail("wrong number of arguments to 'insert'")
	}
	if a.mayChange(t); at >= 1 && at <= len(t.array) {
		n := len(t.array)
		a.spend((n - at) / 4)
		a.set(t, float64(n+1), t.array[n-1])
		copy(t.array[at:n], t.array[at-1:])
	}
	a.set(t, float64(at), a.values[len(a.values)-1])
	return nil
}

func remove(a arguments) []value {
	t := a.table(0)
	at := a.integerOr(1, len(t.array))
	if at < 1 || at > len(t.array) {
		return nil
	}
	a.spend((len(t.array) - at) / 4)
	v := t.array[at-1]
	t.array = slices.Delete(t.array, at-1, at)
	t.trim()
	return list(v)
}

// sortTable works on a copy, since the order's function may change the table.
func sortTable(a arguments) []value {
	t, order := a.table(0), a.at(1)
	a.spend(len(t.array))
	values := slices.Clone(t.array)
	sort.Slice(values, func(i, j int) bool {
		if a.spend(2); order != nil {
			return isTrue(nth(a.call(order, values[i], values[j]), 0))
		}
		return a.less(values[i], values[j], false)
	})
	for i, v := range values {
		a.set(t, float64(i+1), v)
	}
	return nil
}

func maxn(a arguments) []value {
	t := a.table(0)
	a.spend(len(t.fields))
	most := float64(len(t.array))
	for _, f := range t.fields {
		if n, ok := f.key.(float64); ok && f.value != nil {
			most = max(most, n)
		}
	}
	return list(most)
}
