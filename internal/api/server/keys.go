package server

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"

	"atoll/internal/api/resp"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

var keyCommands = []*command{
	{name: "unlink", arity: -2, lastKey: -1, kind: write, ops: delOps, summary: "Is DEL."},
	{name: "rename", arity: 3, lastKey: 2, kind: write, ops: renameOps(true), reply: ifFound('+', func(c *conn, _ []record.Result) { c.out.Status("OK") }), summary: "Moves a value and its deadline to another key."},
	{name: "renamenx", arity: 3, lastKey: 2, kind: write, ops: renameOps(false), reply: ifFound(':', tookEffect.write), summary: "Is RENAME, if the other key has no value."},
	{name: "copy", arity: -3, lastKey: 2, kind: write, ops: copyOps, reply: tookEffect, summary: "Copies a value and its deadline to another key. Options: REPLACE, DB 0."},
	{name: "touch", arity: -2, lastKey: -1, kind: read, counts: true, run: (*conn).exists, summary: "Is EXISTS."},
	{name: "type", arity: 2, lastKey: 1, kind: read, counts: true, run: (*conn).typeOf, summary: "Returns the type of a key's value."},
	{name: "keys", arity: 2, kind: read, query: keysQuery, summary: "Lists all the keys that match a pattern."},
	{name: "randomkey", arity: 1, kind: read, query: sampleQuery, summary: "Returns any key."},
}

func requireValue(key []byte) record.Op {
	return record.Op{Kind: record.Require, Key: key, Cond: record.IfPresent}
}

// ifFound is for a command whose first op is from requireValue.
func ifFound(first byte, write func(*conn, []record.Result)) *wording {
	return &wording{first, func(c *conn, results []record.Result) {
		if results[0].Status == record.Outdated {
			c.out.Error("ERR no such key")
		} else {
			write(c, results)
		}
	}}
}

func renameOps(replace bool) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		from, to := args[1], args[2]
		if ops = append(ops, requireValue(from)); !replace {
			ops = append(ops, record.Op{Kind: record.Require, Key: to, Cond: record.IfAbsent})
		}
		if !bytes.Equal(from, to) {
			ops = append(ops, record.Op{Kind: record.Copy, Key: to, Match: from}, record.Op{Kind: record.Del, Key: from})
		}
		return record.Group(ops), ""
	}
}

func copyOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	op := record.Op{Kind: record.Copy, Key: args[2], Match: args[1], Cond: record.IfAbsent}
	for rest := args[3:]; len(rest) > 0; rest = rest[1:] {
		switch {
		case named(rest[0], "replace"):
			op.Cond = record.Always
		case named(rest[0], "db") && len(rest) > 1:
			rest = rest[1:]
			if refusal := checkDB(rest[0]); refusal != "" {
				return nil, refusal
			}
		default:
			return nil, errSyntax
		}
	}
	if bytes.Equal(args[1], args[2]) {
		return nil, "ERR source and destination objects are the same"
	}
	return record.Group(append(ops, requireValue(args[1]), op)), ""
}

func checkDB(arg []byte) (refusal string) {
	switch db, ok := record.ParseInt(arg); {
	case !ok:
		return errNotInteger
	case db != 0:
		return errOneDatabase
	}
	return ""
}

const errOneDatabase = "ERR DB index is out of range"

// selectsAnother reports a SELECT after which a script's or a transaction's writes would go to the wrong database.
func selectsAnother(args [][]byte) bool {
	return len(args) == 2 && named(args[0], "select") && checkDB(args[1]) == errOneDatabase
}

func (c *conn) typeOf(args [][]byte) {
	if info := c.infoOf(args[1]); info.Exists {
		c.out.Status(info.Type.String())
	} else {
		c.out.Status("none")
	}
}

func keysQuery(_ *conn, args [][]byte) (*store.Query, string) {
	q := &store.Query{Listing: store.Keys, Limit: math.MaxInt32, Bare: true}
	return q, scanOptions(q, [][]byte{[]byte("match"), args[1]})
}

func sampleQuery(c *conn, _ [][]byte) (*store.Query, string) {
	return &store.Query{Listing: store.Sample, Match: c.user.Readable, At: store.Position{Next: uint64(rand.Uint32())}, Bare: true}, ""
}

// foundKeys is the reply to KEYS, from the pages before its last.
type foundKeys struct {
	resp.Writer
	count int
}

func (f foundKeys) with(page store.Page) foundKeys {
	for _, e := range page.Entries {
		if !e.Event.Removes() {
			f.Bulk(e.Key)
			f.count++
		}
	}
	return f
}

// takePage answers KEYS or RANDOMKEY, or reports false after moving its query on to the next page.
func (c *conn) takePage(k *call, page store.Page) (done bool) {
	found := cmp.Or(k.found, &foundKeys{}).with(page)
	switch {
	case len(found.Buf) > maxReplyBytes:
		c.out.Error(errReplyTooLarge + "; SCAN gives the keys in pages")
	case len(found.Buf) > c.share(maxReplyBytes):
		c.out.Error(errNoRoomForReply)
	case page.More:
		next := *k.query // a fetch may still have the last one
		next.From, next.At = page.Next, page.At
		k.query, k.found = &next, &found
		c.account(c.unread() + c.queuedBytes + len(found.Buf))
		return false
	case k.query.Listing == store.Keys:
		c.out.Array(found.count)
		fallthrough
	case found.count > 0:
		c.out.Buf = append(c.out.Buf, found.Buf...)
	default:
		c.out.Null()
	}
	return true
}
