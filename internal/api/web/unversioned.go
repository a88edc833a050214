package web

import (
	"context"
	"errors"
	"strings"
	"time"

	"atoll/client"
	"atoll/internal/data/phrase"
)

type inspector interface {
	Inspect(ctx context.Context, key string) (client.Entry, error)
	DoMany(ctx context.Context, commands ...[]any) []client.Reply
}

// entryOf is Inspect. But a collection has no version while a merge is bringing its members, and can be read without one.
func entryOf(ctx context.Context, c inspector, key string) (client.Entry, error) {
	e, err := c.Inspect(ctx, key)
	if !errors.Is(err, client.ErrStale) || !strings.Contains(err.Error(), phrase.OnItsWay) {
		return e, err
	}
	answers := c.DoMany(ctx, []any{"TYPE", key}, []any{"PEXPIRETIME", key})
	kind, _ := answers[0].Value.(string)
	deadline, known := answers[1].Value.(int64)
	if _, isCollection := memberCommands[kind]; !isCollection || !known {
		return e, err
	}
	if e = (client.Entry{Exists: true, Type: kind, Conflicts: -1}); deadline > 0 {
		e.ExpiresAt = time.UnixMilli(deadline)
	}
	return e, nil
}
