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
		k.user = c.user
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
		q := &store.Query{Listing: listing, Limit: defaultScanCount, Bare: true}
		from, refusal := c.readCursor(args[1], record.MaxKeyBytes, scanOptions(q, args[2:]))
		if refusal != "" {
			return nil, refusal
		} else if len(from) > 0 {
			q.From = from
		}
		return q, ""
	}
}

// readCursor gives the name that a cursor stands for. Its form is judged before the command's other arguments,
// which may have a refusal, and its meaning after them. With no connection, it knows no numbered cursor.
func (c *conn) readCursor(text []byte, longest int, others string) (from []byte, refusal string) {
	cursor, err := strconv.ParseUint(string(text), 10, 64)
	if text, portable := bytes.CutPrefix(text, portableMark); portable {
		from, err = base64.RawURLEncoding.AppendDecode(nil, text)
	}
	if err != nil || len(from) > longest {
		return nil, errCursor
	} else if others != "" || cursor == 0 {
		return from, others
	}
	if c != nil {
		if from, ok := c.server.cursors.take(cursor); ok {
			return []byte(from), ""
		}
	}
	return nil, errCursor + ": it is from another node or an earlier run, or too old; scan again from 0"
}

// cursorFor is the reverse of readCursor.
func (c *conn) cursorFor(next []byte, more, portable bool) string {
	switch {
	case !more:
		return "0"
	case portable:
		return string(portableMark) + base64.RawURLEncoding.EncodeToString(next)
	}
	return strconv.FormatUint(c.server.cursors.give(string(next)), 10)
}

func scanCount(text []byte) (count int64, refusal string) {
	count, ok := record.ParseInt(text)
	if !ok {
		return 0, errNotInteger
	} else if count < 1 {
		return 0, errSyntax
	}
	return min(count, math.MaxInt32), ""
}

func scanOptions(q *store.Query, options [][]byte) (refusal string) {
	pattern := "*"
	for pair := range slices.Chunk(options, 2) {
		switch name, value := pair[0], pair[len(pair)-1]; {
		case len(pair) < 2:
			return errSyntax
		case named(name, "match"):
			pattern = string(value)
		case named(name, "type"):
			if !named(value, "string", "list", "set", "zset", "hash", "stream") {
				return "ERR unknown type name '" + excerpt(value) + "'"
			}
		case named(name, "after"):
			q.From = append(slices.Clone(value), 0)
		case named(name, "count"):
			count, refusal := scanCount(value)
			if q.Limit = int(count); refusal != "" {
				return refusal
			}
		default:
			return errSyntax
		}
	}
	if len(pattern) > maxPatternBytes {
		return errPatternTooLarge
	}
	q.Match = glob.NewSet(pattern)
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
		page.Entries = ofType(page.Entries, k.args[2:])
		c.answerScan(page, k.cmd.name != "scan", bytes.HasPrefix(k.args[1], portableMark))
	}
	return true
}

// ofType keeps the entries that have the type which the options of a scan name last, if they name any.
func ofType(entries []store.Entry, options [][]byte) []store.Entry {
	for i := len(options) - 2; i >= 0; i -= 2 {
		if named(options[i], "type") {
			return slices.DeleteFunc(entries, func(e store.Entry) bool { return !named(options[i+1], e.Type.String()) })
		}
	}
	return entries
}

func (c *conn) answerScan(page store.Page, withDeleted, portable bool) {
	cursor := c.cursorFor(page.Next, page.More, portable && !c.hides(page.Next))
	found := slices.DeleteFunc(page.Entries, func(e store.Entry) bool { return !withDeleted && e.Event.Removes() })
	c.out.Array(2)
	c.out.Text(cursor)
	c.out.Array(len(found))
	for _, e := range found {
		c.out.Bulk(e.Key)
	}
}
