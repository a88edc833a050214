package bulk

import (
	"context"
	"errors"
	"fmt"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
)

var loadModes = [...]string{Keep: "FILL", Archive: "REPLACE", Discard: "SET"}

// addMembers treats each member as the policy does a key. A key of another type is kept, or else is an error.
func addMembers(ctx context.Context, c *client.Client, batch []backup.Record, existing Policy) (Loaded, error) {
	var commands [][]any
	for i, r := range batch {
		if i == 0 || r.Key != batch[i-1].Key || r.Member.Type != batch[i-1].Member.Type {
			commands = append(commands, []any{"ATOLL.LOAD", r.Key, r.Member.Type, loadModes[existing], max(r.ExpiresAt.UnixMilli(), 0)})
		}
		last := &commands[len(commands)-1]
		*last = append(*last, r.Member.Name, r.Value)
	}
	loaded := Loaded{done: len(batch)}
	for i, reply := range c.DoMany(ctx, commands...) {
		if errors.Is(reply.Err, client.ErrWrongType) && existing != Keep {
			return loaded, fmt.Errorf("the key %.80q is no %s in the mesh; delete it first", commands[i][1], commands[i][2])
		} else if reply.Err != nil && !errors.Is(reply.Err, client.ErrWrongType) {
			return loaded, reply.Err
		}
		n, _ := reply.Value.(int64)
		loaded.Keys += n
	}
	loaded.Kept = int64(len(batch)) - loaded.Keys
	return loaded, nil
}
