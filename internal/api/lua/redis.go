package lua

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"atoll/internal/api/resp"
)

const maxReplyDepth = 100

// Env is all that a script can reach.
type Env struct {
	Keys, Args [][]byte
	Seed       uint64 // of math.random
	// Command runs one, and gives its reply, which need last only until the next. With no reply the script ends.
	Command func(args [][]byte, resp3 bool) (reply []byte, steps int)
	// Wrote, which may be nil, reports whether any command has been a write.
	Wrote func() bool
}

// NameOf is what EVALSHA calls a script.
func NameOf(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

// Run gives the script's reply in RESP3, or nil if a command has ended it, or it would take more than so many steps, or its writes must be undone.
func (s *Script) Run(env Env, limit int) (reply []byte, steps int) {
	env.Seed = rand.NewPCG(env.Seed, 0).Uint64() // or near seeds would draw alike
	m, out := &machine{Env: env, left: limit}, resp.Writer{RESP3: true}
	defer func() {
		if steps = limit - max(m.left, 0); m.stopped {
			_ = recover().(stop)
		}
	}()
	m.keys, m.argv = m.tableOf(env.Keys), m.tableOf(env.Args)
	if caught := m.try(func() { m.reply(&out, nth(m.call(s.main(&frame{machine: m})), 0), 0) }); caught != nil {
		if m.refused && m.Wrote != nil && m.Wrote() {
			m.stop()
		}
		text, ok := m.toText(caught.value)
		if ok {
			text = "ERR " + text
		} else if text, ok = m.fieldOf(caught.value, "err").(string); !ok {
			text = "ERR unknown error"
		}
		m.spendBytes(8 * len(text))
		out.Buf = nil
		out.Error(fmt.Sprintf("%s script: on @%s:%d.", text, chunkName, m.line))
	}
	return out.Buf, 0
}

func (m *machine) tableOf(texts [][]byte) *table {
	values := make([]value, len(texts))
	for i, text := range texts {
		m.spendBytes(len(text))
		values[i] = string(text)
	}
	return m.newTable(values...)
}

func (m *machine) fieldOf(v value, name string) value {
	if t, ok := v.(*table); ok {
		return m.get(t, name)
	}
	return nil
}

func redisLibrary() *table {
	return library(builtins{
		"pcall": func(a arguments) []value { return list(command(a)) },
		"call": func(a arguments) []value {
			v := command(a)
			if a.fieldOf(v, "err") != nil {
				panic(failure{v})
			}
			return list(v)
		},
		"sha1hex": func(a arguments) []value {
			if len(a.values) != 1 {
				panic(failure{"wrong number of arguments"})
			}
			text, _ := a.toText(a.at(0))
			a.spend(numberSteps + len(text)/4)
			return list(NameOf([]byte(text)))
		},
		"status_reply": replyOf("ok", func(text string) string { return text }),
		"error_reply": replyOf("err", func(text string) string {
			if text = strings.Trim(strings.TrimPrefix(text, "-"), "\r\n"); !strings.Contains(text, " ") {
				return "ERR " + text
			}
			return text
		}),
		"setresp": func(a arguments) []value {
			if a.resp3 = a.integer(0) == 3; !a.resp3 && a.integer(0) != 2 {
				panic(failure{"RESP version must be 2 or 3."})
			}
			return nil
		},
		"log":                func(arguments) []value { return nil }, // an app does not write to the host's log
		"replicate_commands": func(arguments) []value { return list(true) },
	}, field{"LOG_DEBUG", 0.0}, field{"LOG_VERBOSE", 1.0}, field{"LOG_NOTICE", 2.0}, field{"LOG_WARNING", 3.0})
}

func replyOf(kind string, tidy func(string) string) func(arguments) []value {
	return func(a arguments) []value {
		text, ok := a.at(0).(string)
		if a.spendBytes(2 * len(text)); !ok || len(a.values) != 1 {
			return list(a.tableWith("err", "ERR wrong number or type of arguments"))
		}
		return list(a.tableWith(kind, tidy(text)))
	}
}

func command(a arguments) value {
	if len(a.values) == 0 {
		return a.tableWith("err", "ERR Please specify at least one argument for this call")
	}
	args := make([][]byte, len(a.values))
	for i, v := range a.values {
		text, ok := v.(string)
		if n, isNumber := v.(float64); isNumber {
			text = a.exactText(n)
		} else if !ok {
			return a.tableWith("err", "ERR Command arguments must be strings or integers")
		}
		a.spend(8 + 2*len(text)/BytesPerStep + readingSteps(text))
		args[i] = []byte(text)
	}
	reply, steps := a.Command(args, a.resp3)
	if a.spend(steps + len(reply)/BytesPerStep); len(reply) == 0 {
		a.stop()
	}
	return a.fromReply(&reply)
}

// fromReply takes one value off a reply.
func (m *machine) fromReply(reply *[]byte) value {
	m.spend(elementSteps)
	switch mark, n, text := resp.Take(reply); mark {
	case '+':
		return m.tableWith("ok", string(text))
	case '-':
		return m.tableWith("err", string(text))
	case ':':
		return float64(n)
	case '$':
		return string(text)
	case ',':
		number, _ := m.toNumber(string(text))
		return m.tableWith("double", number)
	case '*':
		values := make([]value, n)
		for i := range values {
			values[i] = m.fromReply(reply)
		}
		return m.newTable(values...)
	case '%':
		t := m.newTable()
		for range n {
			m.set(t, m.fromReply(reply), m.fromReply(reply))
		}
		return m.tableWith("map", t)
	case '~':
		t := m.newTable()
		for range n {
			m.set(t, m.fromReply(reply), true)
		}
		return m.tableWith("set", t)
	}
	if m.resp3 {
		return nil
	}
	return false
}

func (m *machine) reply(out *resp.Writer, v value, depth int) {
	switch m.spend(elementSteps); v := v.(type) {
	case float64:
		out.Int(truncated(v))
	case string:
		m.spendBytes(3 * len(v))
		out.Text(v)
	case *table:
		if depth == maxReplyDepth {
			m.refuse("the reply has more than %d levels", maxReplyDepth)
		}
		m.replyTable(out, v, depth+1)
	case bool:
		if m.resp3 {
			out.Bool(v)
		} else if v {
			out.Int(1)
		} else {
			out.Null()
		}
	default:
		out.Null()
	}
}

func (m *machine) replyTable(out *resp.Writer, t *table, depth int) {
	var values []value
	if text, ok := m.get(t, "err").(string); ok {
		m.spendBytes(8 * len(text))
		out.Error(text)
	} else if text, ok := m.get(t, "ok").(string); ok {
		m.spendBytes(8 * len(text))
		out.Status(text)
	} else if n, ok := m.get(t, "double").(float64); ok {
		out.Double(m.exactText(n))
	} else if digits, ok := m.get(t, "big_number").(string); ok {
		m.spendBytes(8 * len(digits))
		out.BigNumber(digits)
	} else if format, text, ok := m.verbatim(t); ok {
		m.spendBytes(3 * len(text))
		out.VerbatimAs(format, text)
	} else if pairs, ok := m.get(t, "map").(*table); ok {
		values = m.flatten(pairs, 2)
		out.Map(len(values) / 2)
	} else if members, ok := m.get(t, "set").(*table); ok {
		values = m.flatten(members, 1)
		out.Set(len(values))
	} else {
		for len(values) < len(t.array) && t.array[len(values)] != nil {
			values = t.array[:len(values)+1]
		}
		m.spend(len(values))
		out.Array(len(values))
	}
	for _, v := range values {
		m.reply(out, v, depth)
	}
}

func (m *machine) verbatim(t *table) (format, text string, ok bool) {
	fields := m.get(t, "verbatim_string")
	format, hasFormat := m.fieldOf(fields, "format").(string)
	text, ok = m.fieldOf(fields, "string").(string)
	return format, text, ok && hasFormat
}

// flatten lists a table's keys, each with its value if width is 2.
func (m *machine) flatten(t *table, width int) (values []value) {
	for pair := m.next(t, nil); pair[0] != nil; pair = m.next(t, pair[0]) {
		m.spend(2 * elementSteps)
		values = append(values, pair[:width]...)
	}
	return values
}

// exactText loses no digit, unlike tostring.
func (m *machine) exactText(n float64) string {
	if whole := truncated(n); float64(whole) == n {
		return strconv.FormatInt(whole, 10)
	} else if size := math.Abs(n); size >= 1e-6 && size < 1<<63 {
		m.spend(numberSteps)
		return strconv.FormatFloat(n, 'f', -1, 64)
	}
	return strings.Replace(m.numberText(n, -1), "e-0", "e-", 1)
}
