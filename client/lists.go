package client

import (
	"context"
	"errors"
	"slices"
)

// These use a list as a queue: items join it at the right, and leave at the left. [Client.Do] runs the other commands on lists.
// Each is retried as [Client.Add] is, so it takes effect once at most.

// Push adds items to the end of a list, and returns its length.
func (c *Client) Push(ctx context.Context, key string, items ...string) (int64, error) {
	if len(items) == 0 {
		return as[int64](c.Do(ctx, "LLEN", key))
	}
	return c.countMembers(ctx, "RPUSH", key, items)
}

// Pop removes and returns the first item of a list, or ErrNotFound. Both sides of a split can pop the same item.
func (c *Client) Pop(ctx context.Context, key string) (string, error) {
	return found(c.Do(ctx, "LPOP", key))
}

// AwaitPop is [Client.Pop] for the first of some lists that has an item. It waits for one until ctx ends.
// If an item is on its way just then, it is still returned. After ErrUncertain, a later call with the same keys gets any item that this one took.
func (c *Client) AwaitPop(ctx context.Context, keys ...string) (key, item string, err error) {
	pair, err := asStrings(c.Do(ctx, append(withArgs("BLPOP", keys), 0)...))
	if err != nil {
		return "", "", err
	} else if len(pair) != 2 {
		return "", "", errors.New("atoll: BLPOP gave no item")
	}
	return pair[0], pair[1], nil
}

// Items returns those of a list from one index to another. Both are included, and -1 is the last.
func (c *Client) Items(ctx context.Context, key string, first, last int64) ([]string, error) {
	return asStrings(c.Do(ctx, "LRANGE", key, first, last))
}

// The timeout of a pop that blocks is its first argument or its last.
var (
	timeoutFirst = []string{"BLMPOP", "BZMPOP"}
	timeoutLast  = []string{"BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BZPOPMIN", "BZPOPMAX"}
)

// timeoutIn finds that of a command with this name. It is 0 for any other.
func timeoutIn(name string, command []any) int {
	switch {
	case len(command) < 3:
	case slices.Contains(timeoutFirst, name):
		return 1
	case slices.Contains(timeoutLast, name):
		return len(command) - 1
	}
	return 0
}
