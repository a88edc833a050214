package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"atoll/client"
	"atoll/internal/backup"
)

const (
	pageKeys = 1000
	// conflictedPageKeys is smaller, since each of those keys takes a round trip.
	conflictedPageKeys = 64
	// keysPerRead of the largest values fit in one reply from a cache.
	keysPerRead = 30
)

// Values calls each for every key with the prefix, in byte order. A key that has
// a value throughout is given once, with a value that it had meanwhile.
func Values(ctx context.Context, c *client.Client, prefix string, each func(backup.Record) error) error {
	read := func(ctx context.Context, keys []string) ([]backup.Record, error) { return readValues(ctx, c, keys) }
	return inOrder(ctx, pages(c, "SCAN", prefix, pageKeys), read, forEach(each))
}

// Conflicts calls each for every conflict of the keys with the prefix, deleted ones too.
func Conflicts(ctx context.Context, c *client.Client, prefix string, each func(backup.Record) error) error {
	read := func(ctx context.Context, keys []string) (records []backup.Record, err error) {
		for _, key := range keys {
			losers, err := c.Conflicts(ctx, key)
			if err != nil {
				return nil, err
			}
			for i := range losers {
				records = append(records, backup.Record{Key: key, Conflict: &losers[i]})
			}
		}
		return records, nil
	}
	return inOrder(ctx, pages(c, "ATOLL.CONFLICTED", prefix, conflictedPageKeys), read, forEach(each))
}

func forEach(each func(backup.Record) error) func([]backup.Record) error {
	return func(records []backup.Record) error {
		for _, r := range records {
			if err := each(r); err != nil {
				return err
			}
		}
		return nil
	}
}

// pages runs a scan. A cursor dies with its node, so the scan then goes on from the last key.
func pages(c *client.Client, command, prefix string, count int) func(context.Context, func([]string) error) error {
	return func(ctx context.Context, submit func([]string) error) error {
		var resume []any
		for cursor := "0"; ; {
			reply, err := c.Do(ctx, append([]any{command, cursor, "MATCH", client.Prefix(prefix), "COUNT", count}, resume...)...)
			if refusal, ok := errors.AsType[*client.ServerError](err); ok && cursor != "0" && strings.HasPrefix(refusal.Message, "invalid cursor") {
				cursor = "0"
				continue
			} else if err != nil {
				return err
			}
			var keys []string
			if cursor, keys, err = parsePage(reply); err != nil {
				return err
			}
			if len(keys) > 0 {
				resume, err = []any{"AFTER", keys[len(keys)-1]}, submit(keys)
			}
			if err != nil || cursor == "0" {
				return err
			}
		}
	}
}

func parsePage(reply any) (cursor string, keys []string, err error) {
	page, _ := reply.([]any)
	if len(page) != 2 {
		return "", nil, errUnexpected(reply)
	}
	list, _ := page[1].([]any)
	for _, key := range list {
		text, _ := key.(string)
		keys = append(keys, text)
	}
	return fmt.Sprint(page[0]), keys, nil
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
