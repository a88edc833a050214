package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/phrase"
)

// A Conflict is a write that lost a merge.
type Conflict struct {
	Value   string
	Exists  bool // false for a delete
	Version string
	Time    time.Time // when it was written, by the mesh's clock
	Node    string    // where it was written
	// Type is hash, set, zset, list or stream if the write was to one Member of the key. Value is then a field's, an item or a score.
	Type, Member string
}

// Conflicts lists the writes to a key that lost a merge.
func (c *Client) Conflicts(ctx context.Context, key string) ([]Conflict, error) {
	return c.wholeList(ctx, key, c.DoMany(ctx, []any{"ATOLL.CONFLICTS", key})[0])
}

// wholeList takes the reply to ATOLL.CONFLICTS, and reads in pages a list that is too large for that.
func (c *Client) wholeList(ctx context.Context, key string, reply Reply) ([]Conflict, error) {
	if refusal, ok := errors.AsType[*ServerError](reply.Err); !ok || !strings.HasPrefix(refusal.Message, phrase.ReplyTooLarge) {
		return asConflicts(reply.Value, reply.Err)
	}
	d, err := c.wholeDump(ctx, key, c.DoMany(ctx, []any{"ATOLL.DUMP", key})[0], "ATOLL.DUMP", key)
	return d.Conflicts, err
}

// wholeDump takes the first page that command gave, and reads the rest. Pages go from the least versions
// to the greatest, so a value that is displaced meanwhile is in a later one. The last has the value.
// A collection's go member by member.
func (c *Client) wholeDump(ctx context.Context, key string, page Reply, command ...any) (Dump, error) {
	d := Dump{Key: key}
	var lists [][]Conflict
	for {
		parts, err := as[[]any](page.Value, page.Err)
		if err != nil {
			return Dump{}, err
		} else if len(parts) < 3 {
			return Dump{}, errUnexpected(parts)
		}
		list, err := asConflicts(parts[1], nil)
		if err != nil {
			return Dump{}, err
		}
		if lists = append(lists, list); parts[2] == nil {
			slices.Reverse(lists)
			d.Value, d.Exists = parts[0].(string)
			d.Conflicts, d.Partial = slices.Concat(lists...), len(parts) > 3 && parts[3] == int64(1)
			slices.SortStableFunc(d.Conflicts, func(a, b Conflict) int { return strings.Compare(b.Version, a.Version) })
			if len(parts) > 4 {
				d.ExpiresAt = deadlineOf(parts[4])
			}
			if d.Stock = len(parts) > 5 && parts[5] == "stock"; len(parts) > 5 && !d.Stock {
				d.Type, d.Exists = parts[5].(string)
			} else if len(parts) > 6 {
				d.Shares = sharesOf(parts[6])
			}
			return d, nil
		}
		page = c.DoMany(ctx, append(slices.Clip(command), parts[2]))[0]
	}
}

// ConflictsMany is [Client.Conflicts] for any number of keys, in pipelines. The
// lists are in the order of the keys.
func (c *Client) ConflictsMany(ctx context.Context, keys ...string) ([][]Conflict, error) {
	lists := make([][]Conflict, 0, len(keys))
	err := c.readEach(ctx, "ATOLL.CONFLICTS", keys, func(key string, reply Reply) error {
		list, err := c.wholeList(ctx, key, reply)
		lists = append(lists, list)
		return err
	})
	if err != nil {
		return nil, err
	}
	return lists, nil
}

// A Dump is a key's value and its conflicts, as they were at one moment. Conflicts of over 256 KiB
// take several reads: the dump then has every one that was there throughout, and the last value.
type Dump struct {
	Key, Value string
	Exists     bool
	ExpiresAt  time.Time        // by [Client.Clock]; zero if the value has no deadline
	Stock      bool             // the value is a stock's total
	Shares     map[string]int64 // each site's units of it
	Type       string           // as in an [Entry]; see [Client.EachWithMembers]
	Conflicts  []Conflict
	// Partial is set by [Client.DumpManyAt] if the value rests on a write of several keys, such as
	// an MSET, that the snapshot may have only in part. A split or a merge can keep the rest away.
	Partial bool
}

