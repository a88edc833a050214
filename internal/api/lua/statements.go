package lua

import "github.com/yuin/gopher-lua/ast"

// An exit is how a statement has ended.
type exit uint8

const (
	wentOn exit = iota
	broke
	returned
)

// ofLoop is the exit of a loop that e has ended.
func (e exit) ofLoop() exit {
	if e == broke {
		return wentOn
	}
	return e
}

type statement func(*frame) exit

// block pays for each statement's nodes before it runs.
func (s *scope) block(body []ast.Stmt) statement {
	type priced struct {
		run         statement
		line, nodes int
	}
	steps, inSight, nodes := make([]priced, len(body)), len(s.locals), s.nodes
	for i, node := range body {
		s.nodes = 0
		run := s.statement(node)
		steps[i] = priced{run, node.Line(), s.nodes}
	}
	s.locals, s.nodes = s.locals[:inSight], nodes
	return func(f *frame) exit {
		f.spend(1)
		for _, step := range steps {
			f.line = step.line
			f.spend(step.nodes)
			if e := step.run(f); e != wentOn {
				return e
			}
		}
		return wentOn
	}
}

func (s *scope) statement(node ast.Stmt) statement {
	s.enter(node)
	defer s.leave()
	switch n := node.(type) {
	case *ast.LocalAssignStmt:
		return s.local(n)
	case *ast.AssignStmt:
		if len(n.Lhs) == 1 && len(n.Rhs) == 1 {
			return assignOne(s.target(n.Lhs[0]), s.expression(n.Rhs[0]))
		}
		return s.assignSeveral(n)
	case *ast.FuncDefStmt:
		if n.Name.Func != nil {
			return assignOne(s.target(n.Name.Func), s.function(n.Func))
		}
		return assignOne(s.target(&ast.AttrGetExpr{Object: n.Name.Receiver, Key: &ast.StringExpr{Value: n.Name.Method}}), s.function(n.Func, "self"))
	case *ast.FuncCallStmt:
		call := s.call(n.Expr.(*ast.FuncCallExpr))
		return func(f *frame) exit { call(f); return wentOn }
	case *ast.DoBlockStmt:
		return s.block(n.Stmts)
	case *ast.IfStmt:
		test, then, otherwise := s.expression(n.Condition), s.block(n.Then), s.block(n.Else)
		return func(f *frame) exit {
			if isTrue(test(f)) {
				return then(f)
			}
			return otherwise(f)
		}
	case *ast.WhileStmt:
		return s.forever(append([]ast.Stmt{breakIf(&ast.UnaryNotOpExpr{Expr: n.Condition}, n.Line())}, n.Stmts...))
	case *ast.RepeatStmt:
		return s.forever(append(n.Stmts, breakIf(n.Condition, n.Condition.Line())))
	case *ast.NumberForStmt:
		return s.count(n)
	case *ast.GenericForStmt:
		return s.iterate(n)
	case *ast.ReturnStmt:
		results := s.list(n.Exprs)
		return func(f *frame) exit { f.results = results(f); return returned }
	case *ast.BreakStmt:
		if s.loops == 0 {
			reject(n.Line(), "no loop to break")
		}
		return func(*frame) exit { return broke }
	}
	reject(node.Line(), "Lua 5.1 has no goto")
	return nil
}

func (s *scope) local(n *ast.LocalAssignStmt) statement {
	// Only "local function" has a last line. That function can see itself.
	if len(n.Exprs) == 1 && n.LastLine() != 0 {
		bind := s.declare(n.Names...)
		set := assignOne(s.target(&ast.IdentExpr{Value: n.Names[0]}), s.expression(n.Exprs[0]))
		return func(f *frame) exit { bind(f, nil); return set(f) }
	}
	values := s.list(n.Exprs)
	bind := s.declare(n.Names...)
	return func(f *frame) exit { bind(f, values(f)); return wentOn }
}

// A target is a variable, or else a key of a table.
type target struct {
	variable    cell
	object, key expression
}

