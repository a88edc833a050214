package client

import (
	"context"
	"iter"

	"atoll/internal/data/glob"
)

const pageKeys = 1000

// Prefix returns the pattern for all keys that start with prefix.
func Prefix(prefix string) string { return glob.Quote(prefix) + "*" }

// Scan yields the keys that match a Redis glob pattern; see [Prefix]. They come
// in byte order, once each, even if the session moves to another node. A key that
// is set or deleted meanwhile may be left out. An error ends the scan.
func (c *Client) Scan(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return c.scan(ctx, "SCAN", pattern)
}

// ScanPage returns about count keys of a scan, and the cursor of the next page.
// The first cursor is "0", and so is the one after the last page. A page may be
// empty before that. A cursor works on any node.
func (c *Client) ScanPage(ctx context.Context, cursor, pattern string, count int) (keys []string, next string, err error) {
	return c.page(ctx, "SCAN", cursor, pattern, count)
}

func (c *Client) scan(ctx context.Context, name, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for cursor := "0"; ; {
			keys, next, err := c.page(ctx, name, cursor, pattern, pageKeys)
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range keys {
				if !yield(key, nil) {
					return
				}
			}
			if cursor = next; cursor == "0" {
				return
			}
		}
	}
}

// portable has the first page of a scan ask a node for cursors that work on any other.
func portable(cursor string) string {
	if cursor == "0" {
		return "."
	}
	return cursor
}

// page takes a step of a scan.
func (c *Client) page(ctx context.Context, name, cursor, pattern string, count int) (keys []string, next string, err error) {
	if keys, next, err = parsePage(c.Do(ctx, name, portable(cursor), "MATCH", pattern, "COUNT", count)); err != nil {
		return nil, "", err
	}
	return keys, next, nil
}

func parsePage(value any, err error) (keys []string, next string, _ error) {
	reply, err := as[[]any](value, err)
	if err != nil {
		return nil, "", err
	}
	if len(reply) != 2 {
		return nil, "", errUnexpected(reply)
	}
	next, err = as[string](reply[0], nil)
	keys, err = asStrings(reply[1], err)
	return keys, next, err
}
