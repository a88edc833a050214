package client

import (
	"context"
	"time"
)

// Get returns a key's value, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key string) (string, error) {
	return found(c.Do(ctx, "GET", key))
}

func found(reply any, err error) (string, error) {
	if reply == nil && err == nil {
		return "", ErrNotFound
	}
	return as[string](reply, err)
}

// MGet reads up to 1,023 keys at one instant. The map leaves out the keys that
// have no value.
func (c *Client) MGet(ctx context.Context, keys ...string) (map[string]string, error) {
	values := make(map[string]string, len(keys))
	if len(keys) == 0 {
		return values, nil
	}
	list, err := as[[]any](c.Do(ctx, withArgs("MGET", keys)...))
	if err != nil {
		return nil, err
	}
	if len(list) != len(keys) {
		return nil, errUnexpected(list)
	}
	for i, item := range list {
		if value, ok := item.(string); ok {
			values[keys[i]] = value
		}
	}
	return values, nil
}

// An Entry is a key's state.
type Entry struct {
	Value     string
	Exists    bool
	Version   string    // sorts in the order in which the key may move
	Conflicts int       // values that lost a merge, or -1 if no node in reach has the history; see [Client.Conflicts]
	ExpiresAt time.Time // by the node's wall clock; zero if the value has no deadline
	Type      string    // hash, set, zset, list or stream, which have no Value; empty for any other key
}

// Inspect returns a key's value with its version. A missing key is no error.
func (c *Client) Inspect(ctx context.Context, key string) (Entry, error) {
	f, err := asFields(c.Do(ctx, "ATOLL.GET", key))
	deadline, _ := field[any](f, "expires_at_ms")
	e := Entry{f.text("value"), f.exists(), f.text("version"), f.number("conflicts"), deadlineOf(deadline), f.text("type")}
	if _, known := field[int64](f, "conflicts"); !known && err == nil {
		e.Conflicts = -1
	}
	return e, err
}

// A Glimpse is the last value that a node knows.
type Glimpse struct {
	Value  string
	Exists bool
	Age    time.Duration // since the node was last known to be fresh; negative if never
	Type   string        // as in an [Entry]
	// Members are the first of a hash, set or sorted set that has Size in all.
	// There are none unless the node keeps a copy, and the user may read them.
	Members []Member
	Size    int
}

// Peek returns the last value that a node knows, however old, for when reads
// fail with ErrStale. It stands outside the session: the value may be older
// than one that the session has seen.
func (c *Client) Peek(ctx context.Context, key string) (Glimpse, error) {
	f, err := asFields(c.Do(ctx, "ATOLL.PEEK", key))
	age, known := field[int64](f, "age_ms")
	if !known {
		age = -1
	}
	g := Glimpse{Value: f.text("value"), Exists: f.exists(), Age: time.Duration(age) * time.Millisecond, Type: f.text("type"), Size: f.number("size")}
	if members, has := field[[]any](f, "members"); has {
		var texts []string
		texts, err = asStrings(members, err)
		g.Members = inPairs(texts)
	}
	return g, err
}

// Status describes a node and its island.
type Status struct {
	Node, Site string
	Role       string // keeper or cache
	// These three are empty while no epoch is confirmed.
	Host, Standby, Epoch string
	Members              int
}

// Status describes the node that serves the session.
func (c *Client) Status(ctx context.Context) (Status, error) {
	f, err := asFields(c.Do(ctx, "ATOLL.STATUS"))
	return Status{f.text("node"), f.text("site"), f.text("role"),
		f.text("host"), f.text("standby"), f.text("epoch"), f.number("members")}, err
}

// Size counts the keys that have a value.
func (c *Client) Size(ctx context.Context) (int64, error) { return as[int64](c.Do(ctx, "DBSIZE")) }