// DumpMany reads any number of keys in pipelines, each at a moment of its own. The dumps are in the order of the keys.
func (c *Client) DumpMany(ctx context.Context, keys ...string) ([]Dump, error) {
	return c.dumpMany(ctx, "ATOLL.DUMP", keys)
}

// Snapshot has the keeper that serves this client remember all keys as they are now, for [Client.DumpManyAt].
// The snapshot goes once it has been unread for about 15 s.
func (c *Client) Snapshot(ctx context.Context) (string, error) {
	return as[string](c.Do(ctx, "ATOLL.SNAPSHOT"))
}

// Release drops a snapshot at once, so that its keeper has room for another.
func (c *Client) Release(ctx context.Context, snapshot string) error {
	_, err := c.Do(ctx, "ATOLL.RELEASE", snapshot)
	return err
}

// DumpManyAt is [Client.DumpMany] for keys as they were in a snapshot. It gives [ErrNoSnapshot] if that
// has gone, or if another keeper now serves the client.
func (c *Client) DumpManyAt(ctx context.Context, snapshot string, keys ...string) ([]Dump, error) {
	return c.dumpMany(ctx, "ATOLL.DUMPAT", keys, snapshot)
}

func (c *Client) dumpMany(ctx context.Context, name string, keys []string, after ...any) ([]Dump, error) {
	dumps := make([]Dump, 0, len(keys))
	err := c.readEach(ctx, name, keys, func(key string, reply Reply) error {
		d, err := c.wholeDump(ctx, key, reply, append([]any{name, key}, after...)...)
		dumps = append(dumps, d)
		return err
	}, after...)
	if err != nil {
		return nil, err
	}
	return dumps, nil
}

// WrittenPage is [Client.ScanPage] for every key that was ever written, deleted ones too.
func (c *Client) WrittenPage(ctx context.Context, cursor, pattern string, count int) (keys []string, next string, err error) {
	return c.page(ctx, "ATOLL.WRITTEN", cursor, pattern, count)
}

func asConflicts(reply any, err error) ([]Conflict, error) {
	list, err := as[[]any](reply, err)
	if err != nil {
		return nil, err
	}
	losers := make([]Conflict, len(list))
	for i, item := range list {
		f, _ := item.([]any)
		at, err := time.Parse(time.RFC3339, fields(f).text("time"))
		if err != nil {
			return nil, errUnexpected(item)
		}
		value, exists := field[string](f, "value")
		losers[i] = Conflict{value, exists, fields(f).text("version"), at, fields(f).text("node"), fields(f).text("type"), fields(f).text("member")}
	}
	return losers, nil
}

// Conflicted is [Client.Scan] for the keys that have conflicts.
func (c *Client) Conflicted(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return c.scan(ctx, "ATOLL.CONFLICTED", pattern)
}

// ConflictedPage is [Client.ScanPage] for the keys that have conflicts.
func (c *Client) ConflictedPage(ctx context.Context, cursor, pattern string, count int) (keys []string, next string, err error) {
	return c.page(ctx, "ATOLL.CONFLICTED", cursor, pattern, count)
}

// Restore makes a conflict the key's value again. A different value that it
// replaces becomes a conflict in turn, since the caller may not have seen it.
// It reports false if the key has no conflict with that version.
func (c *Client) Restore(ctx context.Context, key, version string) (bool, error) {
	return applied(c.Do(ctx, "ATOLL.RESTORE", key, version))
}

// RestoreIfVersion is [Client.Restore] for a caller that has seen the key's value,
// at the version seen from [Client.Inspect], and wants it dropped. It also
// reports false if the key has another version by now.
func (c *Client) RestoreIfVersion(ctx context.Context, key, seen, version string) (bool, error) {
	return applied(c.Do(ctx, "ATOLL.RESTOREIF", key, seen, version))
}

// Dismiss removes a conflict. It reports false if the key has none with that version.
func (c *Client) Dismiss(ctx context.Context, key, version string) (bool, error) {
	return applied(c.Do(ctx, "ATOLL.DISMISS", key, version))
}
