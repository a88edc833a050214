package check

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// story builds a history by hand: nodes a to d, a plain key and a counter.
type story struct{ Run }

const (
	plain, count = 0, 1
	a, b, c, d   = 0, 1, 2, 3
)

func at(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func newStory() *story {
	return &story{Run: Run{
		Nodes: []string{"a", "b", "c", "d"}, Keys: []Key{{Preloaded: true}, {Counter: true}},
		Changes: []Change{{At: 0, Islands: []int{0, 0, 0, 0}}}, Limits: Limits{Linearize: 100},
	}}
}

func (s *story) islands(t float64, labels ...int) {
	s.Changes = append(s.Changes, Change{At: at(t), Islands: labels})
}

// splitFor parts a and b from c and d.
func (s *story) splitFor(from, to float64) {
	s.islands(from, 0, 0, 1, 1)
	s.islands(to, 0, 0, 0, 0)
}

// do adds a session.
func (s *story) do(ops ...Op) *Session {
	session := new(Session)
	for _, op := range ops {
		session.Add(op)
	}
	s.Sessions = append(s.Sessions, session)
	return session
}

// each gives every operation a session of its own.
func (s *story) each(ops ...Op) {
	for _, op := range ops {
		s.do(op)
	}
}

func (s *story) end(value, total Value, history ...Value) {
	last := s.Changes[len(s.Changes)-1]
	for n, island := range last.Islands {
		if island >= 0 {
			s.Dumps = append(s.Dumps, Dump{n, last.At, "same", []Entry{{plain, value, history, 0}, {count, total, nil, 0}}})
		}
	}
}

func command(t float64, node uint16, kind Kind, key uint32, value, arg Value) Op {
	return Op{Start: at(t), End: at(t + 0.05), Node: node, Kind: kind, Key: key, Value: value, Arg: arg}
}

func get(t float64, n uint16, v Value) Op          { return command(t, n, Get, plain, v, 0) }
func set(t float64, n uint16, v Value) Op          { return command(t, n, Set, plain, v, 0) }
func swap(t float64, n uint16, old, v Value) Op    { return command(t, n, SetIf, plain, v, old) }
func del(t float64, n uint16) Op                   { return command(t, n, Del, plain, 0, 0) }
func peek(t float64, n uint16, v Value) Op         { return command(t, n, Get, count, v, 0) }
func incr(t float64, n uint16, by, total Value) Op { return command(t, n, Incr, count, total, by) }

func (op Op) was(o Outcome) Op   { op.Outcome = o; return op }
func (op Op) until(t float64) Op { op.End = at(t); return op }
func (op Op) due(t float64) Op   { op.Due = at(t); return op }

// pick chooses between the two sides of a pair.
func pick[T any](wrong bool, right, bad T) T {
	if wrong {
		return bad
	}
	return right
}

func TestEachCheckCanFail(t *testing.T) {
	var tried []Promise
	for _, c := range slices.Concat(cases, cacheCases, detourCases, tokenCases, splitCases, lossCases) {
		tried = append(tried, c.promise)
		t.Run(c.name, func(t *testing.T) {
			right, wrong := newStory(), newStory()
			c.tell(right, false)
			c.tell(wrong, true)
			if result := Check(&right.Run); !result.OK() {
				t.Errorf("false alarm: %v", result.Violations)
			}
			result := Check(&wrong.Run)
			if result.Tally(c.promise).Broken == 0 {
				t.Errorf("want a violation of %s, got %v", c.promise, result.Violations)
			}
			t.Log(result.Violations)
		})
	}
	for _, p := range promises {
		if !slices.Contains(tried, p) {
			t.Errorf("no case breaks %s", p)
		}
	}
}

func TestViolationsAreCappedAndNamed(t *testing.T) {
	s := newStory()
	s.KeyName = func(uint32) string { return "beds:7" }
	for i := range 25 {
		s.each(get(float64(30-i), c, Garbled))
	}
	s.end(Preload, 0)
	result := Check(&s.Run)
	if len(result.Violations) != listed || result.Tally(NoPhantom).Broken != 25 {
		t.Fatalf("got %+v", result)
	}
	if text := result.Violations[0].String(); !strings.Contains(text, "key beds:7: {GET gave garbled bytes, via c, 6.000s to 6.050s") {
		t.Errorf("the earliest should come first: %s", text)
	}
}

func TestMalformedRecordsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*story){
		"no islands":        func(s *story) { s.Changes = nil },
		"a short change":    func(s *story) { s.islands(1, 0, 0) },
		"changes unordered": func(s *story) { s.splitFor(5, 3) },
		"a stranger starts": func(s *story) { s.Starts = []Start{{at(5), 9, false}} },
		"unknown node":      func(s *story) { s.each(get(1, 9, Preload)) },
		"unknown key":       func(s *story) { s.Dumps[0].Entries[0].Key = 9 },
		"a reserved ID":     func(s *story) { s.each(set(1, a, Preload)) },
		"a negative delta":  func(s *story) { s.each(incr(1, a, -1, -1)) },
		"a set counter":     func(s *story) { s.each(command(1, a, Set, count, 2, 0)) },
		"time reversed":     func(s *story) { s.each(get(2, a, Preload).until(1)) },
	} {
		s := newStory()
		s.end(Preload, 0)
		spoil(s)
		if result := Check(&s.Run); result.Tally(WellFormed).Broken != 1 {
			t.Errorf("%s: got %v", name, result.Violations)
		}
	}
}
