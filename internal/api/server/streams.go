package server

import (
	"slices"
	"strings"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/stream"
)

// These are Redis's streams; for a client whose input is one, see stream.go. Package stream reads the arguments, and makes the reply.
var streamCommands = []*command{
	writing("xadd", -5, streamOps(record.AddEntry, 1), streamReply('$'), "Adds an entry to a stream, and returns its ID. Options: NOMKSTREAM, MAXLEN, MINID, LIMIT.").unrepeatable(),
	writing("xdel", -3, streamOps(record.OnStream, 1), streamReply(':'), "Removes entries."),
	writing("xtrim", -4, streamOps(record.OnStream, 1), streamReply(':'), "Removes the oldest entries. Options: MAXLEN, MINID, LIMIT."),
	writing("xack", -4, streamOps(record.OnStream, 1), streamReply(':'), "Takes entries off a group's pending list."),
	writing("xclaim", -6, streamOps(record.OnStream, 1), streamReply('*'), "Gives pending entries to a consumer. Options: IDLE, TIME, RETRYCOUNT, FORCE, JUSTID.").unrepeatable(),
	writing("xautoclaim", -6, streamOps(record.OnStream, 1), streamReply('*'), "Is XCLAIM for the pending entries from an ID on. Options: COUNT, JUSTID.").unrepeatable(),
	withSubcommands(wordedBy(groupReply, writing("xgroup", -2, streamOps(record.OnStream, 2), nil, "Creates, moves or removes a stream's consumer groups, and their consumers.")),
		"CREATE <key> <group> <id|$> [MKSTREAM]", "SETID <key> <group> <id|$>", "DESTROY <key> <group>", "CREATECONSUMER <key> <group> <consumer>", "DELCONSUMER <key> <group> <consumer>"),
	readingStream("xlen", 2, 1, "Counts the entries."),
	readingStream("xrange", -4, 1, "Returns the entries between two IDs. Option: COUNT."),
	readingStream("xrevrange", -4, 1, "Is XRANGE, newest first."),
	readingStream("xpending", -3, 1, "Sums up or lists the entries that a group has delivered, and that are not acknowledged."),
	withSubcommands(readingStream("xinfo", -2, 2, "Describes a stream, its groups, or a group's consumers."),
		"STREAM <key> [FULL [COUNT <count>]]", "GROUPS <key>", "CONSUMERS <key> <group>"),
	following(&command{name: "xread", arity: -4, kind: read, pick: pickFollowed, run: (*conn).showFollowed,
		summary: "Returns the entries that follow an ID, and those that a merge has brought since. Options: COUNT, BLOCK."}),
	following(&command{name: "xreadgroup", arity: -7, kind: write, ops: deliverOps, replyTo: delivered,
		summary: "Is XREAD for one consumer of a group. Options: COUNT, BLOCK, NOACK."}),
}

// withSubcommands is for a command whose key follows one.
func withSubcommands(cmd *command, help ...string) *command {
	keyed := *cmd
	keyed.beforeKeys, keyed.lastKey = 1, 2
	cmd.lastKey, cmd.variant = 0, func(args [][]byte) *command {
		if len(args) > 2 {
			return &keyed
		} else if !named(args[1], "help") {
			return cmd
		}
		return &command{name: cmd.name, run: func(c *conn, _ [][]byte) {
			c.out.Array(1 + len(help))
			c.out.Status(strings.ToUpper(cmd.name) + " <subcommand> [<arg> ...]. Subcommands are:")
			for _, line := range help {
				c.out.Status(line)
			}
		}}
	}
	return cmd
}

func streamOps(kind record.Kind, keyAt int) opsMaker {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		if _, refusal := stream.Parse(args); refusal != "" {
			return nil, refusal
		}
		return append(ops, record.Op{Kind: kind, Key: args[keyAt], Value: stream.Pack(args...)}), ""
	}
}

func streamReply(first byte) *wording {
	return &wording{first, func(c *conn, results []record.Result) { c.wordStream(results[0].Old) }}
}

func groupReply(args [][]byte) *wording {
	if named(args[1], "create", "setid") {
		return streamReply('+')
	}
	return streamReply(':')
}

func (c *conn) wordStream(encoded []byte) {
	reply := stream.ReadReply(encoded)
	reply.Word(&c.out)
}

// streamQuery runs a command on each key. c may be nil if the host will run it.
func streamQuery(c *conn, keys [][]byte, commandOf func(int) [][]byte) (*collection.Query, string) {
	q := &collection.Query{Type: record.TypeStream, Keys: keys, By: collection.Stream}
	for i := range keys {
		args := commandOf(i)
		if _, refusal := stream.Parse(args); refusal != "" {
			return nil, refusal
		}
		q.Names = append(q.Names, stream.Pack(args...))
	}
	if c != nil {
		q.Start = c.deadlineNow()
	}
	return q, ""
}

