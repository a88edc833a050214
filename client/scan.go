package client

import (
	"context"
	"iter"
	"strings"
)

const pageKeys = 1000

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// Prefix returns the pattern for all keys that start with prefix.
func Prefix(prefix string) string { return globEscaper.Replace(prefix) + "*" }

// Scan yields the keys that match a Redis glob pattern; see [Prefix]. It yields
// each key that has a value from its start to its end. An error ends it.
func (c *Client) Scan(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return c.scan(ctx, "SCAN", pattern)
}

// ScanPage returns about count keys of a scan, and the cursor of the next page.
// The first cursor is "0", and so is the one after the last page. A page may be
// empty before that.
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

func (c *Client) page(ctx context.Context, name, cursor, pattern string, count int) (keys []string, next string, err error) {
	reply, err := as[[]any](c.Do(ctx, name, cursor, "MATCH", pattern, "COUNT", count))
	if err != nil {
		return nil, "", err
	}
	if len(reply) != 2 {
		return nil, "", errUnexpected(reply)
	}
	next, err = as[string](reply[0], nil)
	list, err := as[[]any](reply[1], err)
	keys = make([]string, len(list))
	for i, item := range list {
		keys[i], err = as[string](item, err)
	}
	return keys, next, err
}
