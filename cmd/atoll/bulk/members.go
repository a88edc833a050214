package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
)

var loadModes = [...]string{Keep: "FILL", Archive: "REPLACE", Discard: "SET"}

const guardedMode = "REPLACEGT"

func isUnknownSyntax(err error) bool {
	return errors.Is(err, client.ErrRejected) && strings.Contains(err.Error(), "syntax error")
}

// addMembers treats each member as the policy does a key. A key of another type is kept or replaced whole.
// The guarded keys keep a deadline that is later than the file's.
func addMembers(ctx context.Context, c *client.Client, batch []backup.Record, existing Policy, guarded []string) (Loaded, error) {
	parts := byKey(batch)
	commands, modes := make([][]any, len(parts)), make([]string, len(parts))
	for i, part := range parts {
		if modes[i] = loadModes[existing]; slices.Contains(guarded, part[0].Key) {
			modes[i] = guardedMode
		}
		commands[i] = loadCommand(part, modes[i])
	}
	loaded := Loaded{done: len(batch)}
	for i, reply := range insist(ctx, c, commands...) {
		if modes[i] == guardedMode && isUnknownSyntax(reply.Err) { // to release 0.4.0
			return addMembers(ctx, c, batch, existing, nil)
		}
		if errors.Is(reply.Err, client.ErrWrongType) && existing != Keep {
			reply.Value, reply.Err = retype(ctx, c, parts[i][0].Key, commands[i])
		}
		if tooMuch(reply.Err) {
			reply.Value, reply.Err = loadInParts(ctx, c, parts[i], modes[i])
		}
		if reply.Err != nil && !errors.Is(reply.Err, client.ErrWrongType) {
			return loaded, reply.Err
		}
		if n, _ := reply.Value.(int64); n > 0 || reply.doubted && reply.Err == nil && existing != Keep {
			loaded.changed = append(loaded.changed, parts[i][0])
		} else {
			loaded.spared = append(loaded.spared, parts[i][0])
			if reply.doubted {
				loaded.Unsure++
			}
		}
	}
	return loaded, nil
}

// loadCommand writes some members of one key.
func loadCommand(members []backup.Record, mode string) []any {
	first := members[0]
	command := []any{"ATOLL.LOAD", first.Key, first.Member.Type, mode, max(first.ExpiresAt.UnixMilli(), 0)}
	for _, r := range members {
		command = append(command, r.Member.Name, r.Value)
	}
	return command
}

// loadInParts is for members whose present values are too large for one command to replace.
func loadInParts(ctx context.Context, c *client.Client, members []backup.Record, mode string) (written int64, err error) {
	err = inParts(members, func(part []backup.Record) error {
		reply := insist(ctx, c, loadCommand(part, mode))[0]
		n, _ := reply.Value.(int64)
		written += n
		return reply.Err
	})
	return written, err
}

// retype runs an ATOLL.LOAD in the place of a value of another type. A stock stays, and refuses that.
// The version keeps it from clearing a key that another batch has begun to fill.
func retype(ctx context.Context, c *client.Client, key string, load []any) (reply any, err error) {
	for range retypeTries {
		present, err := c.Inspect(ctx, key)
		if err != nil {
			return nil, err
		}
		if plain := insist(ctx, c, load)[0]; !errors.Is(plain.Err, client.ErrWrongType) {
			return plain.Value, plain.Err
		}
		reply, err = c.Do(ctx, append(slices.Clip(load), "IF="+present.Version)...)
		if isUnknownSyntax(err) {
			return nil, fmt.Errorf("%q has another type now, and this node cannot replace it in one write; upgrade it, or use a node that is upgraded", key)
		} else if reply != nil || err != nil && !errors.Is(err, client.ErrUncertain) {
			return reply, err
		}
	}
	return nil, fmt.Errorf("%q keeps being written as another type; stop that app, and run this again", key)
}

const retypeTries = 100
