package server

import (
	"bytes"
	"slices"
	"strings"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/pubsub"
	"atoll/internal/storage/store"
)

// A kind says what a command waits for, and what waits for it.
type kind uint8

const (
	plain   kind = iota // needs nothing but its turn
	read                // needs freshness and the session's token
	peek                // reads, and needs neither
	write               // needs the token, and starts ahead of its turn
	barrier             // changes how later writes are treated, so they wait for it
	resume              // a barrier if it has an argument
)

// A command is one row of the table. Arity and keys are as in Redis's COMMAND.
type command struct {
	name       string
	arity      int // arguments with the name; -n means n or more
	lastKey    int // keys are arguments 1 to this one; 0 for none, -1 for all
	kind       kind
	open       bool // allowed before AUTH
	byName     bool // no category grants it
	counts     bool // a read that needs no values
	whole      bool // a read of all keys at one instant, which names none
	adds       bool // an increment, which must not run twice
	pubsub     bool // allowed while subscribed in RESP2
	listens    bool // subscribes, and so waits for its watcher
	blocks     bool // waits until it has something to give; see blocking
	frames     bool // begins, ends or guards a transaction
	asksInside bool // a transaction that publishes
	holdsBack  bool // a transaction that later commands wait for, as for a barrier
	rides      bool // a read that has gone with the writes; see ride
	beforeKeys int  // so many of the arguments up to lastKey are no keys
	summary    string
	parts      []queued                                                      // of an ATOLL.EXEC
	query      func(c *conn, args [][]byte) (_ *store.Query, refusal string) // for a read of a listing
	history    func(args [][]byte) store.Part                                // for a read that needs the version, and so much of the conflicts
	asks       func(args [][]byte) (_ pubsub.Question, refusal string)       // for one that the broker answers
	run        func(c *conn, args [][]byte)
	ops        func(ops []record.Op, args [][]byte) (_ []record.Op, refusal string) // for writes
	reply      *wording                                                             // for some of those

	pick    func(c *conn, args [][]byte) (_ *collection.Query, refusal string) // for a read of members
	pops    func(args [][]byte) (_ pop, refusal string)                        // for one of those
	replyTo func(args [][]byte) *wording                                       // in the place of reply
	variant func(args [][]byte) *command                                       // if its options decide what kind of command it is
}

var (
	quitCommand = &command{name: "quit", arity: -1, kind: barrier, open: true, run: (*conn).ok, summary: "Closes the connection."}
	commands    []*command
	byName      = map[string]*command{}
)

// The table is filled here because COMMAND, which is in it, reads it.
func init() {
	commands = []*command{
		{name: "get", arity: 2, lastKey: 1, kind: read, run: (*conn).get, summary: "Returns a key's value."},
		{name: "mget", arity: -2, lastKey: -1, kind: read, run: (*conn).mget, summary: "Returns the values of several keys."},
		{name: "exists", arity: -2, lastKey: -1, kind: read, counts: true, run: (*conn).exists, summary: "Counts the keys that have a value."},

		{name: "atoll.get", arity: 2, lastKey: 1, kind: read, history: countOnly, run: (*conn).inspect, summary: "Returns a key's value, version and count of conflicts."},
		{name: "atoll.conflicts", arity: 2, lastKey: 1, kind: read, history: wholeList, run: (*conn).conflicts, summary: "Lists the values that lost a merge."},
		{name: "atoll.peek", arity: 2, lastKey: 1, kind: peek, run: (*conn).peek, summary: "Returns the last value known here, however old."},
		{name: "atoll.session", arity: -1, kind: resume, run: (*conn).token, summary: "Returns the session's token, after taking on the one given."},
		{name: "atoll.receipt", arity: 1, run: (*conn).lastReceipt, summary: "Says who saved this connection's last write."},
		{name: "atoll.status", arity: 1, run: (*conn).status, summary: "Describes this node and its island."},

		{name: "hello", arity: -1, kind: barrier, open: true, run: (*conn).hello, summary: "Chooses RESP2 or RESP3."},
		{name: "auth", arity: -2, kind: barrier, open: true, run: (*conn).auth, summary: "Gives the password."},
		{name: "reset", arity: 1, kind: barrier, open: true, run: (*conn).reset, summary: "Resets the connection's settings."},
		quitCommand,
		aclCommand,
		memoryCommand,
		{name: "ping", arity: -1, run: (*conn).ping, summary: "Answers PONG."},
		{name: "echo", arity: 2, run: (*conn).echo, summary: "Returns its argument."},
		{name: "time", arity: 1, run: (*conn).tellTime, summary: "Returns the Unix time."},
		{name: "select", arity: 2, run: (*conn).selectDB, summary: "Accepts database 0, the only one."},
		{name: "readonly", arity: 1, run: (*conn).ok, summary: "Changes nothing, since every node serves reads."},
		{name: "readwrite", arity: 1, run: (*conn).ok, summary: "Changes nothing, since every node takes writes."},
		{name: "client", arity: -2, run: (*conn).client, summary: "Names the connection, or lists or ends this node's."},
		{name: "slowlog", arity: -2, run: (*conn).slowlog, summary: "Lists this node's latest slow commands."},
		{name: "command", arity: -1, run: (*conn).describe, summary: "Describes commands."},
		{name: "config", arity: -2, run: (*conn).config, summary: "Returns settings, or changes one of a few."},
		{name: "info", arity: -1, run: (*conn).info, summary: "Returns facts and figures about this node."},
	}
	commands = append(commands, writeCommands...)
	commands = slices.Concat(commands, scanCommands, subscribeCommands, publishCommands, watchCommands)
	commands = slices.Concat(commands, operatorCommands, carryCommands, restoreCommands, expiryCommands, stringCommands, keyCommands, multiCommands, flushCommands, shareCommands)
	commands = slices.Concat(commands, hashCommands, setCommands, sortedSetCommands, listCommands, geoCommands, memberCommands, streamCommands, scriptCommands)
	for _, cmd := range commands {
		byName[cmd.name] = cmd
	}
}

