package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"atoll/internal/api/lua"
	"atoll/internal/api/resp"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/users"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

const (
	maxCompiledBytes = 512 << 10 // of sources
	compileSteps     = 6         // for each byte of one
	commandSteps     = 50
)

// A scriptHost runs scripts on the host's loop. Each command of one is a transaction on a connection that has no socket.
type scriptHost struct {
	conn          *conn
	clock         scriptClock
	compiled      map[string]*lua.Script // by source
	compiledBytes int
	runs          uint64 // so that scripts which write nothing draw other numbers too
	applying      bool
	wrote         bool   // the running script, or its transaction may have
	undoing       string // the refusal that has ended it; see refusal.IsOwn
}

// A scriptClock stands still during a script. It is all that a script's commands ask of their node.
type scriptClock struct {
	Backend
	now, unix int64
}

func (c *scriptClock) Times(time.Duration) (now, unix int64, guessed bool) {
	return c.now, c.unix, false
}

// NewScripts gives what one node runs scripts with while it is the host.
func NewScripts() order.Scripts { return new(scriptHost).run }

func (h *scriptHost) run(call order.ScriptCall, apply func([]record.Op) ([]record.Result, int)) (reply []byte, steps int, undoing string) {
	h.undoing = ""
	reply, steps = h.evaluate(call, apply)
	return reply, steps, h.undoing
}

func (h *scriptHost) evaluate(call order.ScriptCall, apply func([]record.Op) ([]record.Result, int)) (reply []byte, steps int) {
	if h.conn == nil {
		h.conn = &conn{server: &Server{backend: &h.clock}}
		h.conn.authed = true
	}
	source, ok := h.readBinding(call)
	if !ok {
		return errorReply(errNoScript), 0
	}
	script, rightsSteps := h.compiled[string(source)], (len(call.Match)-len(source))/4
	steps = rightsSteps + len(source)/lua.BytesPerStep
	firstSteps := steps + compileSteps*len(source)
	if script == nil {
		if steps = firstSteps; steps > call.Limit {
			return nil, 0
		}
		var refusal string
		if script, refusal = compile(string(source)); refusal != "" {
			return errorReply(refusal), steps
		}
		h.keep(string(source), script)
	}
	h.runs++
	r, env := wire.NewReader(call.Value), lua.Env{Keys: call.Keys, Seed: call.Seed + h.runs<<32}
	for r.Take(record.ScriptNameBytes); r.Len() > 0; {
		env.Args = append(env.Args, r.Bytes())
	}
	call.Keys = slices.SortedFunc(slices.Values(call.Keys), bytes.Compare)
	call.ReadOnly = call.ReadOnly || script.ReadOnly
	defer h.contain(&steps, call.Limit)
	h.wrote, env.Wrote = call.Joint, func() bool { return h.wrote }
	env.Command = func(args [][]byte, resp3 bool) ([]byte, int) {
		h.conn.out = resp.Writer{Buf: h.conn.out.Buf[:0], RESP3: resp3}
		steps := h.command(&call, args, apply)
		if reply := h.conn.out.Buf; len(reply) > 0 && reply[0] == '-' {
			if text := string(bytes.TrimSpace(reply[1:])); refusal.IsOwn(text) || onlyRedisRuns(args[0]) || selectsAnother(args) { // not even pcall catches it
				h.undoing, h.conn.out.Buf = text, nil
			}
		}
		return h.conn.out.Buf, commandSteps + rightsSteps*len(args) + steps
	}
	// Whether a script overruns should not depend on whether this host has met it before.
	reply, ran := script.Run(env, min(call.Limit-steps, order.MaxScriptSteps-firstSteps))
	return reply, steps + ran
}

const errScriptBug = "ERR the script has met a bug in Atoll: "

// contain makes an error of a panic, or one script that an app retries could end every host in turn.
// One in the sequencer leaves its state unknown, and goes on.
func (h *scriptHost) contain(steps *int, limit int) {
	if h.applying {
		return
	}
	if r := recover(); r != nil {
		h.undoing, *steps = fmt.Sprint(errScriptBug, r), limit
	}
}

// readBinding takes in what conn.binding wrote.
func (h *scriptHost) readBinding(call order.ScriptCall) (source []byte, ok bool) {
	r := wire.NewReader(call.Match)
	source = r.Bytes()
	h.clock.now, h.clock.unix, h.conn.user = call.Now, r.Int(), nil
	if guessed := r.Bool(); !guessed {
		h.clock.unix += call.Now
	}
	if r.Len() > 0 {
		h.conn.user = users.ReadRights(r)
	}
	return source, r.Done() == nil
}

