package lua

import (
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

type (
	expression func(*frame) value
	several    func(*frame) []value
)

func constant(v value) expression { return func(*frame) value { return v } }

func (s *scope) expression(node ast.Expr) expression {
	s.enter(node)
	defer s.leave()
	switch n := node.(type) {
	case *ast.TrueExpr:
		return constant(true)
	case *ast.FalseExpr:
		return constant(false)
	case *ast.StringExpr:
		return constant(n.Value)
	case *ast.NumberExpr:
		return literal(n)
	case *ast.IdentExpr, *ast.AttrGetExpr:
		t := s.target(n)
		if t.variable != nil {
			return func(f *frame) value { return *t.variable(f) }
		}
		return func(f *frame) value { return f.index(t.object(f), t.key(f)) }
	case *ast.Comma3Expr:
		return firstOf(s.extra(n))
	case *ast.FuncCallExpr:
		return firstOf(s.call(n))
	case *ast.FunctionExpr:
		return s.function(n)
	case *ast.TableExpr:
		return s.table(n)
	case *ast.LogicalOpExpr:
		a, b, decisive := s.expression(n.Lhs), s.expression(n.Rhs), n.Operator == "or"
		return func(f *frame) value {
			if v := a(f); isTrue(v) == decisive {
				return v
			}
			return b(f)
		}
	case *ast.RelationalOpExpr:
		return comparison(n.Operator, s.expression(n.Lhs), s.expression(n.Rhs))
	case *ast.StringConcatOpExpr:
		a, b := s.expression(n.Lhs), s.expression(n.Rhs)
		return func(f *frame) value { return f.concat(a(f), b(f)) }
	case *ast.ArithmeticOpExpr:
		result := s.arithmetic(n)
		return func(f *frame) value { return result(f).value() }
	case *ast.UnaryMinusOpExpr:
		a, op := s.expression(n.Expr), operatorOf("")
		return func(f *frame) value { v := a(f); return f.compute(op, v, v) }
	case *ast.UnaryNotOpExpr:
		a := s.expression(n.Expr)
		return func(f *frame) value { return !isTrue(a(f)) }
	case *ast.UnaryLenOpExpr:
		return lengthOf(s.expression(n.Expr))
	}
	return constant(nil)
}

// An operand is a value on its way through arithmetic. A number takes an allocation only once it becomes a value.
type operand struct {
	number   float64
	other    value
	isNumber bool
}

func operandOf(v value) operand {
	n, isNumber := v.(float64)
	return operand{n, v, isNumber}
}

func (o operand) value() value {
	if o.isNumber && o.other == nil {
		return o.number
	}
	return o.other
}

func (s *scope) operand(node ast.Expr) func(*frame) operand {
	if n, ok := node.(*ast.ArithmeticOpExpr); ok {
		s.enter(n)
		defer s.leave()
		return s.arithmetic(n)
	}
	e := s.expression(node)
	return func(f *frame) operand { return operandOf(e(f)) }
}

func (s *scope) arithmetic(n *ast.ArithmeticOpExpr) func(*frame) operand {
	left, right, op := s.operand(n.Lhs), s.operand(n.Rhs), operatorOf(n.Operator)
	if n.Operator == "^" {
		s.nodes += preciseSteps
	}
	return func(f *frame) operand {
		a, b := left(f), right(f)
		if a.isNumber && b.isNumber {
			return operand{number: op.apply(a.number, b.number), isNumber: true}
		}
		return operandOf(f.compute(op, a.value(), b.value()))
	}
}

// literal leaves a number that may be slow to read for the run, which pays for it.
func literal(n *ast.NumberExpr) expression {
	text := n.Value
	if len(text) <= easyDigits && !strings.ContainsAny(text, "eE") {
		number, ok := parseNumber(text)
		if !ok {
			reject(n.Line(), "malformed number")
		}
		return constant(number)
	}
	return func(f *frame) value {
		number, ok := f.toNumber(text)
		if !ok {
			f.fail("malformed number")
		}
		return number
	}
}

func firstOf(values several) expression { return func(f *frame) value { return nth(values(f), 0) } }

func comparison(sign string, a, b expression) expression {
	orEqual := len(sign) == 2
	switch sign[0] {
	case '<':
		return func(f *frame) value { return f.less(a(f), b(f), orEqual) }
	case '>':
		return func(f *frame) value { first := a(f); return f.less(b(f), first, orEqual) }
	}
	return func(f *frame) value { return f.equal(a(f), b(f)) == (sign == "==") }
}

func lengthOf(a expression) expression {
	return func(f *frame) value {
		switch v := a(f).(type) {
		case string:
			return float64(len(v))
		case *table:
			return float64(len(v.array))
		default:
			f.fail("attempt to get length of a %s value", typeOf(v))
			return nil
		}
	}
}

func (s *scope) extra(n *ast.Comma3Expr) several {
	if !s.variadic {
		reject(n.Line(), "cannot use '...' outside a vararg function")
	}
	return func(f *frame) []value { return f.extra }
}

// open gives nil unless node can have any number of values.
func (s *scope) open(node ast.Expr) several {
	if n, ok := node.(*ast.FuncCallExpr); ok && !n.AdjustRet {
		s.enter(n)
		defer s.leave()
		return s.call(n)
	} else if n, ok := node.(*ast.Comma3Expr); ok && !n.AdjustRet {
		return s.extra(n)
	}
	return nil
}

// appendTo takes nil for no values.
func (rest several) appendTo(values []value, f *frame) []value {
	if rest == nil {
		return values
	}
	more := rest(f)
	f.spend(len(more))
	return append(values, more...)
}

func (s *scope) list(nodes []ast.Expr) several {
	var each []expression
	var rest several
	for i, node := range nodes {
		if i == len(nodes)-1 {
			rest = s.open(node)
		}
		if rest == nil {
			each = append(each, s.expression(node))
		}
	}
	return func(f *frame) []value {
		values := make([]value, len(each))
		for i, e := range each {
			values[i] = e(f)
		}
		return rest.appendTo(values, f)
	}
}

func (s *scope) call(n *ast.FuncCallExpr) several {
	args, line := s.list(n.Args), n.Line()
	if n.Func != nil {
		callee := s.expression(n.Func)
		return func(f *frame) []value {
			callee, args := callee(f), args(f)
			f.line = line
			return f.call(callee, args...)
		}
	}
	receiver, method := s.expression(n.Receiver), value(n.Method)
	return func(f *frame) []value {
		self := receiver(f)
		callee, args := f.index(self, method), append(list(self), args(f)...)
		f.line = line
		return f.call(callee, args...)
	}
}

func (s *scope) table(n *ast.TableExpr) expression {
	var fields [][2]expression // an element has no key
	var rest several
	for i, field := range n.Fields {
		var key expression
		if field.Key != nil {
			key = s.expression(field.Key)
		} else if s.nodes += elementSteps / 2; i == len(n.Fields)-1 {
			rest = s.open(field.Value)
		}
		if rest == nil {
			fields = append(fields, [2]expression{key, s.expression(field.Value)})
		}
	}
	return func(f *frame) value {
		var array []value
		var named []field
		for _, e := range fields {
			if e[0] == nil {
				array = append(array, e[1](f))
			} else {
				named = append(named, field{e[0](f), e[1](f)})
			}
		}
		array = rest.appendTo(array, f)
		t := f.newTable(array...)
		for _, field := range named {
			if i := position(field.key); i == 0 || i > len(array) {
				f.set(t, field.key, field.value)
			}
		}
		return t
	}
}
