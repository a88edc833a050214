package client

import (
	"context"
	"time"
)

// millis rounds up, so that a short time to live does not become none.
func millis(ttl time.Duration) int64 {
	if ttl <= 0 {
		return 0
	}
	return int64((ttl-1)/time.Millisecond) + 1
}

// SetFor saves a value that expires after ttl, which must be positive. [Client.Set] takes a deadline away, and [Client.Add] keeps it.
func (c *Client) SetFor(ctx context.Context, key, value string, ttl time.Duration) error {
	_, err := c.Do(ctx, "SET", key, value, "PX", millis(ttl))
	return err
}

// SetIfAbsentFor is [Client.SetIfAbsent] for a value that expires after ttl.
func (c *Client) SetIfAbsentFor(ctx context.Context, key, value string, ttl time.Duration) (bool, error) {
	return applied(c.Do(ctx, "SET", key, value, "NX", "PX", millis(ttl)))
}

// SetIfVersionFor is [Client.SetIfVersion] for a value that expires after ttl.
func (c *Client) SetIfVersionFor(ctx context.Context, key, version, value string, ttl time.Duration) (bool, error) {
	return applied(c.Do(ctx, "ATOLL.SETIF", key, version, value, "PX", millis(ttl)))
}

// Expire has a key's value expire after ttl, or at once if that is not positive. It reports false if the
// key has no value. If two islands give one value different deadlines, the later deadline holds.
func (c *Client) Expire(ctx context.Context, key string, ttl time.Duration) (bool, error) {
	return applied(c.Do(ctx, "PEXPIRE", key, millis(ttl)))
}

// Persist takes a key's deadline away, and reports whether it had one.
func (c *Client) Persist(ctx context.Context, key string) (bool, error) {
	return applied(c.Do(ctx, "PERSIST", key))
}

// Clock reads the mesh's own clock, which no single wall clock can put wrong. It gives the zero Time until a host has set it.
func (c *Client) Clock(ctx context.Context) (time.Time, error) {
	reply, err := c.Do(ctx, "ATOLL.CLOCK")
	return deadlineOf(reply), err
}

// deadlineOf reads a Unix time in milliseconds. Any other reply gives the zero Time.
func deadlineOf(reply any) time.Time {
	if unix, ok := reply.(int64); ok {
		return time.UnixMilli(unix).UTC()
	}
	return time.Time{}
}
