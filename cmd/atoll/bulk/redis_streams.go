package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// A server's stream is copied by adding its entries again, in order.

// checkStreams skips those that a node would refuse, before a copy has replaced their keys.
func (r *redisSource) checkStreams(conn redis.Conn) error {
	r.streams = slices.DeleteFunc(r.streams, func(key string) bool {
		err := (&streamCopy{redisSource: r, conn: conn, from: key, to: r.Prefix + key}).check()
		if err != nil && conn.Err() == nil {
			r.skip(key, err.Error())
		}
		return err != nil
	})
	return conn.Err()
}

func (r *redisSource) copyStreams(ctx context.Context, c *client.Client, opts LoadOptions, total *Loaded) error {
	if len(r.streams) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := r.dial(ctx)
	for _, key := range r.streams {
		if err == nil {
			err = (&streamCopy{redisSource: r, conn: conn, c: c, from: key, to: r.Prefix + key}).run(ctx, opts.Existing, total)
			opts.Progress(1)
		}
	}
	return err
}

type streamCopy struct {
	*redisSource
	conn     redis.Conn
	c        *client.Client
	from, to string
	groups   []*copiedGroup
}

// A copiedGroup has had the entries before an ID of the server's, and that one too unless it is pending.
type copiedGroup struct {
	name, upTo string
	pending    bool
	last       string // the new ID of the last of those
}

func (g *copiedGroup) hasHad(id string) bool {
	order := compareIDs(id, g.upTo)
	return order < 0 || order == 0 && !g.pending
}

func compareIDs(a, b string) int {
	byNumber := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }
	aTime, aSeq, _ := strings.Cut(a, "-")
	bTime, bSeq, _ := strings.Cut(b, "-")
	return cmp.Or(byNumber(aTime, bTime), byNumber(aSeq, bSeq))
}

func (s *streamCopy) check() error {
	err := s.readGroups()
	for _, g := range s.groups {
		err = cmp.Or(err, refusalOf("XGROUP", "CREATE", s.to, g.name, "0"))
	}
	if err != nil {
		if exists, _ := redis.Bool(s.conn.Do("EXISTS", s.from)); !exists {
			return nil // the copy counts it as expired
		}
		return err
	}
	return s.readEntries(func(batch []copiedEntry) error {
		for _, e := range batch {
			if err := refusalOf(e.command...); err != nil {
				return fmt.Errorf("entry %s: %w", e.id, err)
			}
		}
		return nil
	})
}

// refusalOf checks a command on a stream as a node does.
func refusalOf(command ...any) error {
	const mostWords = record.MaxOps - 3 // the client puts it in a transaction under an ID
	if len(command) > mostWords {
		return fmt.Errorf("it has over %d fields", (mostWords-3)/2)
	}
	var words [][]byte
	for _, word := range command {
		words = append(words, fmt.Appendf(nil, "%s", word))
	}
	if _, refusal := stream.Parse(words); refusal != "" {
		return errors.New(strings.TrimPrefix(refusal, "ERR "))
	}
	return nil
}

func (s *streamCopy) run(ctx context.Context, existing Policy, total *Loaded) error {
	ttl, err := redis.Int64(s.conn.Do("PTTL", s.from))
	deadline := deadlineIn(ttl)
	if err == nil && ttl == -2 {
		total.Expired++
		return nil
	} else if err == nil {
		err = s.readGroups()
	}
	if s.conn.Err() == nil && err != nil {
		s.skip(s.from, err.Error())
		return nil
	} else if err != nil {
		return err
	}
	if existing == Keep {
		if n, err := s.c.Do(ctx, "EXISTS", s.to); err != nil || n == int64(1) {
			total.Kept++
			return err
		}
	}
	err = errNewHost
	for tries := 0; tries < mostAttempts && errors.Is(err, errNewHost); tries++ {
		err = s.write(ctx, deadline)
	}
	switch {
	case errors.Is(err, client.ErrWrongType): // a stock stays
		total.Kept++
	case errors.Is(err, client.ErrRejected) && !strings.Contains(err.Error(), phrase.StoreFull):
		s.skip(s.from, err.Error())
		return insist(ctx, s.c, []any{"DEL", s.to})[0].Err
	case err != nil:
		return err
	default:
		total.Keys++
	}
	return nil
}

