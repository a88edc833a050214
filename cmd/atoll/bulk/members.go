package bulk

import (
	"context"
	"errors"
	"sync"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
)

var loadModes = [...]string{Keep: "FILL", Archive: "REPLACE", Discard: "SET"}

// addMembers treats each member as the policy does a key. A key of another type is kept or replaced whole.
func addMembers(ctx context.Context, c *client.Client, batch []backup.Record, existing Policy) (Loaded, error) {
	var commands [][]any
	var firsts []backup.Record // of each command
	for i, r := range batch {
		if i == 0 || r.Key != batch[i-1].Key || r.Member.Type != batch[i-1].Member.Type {
			commands = append(commands, []any{"ATOLL.LOAD", r.Key, r.Member.Type, loadModes[existing], max(r.ExpiresAt.UnixMilli(), 0)})
			firsts = append(firsts, r)
		}
		last := &commands[len(commands)-1]
		*last = append(*last, r.Member.Name, r.Value)
	}
	loaded := Loaded{done: len(batch)}
	for i, reply := range c.DoMany(ctx, commands...) {
		if errors.Is(reply.Err, client.ErrWrongType) && existing != Keep {
			reply.Value, reply.Err = retype(ctx, c, commands[i], existing)
		}
		if reply.Err != nil && !errors.Is(reply.Err, client.ErrWrongType) {
			return loaded, reply.Err
		}
		if n, _ := reply.Value.(int64); n > 0 {
			loaded.changed = append(loaded.changed, firsts[i])
		} else {
			loaded.spared = append(loaded.spared, firsts[i])
		}
	}
	return loaded, nil
}

// retyping keeps one batch from clearing a key that another has begun to fill.
var retyping sync.Mutex

// retype clears a key of another type, and runs its ATOLL.LOAD again. A stock stays, and refuses that.
func retype(ctx context.Context, c *client.Client, load []any, existing Policy) (reply any, err error) {
	retyping.Lock()
	defer retyping.Unlock()
	if reply, err = c.Do(ctx, load...); !errors.Is(err, client.ErrWrongType) {
		return reply, err
	}
	if err = nil; existing == Archive {
		_, err = c.Do(ctx, "ATOLL.REPLACE", load[1], "(being restored)")
	}
	if err == nil {
		_, err = c.Do(ctx, "DEL", load[1])
	}
	if err != nil {
		return nil, err
	}
	return c.Do(ctx, load...)
}
