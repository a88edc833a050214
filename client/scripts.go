package client

import "context"

// Eval runs a Lua script on some keys as one write, which takes effect at most once, and returns a value as in [Reply].
// As in Redis, an error in the script does not undo what it has written before.
func (c *Client) Eval(ctx context.Context, script string, keys []string, args ...any) (any, error) {
	command := []any{"EVAL", script, len(keys)}
	for _, key := range keys {
		command = append(command, key)
	}
	return c.Do(ctx, append(command, args...)...)
}
