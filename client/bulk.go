package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

// SetMany sends its keys in groups, each one MSET that is well within a node's limits.
const (
	groupKeys  = 250
	groupBytes = 64 << 10
)

// Pipelines that read histories start small, and stay so while they are slow. Then none runs out
// of time, and the node still has a long history in mind when its next page is asked for.
const (
	fewestHistories = 8
	slowHistories   = 100 * time.Millisecond
)

// GetMany reads any number of keys in pipelines, each at an instant of its own.
// The map leaves out the keys that have no value, or are no strings.
func (c *Client) GetMany(ctx context.Context, keys ...string) (map[string]string, error) {
	values := make(map[string]string, len(keys))
	err := c.readEach(ctx, "GET", keys, func(key string, reply Reply) error {
		if value, ok := reply.Value.(string); ok {
			values[key] = value
		} else if errors.Is(reply.Err, ErrWrongType) {
			return nil
		}
		return reply.Err
	})
	if err != nil {
		return nil, err
	}
	return values, nil
}

// readEach runs a command on each key and the arguments after it, a pipeline at a time, until use gives an error.
func (c *Client) readEach(ctx context.Context, name string, keys []string, use func(key string, reply Reply) error, after ...any) error {
	commands, size := make([][]any, 0, min(len(keys), pipelineCommands)), pipelineCommands
	if name != "GET" {
		size = fewestHistories
	}
	for len(keys) > 0 {
		part, began := keys[:min(size, len(keys))], time.Now()
		commands = commands[:0]
		for _, key := range part {
			commands = append(commands, append([]any{name, key}, after...))
		}
		for i, reply := range c.readAll(ctx, commands) {
			if err := use(part[i], reply); err != nil {
				return err
			}
		}
		if keys, size = keys[len(part):], min(8*size, pipelineCommands); name != "GET" && time.Since(began) > slowHistories {
			size = fewestHistories
		}
	}
	return nil
}

// readAll is DoMany for reads that may take longer than RetryFor together. It goes on as long as some are answered.
func (c *Client) readAll(ctx context.Context, commands [][]any) []Reply {
	replies := c.DoMany(ctx, commands...)
	var refused [][]any
	for i, reply := range replies {
		if errors.Is(reply.Err, ErrStale) {
			refused = append(refused, commands[i])
		}
	}
	if len(refused) == 0 || len(refused) == len(commands) || c.opts.RetryFor <= 0 || c.stopped(ctx) != nil {
		return replies
	}
	again := c.readAll(ctx, refused)
	for i, reply := range replies {
		if errors.Is(reply.Err, ErrStale) {
			replies[i], again = again[0], again[1:]
		}
	}
	return replies
}

// SetMany saves any number of values in pipelines. It is not atomic: its error
// is a [*BulkError], and every key that is not in there has been saved.
func (c *Client) SetMany(ctx context.Context, values map[string]string) error {
	var groups [][]any
	size := 0
	for key, value := range values {
		if size += len(key) + len(value); len(groups) == 0 || size > groupBytes || len(groups[len(groups)-1]) > 2*groupKeys {
			groups, size = append(groups, []any{"MSET"}), len(key)+len(value)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], key, value)
	}
	failed := BulkError{}
	var singles [][]any // of rejected groups, to find the keys at fault
	for i, reply := range c.doMany(ctx, groups, true) {
		for pair := range slices.Chunk(groups[i][1:], 2) {
			if errors.Is(reply.Err, ErrRejected) {
				singles = append(singles, []any{"SET", pair[0], pair[1]})
			} else if reply.Err != nil {
				failed[pair[0].(string)] = reply.Err
			}
		}
	}
	for i, reply := range c.DoMany(ctx, singles...) {
		if reply.Err != nil {
			failed[singles[i][1].(string)] = reply.Err
		}
	}
	if len(failed) == 0 {
		return nil
	}
	return &failed
}
