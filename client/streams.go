package client

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
)

// A stream is a log whose sides unite after a split. [Client.Do] runs the commands that have no method here, such as those of consumer groups.

// A StreamEntry is one entry of a stream.
type StreamEntry struct {
	ID     string
	Fields []Member
}

// Field is the value of the first field of that name, or "".
func (e StreamEntry) Field(name string) string {
	for _, f := range e.Fields {
		if f.Name == name {
			return f.Value
		}
	}
	return ""
}

// AddEntry appends to a stream, and returns the entry's ID. It is retried as [Client.Add] is, so it adds one entry at most.
func (c *Client) AddEntry(ctx context.Context, key string, fields map[string]string) (id string, err error) {
	command := []any{"XADD", key, "*"}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		command = append(command, name, fields[name])
	}
	return as[string](c.Do(ctx, command...))
}

// Entries returns up to count entries by their IDs, from after one, or from the start with "".
// To page through a stream that is still being written, use [Client.NextEntries].
func (c *Client) Entries(ctx context.Context, key, after string, count int) ([]StreamEntry, error) {
	return asEntries(c.Do(ctx, "XRANGE", key, "("+cmp.Or(after, "0"), "+", "COUNT", count))
}

// LastEntries returns up to count entries from the end of a stream, in the order of their IDs.
func (c *Client) LastEntries(ctx context.Context, key string, count int) ([]StreamEntry, error) {
	entries, err := asEntries(c.Do(ctx, "XREVRANGE", key, "+", "-", "COUNT", count))
	slices.Reverse(entries)
	return entries, err
}

// EntryByID returns one entry under its own ID, or ErrNotFound. It also takes a second ID from [Client.NextEntries].
func (c *Client) EntryByID(ctx context.Context, key, id string) (StreamEntry, error) {
	entries, err := asEntries(c.Do(ctx, "XRANGE", key, id, id, "COUNT", 1))
	if err != nil || len(entries) == 0 {
		return StreamEntry{}, cmp.Or(err, ErrNotFound)
	}
	return entries[0], nil
}

// NextEntries returns up to count entries that a reader has yet to get, given the last ID that it got, or "".
// One that a merge has brought late comes under a second ID, so the IDs always rise.
func (c *Client) NextEntries(ctx context.Context, key, after string, count int) ([]StreamEntry, error) {
	return c.nextEntries(ctx, key, after, "COUNT", count)
}

func (c *Client) nextEntries(ctx context.Context, key, after string, options ...any) ([]StreamEntry, error) {
	reply, err := c.Do(ctx, slices.Concat([]any{"XREAD"}, options, []any{"STREAMS", key, cmp.Or(after, "0")})...)
	if streams, _ := reply.([]any); len(streams) > 0 {
		return asEntries(pairIn(streams[0])[1], err)
	}
	return nil, err
}

// followPage is how many entries Follow asks for at once.
const followPage = 500

// Follow yields what [Client.NextEntries] would, and waits for more, until ctx ends or a read fails. That error comes last.
// It waits out a merge, however long, but ends with [ErrStale] if a split cuts one short. That error names an ID to go on from.
// To go on later, on any node, give it the last ID. "$" is the stream's present end.
func (c *Client) Follow(ctx context.Context, key, after string) iter.Seq2[StreamEntry, error] {
	return func(yield func(StreamEntry, error) bool) {
		for {
			var entries []StreamEntry
			var err error
			if after == "$" {
				after, err = c.endOf(ctx, key)
			} else {
				entries, err = c.nextEntries(ctx, key, after, "COUNT", followPage, "BLOCK", c.blockTurn())
			}
			if err != nil && (!awaitsMerge(err) || c.stopped(ctx) != nil) {
				yield(StreamEntry{}, err)
				return
			}
			for _, e := range entries {
				if after = e.ID; !yield(e, nil) {
					return
				}
			}
		}
	}
}

// endOf gives the place that "$" stands for now. Each read would take it for a later one.
func (c *Client) endOf(ctx context.Context, key string) (string, error) {
	last, err := c.nextEntries(ctx, key, "+")
	if err != nil {
		return "$", err
	} else if len(last) == 0 {
		return "", nil
	}
	return last[0].ID, nil
}

func pairIn(reply any) []any {
	pair, _ := reply.([]any)
	return append(pair, nil, nil)
}

func asEntries(reply any, err error) (entries []StreamEntry, _ error) {
	items, _ := reply.([]any)
	for i := 0; i < len(items) && err == nil; i++ {
		pair := pairIn(items[i])
		var e StreamEntry
		e.ID, err = as[string](pair[0], nil)
		e.Fields, err = asMembers(pair[1], err)
		entries = append(entries, e)
	}
	return entries, err
}
