package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"atoll/internal/data/phrase"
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
	if hasOwnID(command) {
		if timeAt, keysAt = blockIn(command[2:]); timeAt == 0 || keysAt > 0 {
			return 0, 0
		}
		return 2 + timeAt, 0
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

func hasOwnID(command []any) bool {
	name, _ := command[0].(string)
	return len(command) > 2 && strings.EqualFold(name, onceCommand)
}

// waitsInTurns reports whether a command is for block. A short XREAD can share a pipeline.
func (c *Client) waitsInTurns(command []any) bool {
	ms, ok := blockTime(command)
	return ok && (ms == 0 || ms > c.blockTurn() || !strings.EqualFold(textOf(command[0]), "XREAD"))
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
	var doubts []turnInDoubt
	for servedAt := began; ; {
		turn := min(max(left(), 1), c.blockTurn())
		if hasOwnID(command) { // its nil is final, so the node ends its turns
			turn = min(max(left(), 1), total)
		}
		if command[timeAt] = turn; keysAt == 0 {
			command[timeAt] = float64(turn) / 1000
		}
		if earlier := c.settlePop(ctx, command, timeAt); earlier.Value != nil || earlier.Err != nil {
			return earlier
		}
		reply, doubted := c.waitTurn(ctx, command, timeAt)
		stopped, isOver := c.stopped(ctx), left() <= 0
		switch {
		case reply.Value != nil:
			return reply
		case doubted != nil:
			if doubts = append(doubts, turnInDoubt{doubted, reply.Err}); stopped != nil || time.Since(servedAt) > c.opts.RetryFor {
				return reply
			}
		case reply.Err != nil && says(reply.Err, phrase.PastCeiling) && stopped == nil:
			continue
		case reply.Err == nil || says(reply.Err, phrase.PastCeiling) || awaitsMerge(reply.Err) && stopped == nil && !isOver:
			if reply.Err, servedAt = nil, time.Now(); stopped != nil && !isOver {
				reply.Err = stopped
			}
		}
		if doubts = slices.DeleteFunc(doubts, func(d turnInDoubt) bool { return d.pop.settled.Load() }); reply.Err != nil && doubted == nil || isOver {
			return unlessInDoubt(reply, doubts, stopped)
		}
	}
}

// A turnInDoubt has the error that it ended with. Another call may be changing its pop.
type turnInDoubt struct {
	pop *doubtedPop
	err error
}

// unlessInDoubt keeps a call from saying that it has taken nothing.
func unlessInDoubt(reply Reply, doubts []turnInDoubt, stopped error) Reply {
	if len(doubts) > 0 {
		doubt := *doubts[0].err.(*UncertainError)
		doubt.stopped, reply.Err = stopped, &doubt
	}
	return reply
}

// waitTurn sends such a command once, with the usual retries.
func (c *Client) waitTurn(ctx context.Context, command []any, timeAt int) (reply Reply, doubted *doubtedPop) {
	k, err := c.newCall(command, new(Reply), false)
	if err != nil {
		return Reply{Err: err}, nil
	}
	k.blocks = true
	_ = c.run(ctx, []*call{k}) // the reply has it too
	c.markInboxes([][]any{command})
	if reply = *k.reply; k.leavesDoubt() && k.stage == settling {
		k.command = slices.Clone(command)
		for i, arg := range k.command {
			k.command[i] = withStrings(arg) // the app may change its bytes
		}
		doubted, k.reply.Err = &doubtedPop{call: k, name: nameOfPop(command, timeAt), since: time.Now()}, new(*reply.Err.(*UncertainError))
		c.doubtedPops.add(doubted)
	}
	return reply, doubted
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
