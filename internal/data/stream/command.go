package stream

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"strings"

	"atoll/internal/data/record"
)

const (
	errSyntax     = "ERR syntax error"
	errNotInteger = "ERR value is not an integer or out of range"
	errID         = "ERR Invalid stream ID specified as stream command argument"
)

// A Command has had its arguments read.
type Command func(*stream)

// Parse reads a command on one stream. It trusts the caller to have checked how many arguments there are at the least.
func Parse(args [][]byte) (_ Command, refusal string) {
	a := &arguments{rest: args}
	var parse func(*arguments) Command
	switch a.name = strings.ToLower(a.text()); a.name {
	case "xadd":
		parse = parseAdd
	case "xtrim":
		parse = parseTrim
	case "xdel":
		parse = parseDelete
	case "xlen":
		parse = func(*arguments) Command { return func(s *stream) { s.int(s.Scored()) } }
	case "xrange", "xrevrange":
		parse = parseRange
	case "xack":
		parse = parseAck
	case "xpending":
		parse = parsePending
	case "xclaim":
		parse = parseClaim
	case "xautoclaim":
		parse = parseAutoClaim
	case "xread", "xreadgroup":
		return a.done(parseRead(a))
	case checkCommand:
		group := a.label()
		return a.done(func(s *stream) { s.lacks(NoRows); s.neededGroup(group, inReading) })
	case "xgroup":
		return a.done(parseGroup(a))
	case "xinfo":
		return a.done(parseInfo(a))
	default:
		return nil, errSyntax
	}
	a.next() // the key
	return a.done(parse(a))
}

// Run runs a packed command. It takes what it has used from the Work of rows.
func Run(packed []byte, rows *Rows) *Outcome {
	command, refusal := Parse(Unpack(packed))
	if refusal != "" {
		return &Outcome{Reply: Reply{Refusal: refusal}}
	}
	return command.on(rows)
}

func (c Command) on(rows *Rows) *Outcome {
	s := &stream{Rows: rows, Outcome: Outcome{Event: record.StreamTended}}
	work := rows.Work
	s.lacks(NeededRows)
	c(s)
	s.Looked = work - rows.Work
	s.TooLarge = s.TooLarge || s.overspent()
	return &s.Outcome
}

// arguments keeps the first refusal, so a parser need not stop at one.
type arguments struct {
	name    string
	rest    [][]byte
	refusal string
}

func (a *arguments) done(c Command) (Command, string) {
	if len(a.rest) > 0 {
		a.refuse(errSyntax)
	}
	return c, a.refusal
}

func (a *arguments) refuse(why string) { a.refusal, a.rest = cmp.Or(a.refusal, why), nil }

func (a *arguments) require(holds bool, why string) {
	if !holds {
		a.refuse(why)
	}
}

// arity requires that from least to most arguments are left.
func (a *arguments) arity(least, most int) {
	if len(a.rest) < least || len(a.rest) > most {
		a.refuse("ERR wrong number of arguments for '" + a.name + "' command")
	}
}

func (a *arguments) next() (arg []byte) {
	if a.require(len(a.rest) > 0, errSyntax); len(a.rest) > 0 {
		arg, a.rest = a.rest[0], a.rest[1:]
	}
	return arg
}

func (a *arguments) text() string { return string(a.next()) }

// option takes the next argument if it is that word, and so many more follow.
func (a *arguments) option(word string, more int) bool {
	is := len(a.rest) > more && len(a.rest[0]) == len(word) && bytes.EqualFold(a.rest[0], []byte(word))
	if is {
		a.rest = a.rest[1:]
	}
	return is
}

func (a *arguments) integer(ifNot string) int64 {
	n, ok := record.ParseInt(a.next())
	a.require(ok, ifNot)
	return n
}

// count is 0 for a negative one.
func (a *arguments) count() int { return int(min(max(a.integer(errNotInteger), 0), math.MaxInt32)) }

// label is the name of a group or a consumer.
func (a *arguments) label() string {
	name := a.text()
	if len(name) > maxNameBytes {
		a.refuse(fmt.Sprintf("ERR name too large: the limit for a group or a consumer is %d bytes", maxNameBytes))
	}
	return name
}

func (a *arguments) id() ID {
	id, ok := parseID(a.text(), 0)
	a.require(ok, errID)
	return id
}

func (a *arguments) ids() (ids []ID) {
	for len(a.rest) > 0 {
		ids = append(ids, a.id())
	}
	return ids
}

func (a *arguments) start() ID { return a.bound("start", 0, lastID, ID.next) }
func (a *arguments) end() ID   { return a.bound("end", math.MaxUint64, ID{}, ID.previous) }

// bound gives the first or last ID that a range includes.
func (a *arguments) bound(which string, seq uint64, furthest ID, inward func(ID) ID) ID {
	if a.option("-", 0) {
		return ID{}
	} else if a.option("+", 0) {
		return lastID
	}
	text, open := strings.CutPrefix(a.text(), "(")
	id, ok := parseID(text, seq)
	if a.require(ok, errID); !open {
		return id
	}
	a.require(id != furthest, "ERR invalid "+which+" ID for the interval")
	return inward(id)
}

// subcommand makes the next argument part of the name. It gives that in lower case, and the refusals for it and for its options.
func (a *arguments) subcommand() (sub, unknown, badOption string) {
	given, help := a.text(), "'. Try "+strings.ToUpper(a.name)+" HELP."
	given = given[:min(len(given), 128)]
	sub = strings.ToLower(given)
	a.name += "|" + sub
	return sub, "ERR unknown subcommand '" + given + help, "ERR unknown subcommand or wrong number of arguments for '" + given + help
}
