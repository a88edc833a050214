package server

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"

	"atoll/internal/data/glob"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

var scanCommands = []*command{
	{name: "scan", arity: -2, kind: read, query: scanQuery(store.Keys), summary: "Lists keys in order. Options: MATCH, COUNT, TYPE, AFTER."},
	{name: "atoll.conflicted", arity: -2, kind: read, query: scanQuery(store.Conflicted), summary: "Lists the keys that have conflicts, as SCAN does."},
	{name: "dbsize", arity: 1, kind: read, query: countQuery, summary: "Counts the keys."},
}

const (
	defaultScanCount = 10
	// maxPatternBytes has room for a channel's prefix and the longest key with every byte quoted.
	maxPatternBytes = 2*record.MaxKeyBytes + 64

	errCursor = "ERR " + phrase.InvalidCursor
)

// portableMark begins a cursor that spells out the next key, and so works on any node. Alone, it starts such a scan.
var portableMark = []byte(".")

var errPatternTooLarge = fmt.Sprintf("ERR pattern too large: the limit is %d bytes", maxPatternBytes)

// readQuery reads the arguments of a listing once, and reports whether they are good.
func (c *conn) readQuery(k *call) bool {
	if k.query == nil {
		if k.query, k.refusal = k.cmd.query(c, k.args); k.refusal == "" && !k.listsAtOnce() {
			k.window = c.narrow(k.query)
		}
	}
	return k.refusal == ""
}

func countQuery(*conn, [][]byte) (*store.Query, string) {
	return &store.Query{Listing: store.Count}, ""
}

func scanQuery(listing store.Listing) func(*conn, [][]byte) (*store.Query, string) {
	return func(c *conn, args [][]byte) (*store.Query, string) {
		cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
		var from []byte
		if text, portable := bytes.CutPrefix(args[1], portableMark); portable {
			from, err = base64.RawURLEncoding.AppendDecode(nil, text)
		}
		if err != nil || len(from) > record.MaxKeyBytes {
			return nil, errCursor
		}
		q := &store.Query{Listing: listing, Limit: defaultScanCount, Bare: true}
		if refusal := scanOptions(q, args[2:]); refusal != "" {
			return nil, refusal
		}
		if len(from) > 0 {
			q.From = from
		} else if cursor != 0 {
			from, ok := c.server.cursors.take(cursor)
			if !ok {
				return nil, errCursor + ": it is from another node or an earlier run, or too old; scan again from 0"
			}
			q.From = []byte(from)
		}
		return q, ""
	}
}

func scanOptions(q *store.Query, options [][]byte) (refusal string) {
	pattern, strings := "*", true
	for pair := range slices.Chunk(options, 2) {
		switch name, value := pair[0], pair[len(pair)-1]; {
		case len(pair) < 2:
			return errSyntax
		case named(name, "match"):
			pattern = string(value)
		case named(name, "type"):
			if strings = named(value, "string"); !strings && !named(value, "list", "set", "zset", "hash", "stream") {
				return "ERR unknown type name '" + excerpt(value) + "'"
			}
		case named(name, "after"):
			q.From = append(slices.Clone(value), 0)
		case named(name, "count"):
			count, ok := record.ParseInt(value)
			if !ok {
				return errNotInteger
			}
			if count < 1 {
				return errSyntax
			}
			q.Limit = int(min(count, math.MaxInt32))
		default:
			return errSyntax
		}
	}
	if len(pattern) > maxPatternBytes {
		return errPatternTooLarge
	}
	if q.Match = glob.NewSet(pattern); !strings {
		q.Match = glob.Set{}
	}
	return ""
}

// listsAtOnce reports whether k goes through all its pages before it replies.
func (k *call) listsAtOnce() bool { return k.cmd.name == "keys" || k.query.Listing == store.Sample }

// list answers a listing from c.source, with the result of readFrom.
func (c *conn) list(k *call) bool {
	page, err := c.source.Query(*k.query)
	switch {
	case err != nil:
		c.refuseRead(err)
	case k.fetch == nil && len(page.Overdue(k.query.Listing, c.deadlineNow())) > 0:
		return false
	case k.query.Listing == store.Count:
		c.out.Int(int64(page.Count))
	case k.listsAtOnce():
		page.Entries = slices.DeleteFunc(page.Entries, func(e store.Entry) bool { return c.hides(e.Key) })
		return c.takePage(k, page) || k.fetch == nil && c.list(k)
	default:
		if k.window != nil {
			k.window.show(c, &page)
		}
		c.answerScan(page, k.cmd.name != "scan", bytes.HasPrefix(k.args[1], portableMark))
	}
	return true
}

func (c *conn) answerScan(page store.Page, withDeleted, portable bool) {
	cursor := "0"
	if page.More && portable && !c.hides(page.Next) {
		cursor = string(portableMark) + base64.RawURLEncoding.EncodeToString(page.Next)
	} else if page.More {
		cursor = strconv.FormatUint(c.server.cursors.give(string(page.Next)), 10)
	}
	found := slices.DeleteFunc(page.Entries, func(e store.Entry) bool { return !withDeleted && e.Event.Removes() })
	c.out.Array(2)
	c.out.Text(cursor)
	c.out.Array(len(found))
	for _, e := range found {
		c.out.Bulk(e.Key)
	}
}
