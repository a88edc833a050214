package bulk

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
)

const (
	pageKeys = 1000
	// keysPerRead of the largest values fit in one reply from a cache.
	keysPerRead = 30
	releaseWait = time.Second
)

// atOneMoment calls each for every key with the prefix that was ever written, in byte order, as it was at one moment.
// If it gives client.ErrNoSnapshot, what each got is of no use; see Persist.
func atOneMoment(ctx context.Context, c *client.Client, prefix string, each func(client.Dump, iter.Seq2[client.Member, error]) error) error {
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseWait)
		defer cancel()
		_ = c.Release(ctx, snapshot) // or else it goes once it has been unread for a while
	}()
	read := func(ctx context.Context, keys []string) ([]client.Dump, error) {
		return c.DumpManyAt(ctx, snapshot, keys...)
	}
	// No key leaves that list, so it has all of the snapshot's.
	return inOrder(ctx, inFlight, pages(c.WrittenPage, prefix), read, func(dumps []client.Dump) error {
		return c.EachWithMembers(ctx, snapshot, dumps, each)
	})
}

// Histories calls each for every key with the prefix that has conflicts, deleted ones too.
func Histories(ctx context.Context, c *client.Client, prefix string, each func(client.Dump) error) error {
	read := func(ctx context.Context, keys []string) ([]client.Dump, error) { return c.DumpMany(ctx, keys...) }
	return inOrder(ctx, inFlight, pages(c.ConflictedPage, prefix), read, forEach(func(d client.Dump) error {
		if len(d.Conflicts) == 0 { // they have just been dismissed
			return nil
		}
		return each(d)
	}))
}

func forEach[T any](each func(T) error) func([]T) error {
	return func(items []T) error {
		for _, item := range items {
			if err := each(item); err != nil {
				return err
			}
		}
		return nil
	}
}

// A pager is client.Client's ScanPage, or one of its kin.
type pager func(ctx context.Context, cursor, pattern string, count int) (keys []string, next string, err error)

// pages submits each page of a scan that has keys.
func pages(page pager, prefix string) func(context.Context, func([]string) error) error {
	return func(ctx context.Context, submit func([]string) error) error {
		for cursor := "0"; ; {
			keys, next, err := page(ctx, cursor, client.Prefix(prefix), pageKeys)
			if err == nil && len(keys) > 0 {
				err = submit(keys)
			}
			if cursor = next; err != nil || cursor == "0" {
				return err
			}
		}
	}
}

// readValues leaves out the keys that have no value.
func readValues(ctx context.Context, c *client.Client, keys []string) ([]backup.Record, error) {
	var commands [][]any
	for some := range slices.Chunk(keys, keysPerRead) {
		command := append(make([]any, 0, 1+len(some)), "MGET")
		for _, key := range some {
			command = append(command, key)
		}
		commands = append(commands, command)
	}
	records := make([]backup.Record, 0, len(keys))
	for i, reply := range c.DoMany(ctx, commands...) {
		values, _ := reply.Value.([]any)
		if reply.Err != nil {
			return nil, reply.Err
		} else if len(values) != len(commands[i])-1 {
			return nil, errUnexpected(reply.Value)
		}
		for j, value := range values {
			if text, ok := value.(string); ok {
				records = append(records, backup.Record{Key: keys[i*keysPerRead+j], Value: text})
			}
		}
	}
	return records, nil
}

func errUnexpected(reply any) error { return fmt.Errorf("unexpected reply %.100q", fmt.Sprint(reply)) }
