package server

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"atoll/internal/api/lua"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// The app's node keeps scripts by name, and sends the source with each run. So a new host needs none. The host's part is in script_host.go.

var scriptCommands = []*command{
	{name: "eval", arity: -3, kind: write, adds: true, ops: evalOps(record.Declare, false), reply: scriptReply, summary: "Runs a Lua script, as one write."},
	{name: "evalsha", arity: -3, kind: write, adds: true, ops: evalOps(record.Declare, true), reply: scriptReply, summary: "Is EVAL for a script that this node has."},
	{name: "eval_ro", arity: -3, kind: write, ops: evalOps(record.Read, false), reply: scriptReply, summary: "Is EVAL for a script that only reads."},
	{name: "evalsha_ro", arity: -3, kind: write, ops: evalOps(record.Read, true), reply: scriptReply, summary: "Is EVALSHA for a script that only reads."},
	{name: "script", arity: -2, kind: barrier, run: (*conn).script, summary: "Loads, looks for or drops this node's scripts."},
}

var scriptReply = &wording{'-', func(c *conn, results []record.Result) {
	reply := results[len(results)-1].Old
	for _, code := range []string{"-TRYAGAIN", "-UNCERTAIN", "-STALE", "-NOAUTH", "-WRONGPASS", "-NOPERM"} { // a client would send the script again, though it has run
		if bytes.HasPrefix(reply, []byte(code)) {
			reply = append([]byte("-ERR "), reply[1:]...)
		}
	}
	c.out.Relay(reply)
}}

const (
	errNoScript = "NOSCRIPT No matching script."
	// A longer source takes a while to check.
	shortScriptBytes = 4 << 10
)

var errScriptTooLarge = fmt.Sprintf("ERR command too large: the limit is %d bytes, with the source of its scripts", maxTransactionBytes)

// evalOps gives a Script whose Value has its name and arguments. Until bindScripts, its Match is the source, or nil if that was not given.
func evalOps(access record.Kind, byName bool) opsMaker {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		keys, ok := record.ParseInt(args[2])
		op := record.Op{Kind: record.Script, Delta: keys}
		switch {
		case byName && len(args[1]) != record.ScriptNameBytes:
			return nil, errNoScript
		case !ok:
			return nil, errNotInteger
		case keys < 0:
			return nil, "ERR Number of keys can't be negative"
		case keys > int64(len(args)-3):
			return nil, "ERR Number of keys can't be greater than number of args"
		case byName:
			op.Value = scriptName(args[1])
		default:
			op.Value, op.Match = []byte(lua.NameOf(args[1])), append([]byte{}, args[1]...)
		}
		if access == record.Declare {
			op.Cond = record.Derived
		}
		for _, key := range args[3 : 3+keys] {
			ops, op.Key = append(ops, record.Op{Kind: access, Key: key}), key
		}
		for _, arg := range args[3+keys:] {
			op.Value = wire.AppendBytes(op.Value, arg)
		}
		return record.Group(append(ops, op)), ""
	}
}

// scriptName is a name as the node keeps it. It has the length of the one given.
func scriptName(given []byte) []byte {
	if name := bytes.ToLower(given); len(name) == len(given) {
		return name
	}
	return bytes.Clone(given)
}

// bindScripts gives the first op of each script what the host needs to run it.
// Like fromUnix, it comes after an ID's digest.
func (c *conn) bindScripts(k *call, ops []record.Op) (refusal string) {
	var bound []*record.Op
	for i := range ops {
		op := &ops[i]
		if op.Kind != record.Script {
			continue
		}
		source, refusal := c.findScript(string(op.ScriptName()), op.Match)
		switch op.Match = nil; {
		case refusal != "" && !k.isTransaction(): // whose other commands still run, so the host gives this error
			return refusal
		case refusal != errNoScript && !slices.ContainsFunc(bound, op.SameScript):
			op.Match, bound = c.binding(source), append(bound, op)
		}
	}
	size := 0
	for i := 0; bound != nil && i < len(ops); i++ {
		if size += ops[i].Size(); size > maxTransactionBytes {
			return errScriptTooLarge
		}
	}
	return ""
}

// binding has a source, how this node tells Unix time, and the rights of a user that lacks some.
func (c *conn) binding(source string) []byte {
	now, unix, guessed := c.server.backend.Times(c.now)
	if !guessed {
		unix -= now
	}
	b := unlimitedBinding(source, unix, guessed)
	if c.user.Unlimited {
		return b
	}
	return c.user.AppendRights(b, scriptable())
}

func unlimitedBinding(source string, unix int64, guessed bool) []byte {
	return wire.AppendBool(wire.AppendInt(wire.AppendBytes(nil, source), unix), guessed)
}

// findScript takes in a source that is given, new and good.
func (c *conn) findScript(name string, given []byte) (source, refusal string) {
	s := &c.server.scripts
	if source, ok := s.get(name); ok {
		return source, ""
	} else if given == nil {
		return "", errNoScript
	}
	if source = string(given); len(source) > shortScriptBytes {
		c.leave()
	}
	if _, refusal = compile(source); refusal == "" {
		s.remember(name, source)
	}
	return source, refusal
}

func compile(source string) (script *lua.Script, refusal string) {
	script, err := lua.Compile(source)
	if err != nil {
		refusal = "ERR Error compiling script (new function): " + err.Error()
	}
	return script, refusal
}

func (c *conn) script(args [][]byte) {
	switch s, sub, rest := &c.server.scripts, args[1], args[2:]; {
	case named(sub, "load") && len(rest) == 1:
		name := lua.NameOf(rest[0])
		if source, refusal := c.findScript(name, append([]byte{}, rest[0]...)); refusal != "" {
			c.out.Error(refusal)
		} else if !s.load(name, source) {
			c.out.Error(fmt.Sprintf("ERR too many scripts: the limit for this node is %d bytes; SCRIPT FLUSH drops them all", s.room))
		} else {
			c.out.Text(name)
		}
	case named(sub, "exists") && len(rest) > 0:
		c.out.Array(len(rest))
		for _, name := range rest {
			_, ok := s.get(string(scriptName(name)))
			c.out.Int(int64(bit(ok)))
		}
	case named(sub, "show") && len(rest) == 1:
		if source, ok := s.get(string(scriptName(rest[0]))); ok {
			c.out.Text(source)
		} else {
			c.out.Error(errNoScript)
		}
	case isScriptFlush(args):
		s.flush()
		c.out.Status("OK")
	case named(sub, "flush"):
		c.out.Error("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
	case named(sub, "kill") && len(rest) == 0: // none outlasts its request
		c.out.Error("NOTBUSY No scripts in execution right now.")
	default:
		c.unknownSubcommand(sub)
	}
}

func (c *conn) tellTime([][]byte) {
	_, unix, _ := c.server.backend.Times(c.now)
	micros := c.server.nextMicros(unix * 1000)
	c.textList([]string{strconv.FormatInt(micros/1e6, 10), strconv.FormatInt(micros%1e6, 10)})
}

// nextMicros gives no moment twice, since scripts make names of them. It follows a clock that is set back by over a second.
func (s *Server) nextMicros(now int64) int64 {
	for {
		last, next := s.toldMicros.Load(), now
		if now <= last && last < now+1e6 {
			next = last + 1
		}
		if s.toldMicros.CompareAndSwap(last, next) {
			return next
		}
	}
}