// find returns the command of that name in any case, or nil.
func find(name []byte) *command {
	var lower [24]byte
	if len(name) > len(lower) {
		return nil
	}
	for i, char := range name {
		if 'A' <= char && char <= 'Z' {
			char += 'a' - 'A'
		}
		lower[i] = char
	}
	return byName[string(lower[:len(name)])]
}

// lookup returns the command that args call for, or the error to answer with.
func lookup(args [][]byte) (*command, string) { return resolve(find(args[0]), args) }

// A finder is find for one connection, which mostly repeats its last command.
type finder struct {
	cmd    *command
	name   [15]byte
	length uint8
}

func (f *finder) find(name []byte) *command {
	if len(name) > len(f.name) {
		return find(name)
	}
	if string(name) != string(f.name[:f.length]) {
		f.cmd, f.length = find(name), uint8(copy(f.name[:], name))
	}
	return f.cmd
}

// resolve is lookup, given what find makes of the name.
func resolve(cmd *command, args [][]byte) (_ *command, refusal string) {
	if cmd == nil {
		if refusal = refusedByDesign(args[0]); refusal != "" {
			return nil, refusal
		}
		var start strings.Builder
		for _, arg := range args[1:] {
			if start.Len() < 128 {
				start.WriteString("'" + excerpt(arg) + "' ")
			}
		}
		return nil, "ERR unknown command '" + excerpt(args[0]) + "', with args beginning with: " + start.String()
	}
	if !cmd.takes(args) {
		return nil, arityError(cmd.name)
	}
	if cmd.name == neverSettled.name && string(args[1]) == resentID {
		return neverSettled, ""
	}
	if cmd == packedCommand {
		return unpack(args)
	}
	if cmd.variant != nil {
		cmd = cmd.variant(args)
	}
	for _, key := range cmd.keysOf(args) {
		if len(key) > record.MaxKeyBytes {
			return nil, errKeyTooLarge
		} else if record.IsRow(key) {
			return nil, errReservedKey
		}
	}
	return cmd, ""
}

func (cmd *command) takes(args [][]byte) bool {
	return len(args) == cmd.arity || cmd.arity <= 0 && len(args) >= -cmd.arity
}

func (cmd *command) keysOf(args [][]byte) [][]byte {
	if cmd.whole {
		return [][]byte{{}} // a fetch needs one
	}
	if cmd.lastKey < 0 {
		return args[1:]
	}
	return args[1+cmd.beforeKeys : 1+cmd.lastKey]
}

func arityError(name string) string {
	return "ERR wrong number of arguments for '" + name + "' command"
}

// named reports whether arg is one of names, in any case.
func named(arg []byte, names ...string) bool {
	for _, name := range names {
		if len(arg) == len(name) && bytes.EqualFold(arg, []byte(name)) {
			return true
		}
	}
	return false
}

// excerpt is as much of a client's text as an error quotes.
func excerpt(arg []byte) string { return string(arg[:min(len(arg), 128)]) }
