package lua

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

const (
	chunkName   = "user_script"
	maxNesting  = 250
	maxCaptured = 60 // as in Lua
)

// A Script has been turned into Go closures, one for each node of its syntax. It is immutable.
type Script struct {
	ReadOnly bool // by its first line
	main     expression
}

// A frame is one call of a function. Each variable has a cell of its own, which closures share.
type frame struct {
	*machine
	locals, captured []*value
	extra            []value // the arguments for ...
	results          []value
}

// A scope is a function that is being compiled.
type scope struct {
	outer    *scope
	locals   []string // those in sight, by their place in the frame
	most     int
	captured []string
	sources  []cell          // of those, in the outer function
	globals  map[string]bool // names that have been looked for in vain
	variadic bool
	loops    int
	closures int // so far
	nodes    int // of the statement so far
	nesting  int
}

type cell func(*frame) *value

// Compile gives an error in Lua's form for a bad script.
func Compile(source string) (_ *Script, err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	source, flags := cutFlags(source)
	body, err := parse.Parse(strings.NewReader(source), chunkName)
	if bad, ok := errors.AsType[*parse.Error](err); ok && bad.Pos.Line == parse.EOF {
		reject(1+strings.Count(source, "\n"), bad.Message+" near '<eof>'")
	} else if ok {
		reject(bad.Pos.Line, fmt.Sprintf("%s near '%.40s'", bad.Message, bad.Token))
	} else if err != nil {
		return nil, err
	}
	return &Script{slices.Contains(flags, "no-writes"), new(scope).function(&ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true}, Stmts: body})}, nil
}

// cutFlags takes off a first line such as "#!lua flags=no-writes".
func cutFlags(source string) (rest string, flags []string) {
	if !strings.HasPrefix(source, "#!") {
		return source, nil
	}
	line, _, _ := strings.Cut(source, "\n")
	words := strings.Fields(line)
	if words[0] != "#!lua" {
		reject(1, "the only engine is lua")
	}
	for _, word := range words[1:] {
		flags = append(flags, strings.Split(strings.TrimPrefix(word, "flags="), ",")...)
	}
	for _, flag := range flags {
		if !slices.Contains([]string{"", "no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"}, flag) {
			reject(1, fmt.Sprintf("unexpected flag '%.40s'", flag))
		}
	}
	return source[len(line):], flags
}

func reject(line int, why string) { panic(fmt.Sprintf("%s:%d: %s", chunkName, line, why)) }

// enter counts a node. The caller must leave it.
func (s *scope) enter(node ast.PositionHolder) {
	if s.nodes, s.nesting = s.nodes+1, s.nesting+1; s.nesting > maxNesting {
		reject(node.Line(), "chunk has too many syntax levels")
	}
	s.nodes += min(s.nesting/16, 1) * 16 // so deep, it takes new stack
}

func (s *scope) leave() { s.nesting-- }

// declare brings variables into sight, and gives what makes their cells.
func (s *scope) declare(names ...string) func(*frame, []value) {
	first := len(s.locals)
	if s.locals = append(s.locals, names...); len(s.locals) > maxNesting {
		reject(1, "too many local variables")
	}
	s.most = max(s.most, len(s.locals))
	return func(f *frame, values []value) {
		f.spend(len(names))
		cells := make([]value, len(names))
		copy(cells, values)
		for i := range cells {
			f.locals[first+i] = &cells[i]
		}
	}
}

// find gives nil for a global.
func (s *scope) find(name string) cell {
	for i, local := range slices.Backward(s.locals) {
		if local == name {
			return func(f *frame) *value { return f.locals[i] }
		}
	}
	i := slices.Index(s.captured, name)
	if i < 0 {
		if s.outer == nil || s.globals[name] {
			return nil
		}
		source := s.outer.find(name)
		if source == nil {
			s.globals[name] = true
			return nil
		} else if len(s.captured) == maxCaptured {
			reject(1, "a function has too many upvalues")
		}
		i, s.captured, s.sources = len(s.captured), append(s.captured, name), append(s.sources, source)
	}
	return func(f *frame) *value { return f.captured[i] }
}

func (s *scope) function(e *ast.FunctionExpr, self ...string) expression {
	s.closures++
	inner := &scope{outer: s, globals: map[string]bool{}, variadic: e.ParList.HasVargs, nesting: s.nesting + 10}
	names := append(self, e.ParList.Names...)
	bind := inner.declare(names...)
	body := inner.block(e.Stmts)
	sources, size := inner.sources, inner.most
	return func(outer *frame) value {
		outer.spend(6 + len(sources))
		captured := make([]*value, len(sources))
		for i, source := range sources {
			captured[i] = source(outer)
		}
		return &function{run: func(a arguments) []value {
			a.spend(6 + size/2)
			f := &frame{machine: a.machine, locals: make([]*value, size), captured: captured, extra: a.values[min(len(names), len(a.values)):]}
			line := f.line
			bind(f, a.values)
			body(f)
			f.line = line
			return f.results
		}}
	}
}