func readingStream(name string, arity, keyAt int, summary string) *command {
	cmd := reading(name, arity, nil, func(c *conn, _ [][]byte, found *collection.Found) { c.wordStream(found.Members[0].Value) }, summary)
	cmd.pick = func(c *conn, args [][]byte) (*collection.Query, string) {
		if len(args) <= keyAt {
			_, refusal := stream.Parse(args)
			return nil, refusal
		}
		return streamQuery(c, args[keyAt:keyAt+1], func(int) [][]byte { return args })
	}
	return cmd
}

// following is for XREAD and XREADGROUP, whose keys come after their options.
func following(cmd *command) *command {
	cmd.variant = func(args [][]byte) *command {
		own := *cmd
		if r, refusal := stream.ParseReading(args); refusal == "" {
			own.beforeKeys, own.lastKey, own.blocks = len(args)-1-2*len(r.Keys), len(args)-1-len(r.Keys), r.Blocks
			// A consumer that waits is nearly always unanswered. What it has missed stays pending, unless it never acknowledges.
			own.adds = cmd.kind == write && !(r.Blocks && r.Acknowledges())
		}
		return &own
	}
	return cmd
}

func pickFollowed(c *conn, args [][]byte) (*collection.Query, string) {
	r, refusal := stream.ParseReading(args)
	if refusal != "" {
		return nil, refusal
	}
	return streamQuery(c, r.Keys, r.Of)
}

func (c *conn) showFollowed(args [][]byte) {
	if found := c.source.Inspect(nil).Found; found.Status == collection.WrongType && c.waitsOutAnotherType() {
		r, _ := stream.ParseReading(args)
		c.foundNothing(&r, make([]stream.Reply, len(r.Keys)))
	} else if c.sound(found) {
		c.wordStreams(args, func(i int) []byte { return found.Members[i].Value })
	}
}

// deliverOps first has the host look for the group in each of several streams, so that a refusal delivers nothing.
func deliverOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	r, refusal := stream.ParseReading(args)
	first := len(ops)
	for i := 0; i < len(r.Keys) && len(r.Keys) > 1; i++ {
		ops = append(ops, record.Op{Kind: record.OnStream, Key: r.Keys[i], Value: r.Check()})
	}
	for i := 0; i < len(r.Keys) && refusal == ""; i++ {
		one := r.Of(i)
		ops, refusal = streamOps(record.OnStream, len(one)-2)(ops, one)
	}
	for i := first; i < len(ops); i++ {
		ops[i].Delta = int64(len(ops) - 1 - i)
	}
	return ops, refusal
}

func delivered(args [][]byte) *wording {
	return &wording{'*', func(c *conn, results []record.Result) {
		checks := len(results) / 2
		for _, check := range results[:checks] {
			if reply := stream.ReadReply(check.Old); !reply.Empty() {
				reply.Word(&c.out)
				return
			}
		}
		c.wordStreams(args, func(i int) []byte { return results[checks+i].Old })
	}}
}

// wordStreams answers an XREAD or XREADGROUP from the reply for each of its streams.
func (c *conn) wordStreams(args [][]byte, replyOf func(int) []byte) {
	r, _ := stream.ParseReading(args)
	replies, count := make([]stream.Reply, len(r.Keys)), 0
	for i := range replies {
		if replies[i] = stream.ReadReply(replyOf(i)); replies[i].Refusal != "" {
			replies[i].Word(&c.out)
			return
		}
		count += bit(!replies[i].Empty())
	}
	switch {
	case count == 0 && slices.ContainsFunc(replies, func(r stream.Reply) bool { return r.Withheld }):
		c.out.Error(refusal.Of(refusal.OnItsWay).OfRead())
	case count == 0:
		c.foundNothing(&r, replies)
	case c.out.RESP3:
		c.out.Map(count)
	default:
		c.out.Array(count)
	}
	for i := range replies {
		if !replies[i].Empty() {
			if !c.out.RESP3 {
				c.out.Array(2)
			}
			c.out.Bulk(r.Keys[i])
			replies[i].Word(&c.out)
		}
	}
}

// loadIntoStream is for ATOLL.LOAD. What a row displaces is no conflict: an entry never changes, and the rest is bookkeeping.
func loadIntoStream(load func(key, value []byte) record.Op, name, value []byte) (_ record.Op, refusal string) {
	value, problem := stream.Loaded(string(name), value)
	if op := load(name, value); problem != "" {
		return op, "ERR " + problem
	} else if op.Kind == record.Fill {
		return op, ""
	}
	return setOp(name, value), ""
}
