package client

import (
	"context"
	"time"
)

// Set saves a value.
func (c *Client) Set(ctx context.Context, key, value string) error {
	_, err := c.Do(ctx, "SET", key, value)
	return err
}

// SetIfAbsent saves a value if the key has none, and reports whether it did.
// Like every condition, this is judged within an island: during a split it can
// succeed once on each side.
func (c *Client) SetIfAbsent(ctx context.Context, key, value string) (bool, error) {
	return applied(c.Do(ctx, "SET", key, value, "NX"))
}

// SetIfEqual saves a value if the key's value is old, and reports whether it did.
func (c *Client) SetIfEqual(ctx context.Context, key, old, value string) (bool, error) {
	return applied(c.Do(ctx, "SET", key, value, "IFEQ", old))
}

// SetIfVersion saves a value if the key still has a version from
// [Client.Inspect] or a watch, and reports whether it did.
func (c *Client) SetIfVersion(ctx context.Context, key, version, value string) (bool, error) {
	return applied(c.Do(ctx, "ATOLL.SETIF", key, version, value))
}

// Delete deletes keys, and returns how many had a value.
func (c *Client) Delete(ctx context.Context, keys ...string) (int64, error) {
	if len(keys) == 0 {
		return 0, nil
	}
	return as[int64](c.Do(ctx, withArgs("DEL", keys)...))
}

// DeleteIfVersion deletes a key if it still has that version, and reports whether it did.
func (c *Client) DeleteIfVersion(ctx context.Context, key, version string) (bool, error) {
	return applied(c.Do(ctx, "ATOLL.DELIF", key, version))
}

// Add adds to a counter, which starts at 0, and returns the total. What
// different islands add is summed when they merge.
func (c *Client) Add(ctx context.Context, key string, delta int64) (int64, error) {
	return as[int64](c.Do(ctx, "INCRBY", key, delta))
}

// MSet saves all of the values or none, within the limits of one command.
func (c *Client) MSet(ctx context.Context, values map[string]string) error {
	return c.setPairs(ctx, []any{"MSET"}, values)
}

func (c *Client) setPairs(ctx context.Context, command []any, values map[string]string) error {
	if len(values) == 0 {
		return nil
	}
	for key, value := range values {
		command = append(command, key, value)
	}
	_, err := c.Do(ctx, command...)
	return err
}

// An Outcome is what became of an uncertain write.
type Outcome string

// Saved and NotSaved are final.
const (
	Saved    Outcome = "SAVED"
	NotSaved Outcome = "NOT_SAVED"
	Unknown  Outcome = "UNKNOWN"
)

// Outcome asks what became of the write with the ID of an [UncertainError].
// An island forgets IDs, so NotSaved needs the ID's age. For one of your own, or
// one that another process made, use [Client.OutcomeSince].
func (c *Client) Outcome(ctx context.Context, id string) (Outcome, error) {
	if age, ours := ageOfID(id); ours {
		return c.OutcomeSince(ctx, id, time.Now().Add(-age))
	}
	text, err := as[string](c.Do(ctx, "ATOLL.OUTCOME", id))
	return Outcome(text), err
}

// OutcomeSince is Outcome for an ID that was first sent at first, or later.
// It gives NotSaved only within 10 minutes of that.
func (c *Client) OutcomeSince(ctx context.Context, id string, first time.Time) (Outcome, error) {
	asked := time.Now()
	text, err := as[string](c.Do(ctx, question(id, since(first))...))
	if Outcome(text) == NotSaved && since(asked) > slowQuestion {
		return Unknown, nil
	}
	return Outcome(text), err
}
