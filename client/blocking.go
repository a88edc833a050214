package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A node that is silent for long is taken to have failed. So a command that blocks for long waits in short turns.

// blockTurn is the longest BLOCK that a node is sent, in milliseconds. That of an XREADGROUP must also end under its ceiling.
func (c *Client) blockTurn() int64 { return 1 + min(c.opts.ReplyTimeout/4, time.Second).Milliseconds() }

// blockIn finds the time of an XREAD's or XREADGROUP's BLOCK, and its first key. Both are 0 if it lacks either.
// For a pop, it finds only the timeout.
func blockIn(command []any) (timeAt, keysAt int) {
	if len(command) == 0 {
		return 0, 0
	}
	name, _ := command[0].(string)
	if name = strings.ToUpper(name); len(command) < 6 || name != "XREAD" && name != "XREADGROUP" {
		return timeoutIn(name, command), 0
	}
	for i := 1; i < len(command)-1; i++ {
		switch strings.ToUpper(textOf(command[i])) {
		case "BLOCK":
			timeAt = i + 1
			i++
		case "COUNT":
			i++
		case "GROUP":
			i += 2
		case "STREAMS":
			if timeAt > 0 {
				return timeAt, i + 1
			}
			return 0, 0
		}
	}
	return 0, 0
}

func (c *Client) blocksLong(command []any) bool {
	ms, ok := blockTime(command)
	return ok && (ms == 0 || ms > c.blockTurn())
}

// blockTime is in milliseconds. A pop gives it in seconds.
func blockTime(command []any) (ms int64, ok bool) {
	timeAt, keysAt := blockIn(command)
	if timeAt == 0 {
		return 0, false
	} else if keysAt > 0 {
		ms, err := strconv.ParseInt(textOf(command[timeAt]), 10, 64)
		return ms, err == nil
	}
	seconds, err := strconv.ParseFloat(textOf(command[timeAt]), 64)
	return int64(math.Ceil(seconds * 1000)), err == nil && seconds >= 0 && seconds < math.MaxInt64/1000
}

// block runs such a command.
func (c *Client) block(ctx context.Context, command []any) Reply {
	command, began := slices.Clone(command), time.Now()
	timeAt, keysAt := blockIn(command)
	total, _ := blockTime(command)
	if err := c.fixEnds(ctx, command, keysAt); err != nil {
		return Reply{Err: err}
	}
	left := func() int64 { return cmp.Or(total, math.MaxInt64) - time.Since(began).Milliseconds() }
	for {
		turn := min(max(left(), 1), c.blockTurn())
		if command[timeAt] = turn; keysAt == 0 {
			command[timeAt] = float64(turn) / 1000
		}
		reply := c.doMany(ctx, [][]any{command}, false)[0]
		if reply.Value != nil || reply.Err != nil && (!awaitsMerge(reply.Err) || c.stopped(ctx) != nil) || left() <= 0 {
			return reply
		}
	}
}

// fixEnds replaces each "$" of an XREAD by the place that it stands for now.
func (c *Client) fixEnds(ctx context.Context, command []any, keysAt int) error {
	streams := (len(command) - keysAt) / 2
	if !strings.EqualFold(textOf(command[0]), "XREAD") || keysAt+2*streams != len(command) {
		return nil
	}
	for i := keysAt; i < keysAt+streams; i++ {
		if textOf(command[i+streams]) == "$" {
			end, err := c.endOf(ctx, textOf(command[i]))
			if command[i+streams] = cmp.Or(end, "0"); err != nil {
				return err
			}
		}
	}
	return nil
}