// errNewHost is for an entry that is as old as the last one. Only the host that has added that can take it.
var errNewHost = errors.New("the host keeps changing")

func (s *streamCopy) write(ctx context.Context, deadline time.Time) error {
	if err := insist(ctx, s.c, []any{"DEL", s.to})[0].Err; err != nil {
		return err
	}
	if err := s.readEntries(func(batch []copiedEntry) error { return s.add(ctx, batch) }); err != nil {
		return err
	}
	var last [][]any
	for _, g := range s.groups {
		last = append(last, []any{"XGROUP", "CREATE", s.to, g.name, cmp.Or(g.last, "0"), "MKSTREAM"})
	}
	if len(last) == 0 { // so that an empty stream is there too
		last = [][]any{{"XGROUP", "CREATE", s.to, "import", "0", "MKSTREAM"}, {"XGROUP", "DESTROY", s.to, "import"}}
	}
	if !deadline.IsZero() {
		last = append(last, []any{"PEXPIRE", s.to, deadline.UnixMilli() - time.Now().UnixMilli()})
	}
	for _, command := range last {
		if _, err := s.c.Do(ctx, command...); err != nil {
			return err
		}
	}
	return nil
}

func (s *streamCopy) readGroups() error {
	groups, err := redis.Values(s.conn.Do("XINFO", "GROUPS", s.from))
	for _, group := range groups {
		var facts struct {
			Name    string `redis:"name"`
			Last    string `redis:"last-delivered-id"`
			Pending int64  `redis:"pending"`
		}
		fields, _ := redis.Values(group, nil)
		if err := redis.ScanStruct(fields, &facts); err != nil {
			return err
		}
		g := &copiedGroup{name: facts.Name, upTo: facts.Last}
		if facts.Pending > 0 {
			summary, err := redis.Values(s.conn.Do("XPENDING", s.from, g.name))
			if err == nil {
				_, err = redis.Scan(summary, &facts.Pending, &g.upTo)
			}
			if g.pending = facts.Pending > 0; err != nil {
				return err
			}
		}
		s.groups = append(s.groups, g)
	}
	return err
}

// A copiedEntry is an XADD, and the ID that its entry has on the server.
type copiedEntry struct {
	id      string
	command []any
}

// size counts each word as long, so that a batch has few enough for one command.
func (e copiedEntry) size() (size int) {
	for _, word := range e.command {
		size += len(fmt.Sprintf("%s", word)) + 64
	}
	return size
}

// readEntries ends at the first page that is not full, so that it need not outrun a writer.
func (s *streamCopy) readEntries(take func([]copiedEntry) error) error {
	for from, last := "-", ""; ; from = last {
		page, err := redis.Values(s.conn.Do("XRANGE", s.from, from, "+", "COUNT", batchRecords))
		var batch []copiedEntry
		size := 0
		for i := 0; i < len(page) && err == nil; i++ {
			var fields []any
			entry, _ := redis.Values(page[i], nil)
			if _, err = redis.Scan(entry, &last, &fields); err != nil || last == from {
				continue
			}
			ms, _, _ := strings.Cut(last, "-")
			e := copiedEntry{last, append([]any{"XADD", s.to, ms + "-*"}, fields...)}
			if size+e.size() > batchBytes {
				err, batch, size = take(batch), nil, 0
			}
			batch, size = append(batch, e), size+e.size()
		}
		if err == nil {
			err = take(batch)
		}
		if err != nil || len(page) < batchRecords {
			return err
		}
	}
}

// add writes some entries in order, and moves the groups that have had them.
func (s *streamCopy) add(ctx context.Context, batch []copiedEntry) error {
	var commands [][]any
	for _, e := range batch {
		commands = append(commands, e.command)
	}
	replies, err := s.c.Transact(ctx, commands...)
	for i, reply := range replies {
		if reply.Err != nil && strings.Contains(reply.Err.Error(), "equal or smaller") {
			return errNewHost
		} else if reply.Err != nil {
			return reply.Err
		}
		for _, g := range s.groups {
			if g.hasHad(batch[i].id) {
				g.last, _ = reply.Value.(string)
			}
		}
	}
	return err
}