func (h *scriptHost) keep(source string, script *lua.Script) {
	size := len(source) + record.ScriptNameBytes
	if h.compiledBytes += size; h.compiled == nil || h.compiledBytes > maxCompiledBytes {
		h.compiled, h.compiledBytes = map[string]*lua.Script{}, size
	}
	h.compiled[source] = script
}

func errorReply(text string) []byte {
	var out resp.Writer
	out.Error(text)
	return out.Buf
}

// command runs one for a script whose keys are sorted, and gives the cost of its ops.
func (h *scriptHost) command(script *order.ScriptCall, args [][]byte, apply func([]record.Op) ([]record.Result, int)) (steps int) {
	var tx transaction
	if refusal := h.prepare(&tx, script, args); refusal != "" {
		h.conn.out.Error(refusal)
		return 0
	}
	var results []record.Result
	if h.conn.fromUnix(tx.ops); len(tx.ops) > 0 {
		h.applying, h.wrote = true, h.wrote || tx.commands[0].cmd.kind == write
		results, steps = apply(tx.ops)
		h.applying = false
	}
	if len(results) == len(tx.ops) {
		tx.commands[0].answerSaved(h.conn, tx.ops, results)
	}
	return steps
}

func (h *scriptHost) prepare(tx *transaction, script *order.ScriptCall, args [][]byte) (refusal string) {
	switch cmd := find(args[0]); {
	case cmd == nil && refusedByDesign(args[0]) == "":
		return "ERR Unknown command called from script"
	case cmd == nil:
	case !cmd.takes(args):
		return "ERR Wrong number of args calling command from script"
	case !cmd.runsInScripts():
		return errNotInScript
	}
	cmd, refusal := lookup(args)
	if refusal != "" {
		return refusal
	}
	if u := h.conn.user; u != nil {
		if refusal = refusalFor(u, cmd, args); refusal != "" {
			return "ERR ACL failure in script: " + strings.TrimPrefix(refusal, "NOPERM ")
		}
	}
	if script.ReadOnly && cmd.kind == write {
		return "ERR Write commands are not allowed from read-only scripts."
	}
	refusal = tx.add(h.conn, cmd, args, maxTransactionBytes)
	for i := range tx.ops {
		key := record.Owner(tx.ops[i].Key)
		if _, declared := slices.BinarySearchFunc(script.Keys, key, bytes.Compare); !declared {
			return "ERR " + phrase.OnlyItsKeys + ", and '" + excerpt(key) + "' is not one"
		}
	}
	if slices.ContainsFunc(args, func(arg []byte) bool { return len(arg) > clientLimits.ArgBytes }) {
		return limitError(resp.ErrArgTooLarge)
	}
	return strings.Replace(refusal, "transaction too large", "command too large", 1)
}

const errNotInScript = "ERR This command is not allowed from script"

// runsInScripts holds for Redis's commands on the keys that they name. LCS would take too long.
func (cmd *command) runsInScripts() bool {
	if cmd.kind == plain {
		return cmd.name == "time" || cmd.name == "ping" || cmd.name == "echo" || cmd.name == "select"
	}
	return (cmd.kind == read || cmd.ops != nil) && cmd.query == nil && cmd.history == nil && cmd.reply != scriptReply && cmd.name != "lcs" && !strings.HasPrefix(cmd.name, "atoll.")
}

// redisOnlyInScripts are the other commands that Redis lets a script call.
var redisOnlyInScripts = strings.Fields(`bitcount bitfield bitfield_ro bitop bitpos cluster command dbsize dump flushall flushdb getbit info keys lastsave lcs memory migrate move object
	pfadd pfcount pfmerge publish pubsub randomkey restore scan setbit slowlog sort sort_ro spublish swapdb wait waitaof`)

// onlyRedisRuns reports whether a script may call a command in Redis, and not here.
func onlyRedisRuns(name []byte) bool {
	cmd := find(name)
	return (cmd == nil || !cmd.runsInScripts()) && (named(name, redisOnlyInScripts...) || refusedByDesign(name) != "")
}

// scriptable lists the names of those.
var scriptable = sync.OnceValue(func() (names []string) {
	for _, cmd := range commands {
		if cmd.runsInScripts() {
			names = append(names, cmd.name)
			for _, sub := range subcommands[cmd.name] {
				names = append(names, cmd.name+"|"+sub)
			}
		}
	}
	return names
})