func (s *scope) target(node ast.Expr) target {
	switch n := node.(type) {
	case *ast.IdentExpr:
		if variable := s.find(n.Value); variable != nil {
			return target{variable: variable}
		}
		return target{nil, constant(globals()), constant(n.Value)}
	case *ast.AttrGetExpr:
		return target{nil, s.expression(n.Object), s.expression(n.Key)}
	}
	reject(node.Line(), "syntax error")
	return target{}
}

func (t target) locate(f *frame) (object, key value) {
	if t.variable != nil {
		return nil, nil
	}
	return t.object(f), t.key(f)
}

func (t target) store(f *frame, object, key, v value) {
	if t.variable != nil {
		*t.variable(f) = v
	} else {
		f.assign(object, key, v)
	}
}

func assignOne(t target, source expression) statement {
	return func(f *frame) exit {
		object, key := t.locate(f)
		t.store(f, object, key, source(f))
		return wentOn
	}
}

func (s *scope) assignSeveral(n *ast.AssignStmt) statement {
	var targets []target
	for _, node := range n.Lhs {
		targets, s.nodes = append(targets, s.target(node)), s.nodes+2
	}
	sources := s.list(n.Rhs)
	return func(f *frame) exit {
		places := make([][2]value, len(targets))
		for i, t := range targets {
			places[i][0], places[i][1] = t.locate(f)
		}
		values := sources(f)
		for i := len(targets) - 1; i >= 0; i-- {
			targets[i].store(f, places[i][0], places[i][1], nth(values, i))
		}
		return wentOn
	}
}

func breakIf(condition ast.Expr, line int) ast.Stmt {
	n := &ast.IfStmt{Condition: condition, Then: []ast.Stmt{&ast.BreakStmt{}}}
	n.SetLine(line)
	return n
}

// loop gives one round, with new variables that have the values given.
func (s *scope) loop(body []ast.Stmt, names ...string) (bind func(*frame, []value), round statement) {
	inSight := len(s.locals)
	s.loops++
	bind = s.declare(names...)
	round = s.block(body)
	s.locals, s.loops = s.locals[:inSight], s.loops-1
	return bind, round
}

func (s *scope) forever(body []ast.Stmt) statement {
	_, round := s.loop(body)
	return func(f *frame) exit {
		for {
			if e := round(f); e != wentOn {
				return e.ofLoop()
			}
		}
	}
}

func (s *scope) count(n *ast.NumberForStmt) statement {
	first, last, step := s.expression(n.Init), s.expression(n.Limit), constant(1.0)
	if n.Step != nil {
		step = s.expression(n.Step)
	}
	counter, closures := len(s.locals), s.closures
	bind, round := s.loop(n.Stmts, n.Name)
	mayBeCaptured := s.closures > closures
	return func(f *frame) exit {
		number := func(e expression, what string) float64 {
			x, ok := f.toNumber(e(f))
			if !ok {
				f.fail("'for' %s must be a number", what)
			}
			return x
		}
		i, to, by, current := number(first, "initial value"), number(last, "limit"), number(step, "step"), list(nil)
		for bound := false; by > 0 && i <= to || by <= 0 && i >= to; i += by {
			if current[0] = i; bound && !mayBeCaptured { // then no round can tell that it has the last one's variable
				f.spend(1)
				*f.locals[counter] = current[0]
			} else {
				bind(f, current)
				bound = true
			}
			if e := round(f); e != wentOn {
				return e.ofLoop()
			}
		}
		return wentOn
	}
}

func (s *scope) iterate(n *ast.GenericForStmt) statement {
	start := s.list(n.Exprs)
	bind, round := s.loop(n.Stmts, n.Names...)
	return func(f *frame) exit {
		given := start(f)
		for last := nth(given, 2); ; {
			values := f.call(nth(given, 0), nth(given, 1), last)
			if last = nth(values, 0); last == nil {
				return wentOn
			}
			bind(f, values)
			if e := round(f); e != wentOn {
				return e.ofLoop()
			}
		}
	}
}
