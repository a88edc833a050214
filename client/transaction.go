package client

import (
	"context"

	"github.com/gomodule/redigo/redis"
)

// Transact runs commands as one write, which takes effect at most once, and returns a reply for each.
// As in Redis, a command that fails, such as an increment of text, does not undo the others.
// A PUBLISH goes at most once. If the write was saved but its first answer was lost, that one's reply is an error.
func (c *Client) Transact(ctx context.Context, commands ...[]any) ([]Reply, error) {
	if len(commands) == 0 {
		return nil, nil
	}
	packed := []any{packedCommand}
	for _, command := range commands {
		packed = append(append(packed, len(command)), command...)
	}
	values, err := as[[]any](c.Do(ctx, packed...))
	var replies []Reply
	for _, value := range values {
		if failure, failed := value.(redis.Error); failed {
			replies = append(replies, Reply{Err: newServerError("", string(failure))})
		} else {
			replies = append(replies, Reply{Value: value})
		}
	}
	return replies, err
}
