package server

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
)

// onceOps reads ATOLL.ONCE, which makes a resent write count once. Writes have no ID unless the app gives one, since
// each takes about 108 bytes on every keeper, and pipelined increments fell from over 116,000 a second to at most
// 92,000. Use it for any write that may be resent and is not safe to repeat. See
// journal/decisions/safe-retries.md.
func onceOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if err := retry.CheckID(args[1]); err != nil {
		return nil, "ERR " + err.Error()
	}
	cmd, refusal := lookup(args[2:])
	if refusal != "" {
		return nil, refusal
	}
	if cmd.kind != write || cmd.name == "atoll.once" || cmd.name == "atoll.outcome" {
		return nil, "ERR ATOLL.ONCE " + phrase.NothingWritten + ", and '" + cmd.name + "' is not one"
	}
	inner, refusal := cmd.ops(nil, args[2:])
	if refusal != "" {
		return nil, refusal
	}
	guard := len(ops)
	ops = record.Once(ops, args[1], inner)
	ops[guard].AddMessages(messagesIn(cmd.parts))
	if former := formerOps(inner); former != nil && !cmd.blocks {
		ops[guard].AddFormer(former)
	}
	return ops, ""
}

// formerOps is what releases before 0.6.0 made of a command, or nil if that is the same. Their ZMPOP did not ask for values.
func formerOps(ops []record.Op) (former []record.Op) {
	for i, op := range ops {
		if op.Kind != record.Remove || !op.WantOld {
			continue
		}
		if q := collection.ReadQuery(wire.NewReader(op.Value)); q.Type == record.TypeSortedSet && q.Gives == collection.Values {
			if former == nil {
				former = slices.Clone(ops)
			}
			q.Gives = collection.Names
			former[i].Value = q.Append(nil)
		}
	}
	return former
}

// onceBlocking lets a pop block under an ID.
func onceBlocking(args [][]byte) *command {
	once, inner := byName["atoll.once"], find(args[2])
	if inner == nil || !inner.blocks || !inner.takes(args[2:]) {
		return once
	}
	own := *once
	own.blocks, own.pops = true, func(args [][]byte) (pop, string) { return inner.pops(args[2:]) }
	return &own
}

func outcomeOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	inWindow := false
	if len(args) > 2 {
		if len(args) != 4 || !strings.EqualFold(string(args[2]), "since") {
			return nil, errSyntax
		}
		seconds, err := strconv.ParseUint(string(args[3]), 10, 64)
		if err != nil {
			return nil, "ERR SINCE takes the whole seconds since the first attempt"
		}
		inWindow = seconds < uint64(record.Window/time.Second)
	}
	op, err := retry.Question(args[1], inWindow)
	if err != nil {
		return nil, "ERR " + err.Error()
	}
	return append(ops, op), ""
}

// wording is that of k's command, or of the one that ATOLL.ONCE runs.
func (k *call) wording() *wording {
	cmd, args := k.cmd, k.args
	if cmd.name == "atoll.once" {
		args = args[2:]
		cmd, _ = lookup(args)
	}
	if cmd.replyTo != nil {
		return cmd.replyTo(args)
	}
	return cmd.reply
}

// answerOnce words the results of a guard and of the ops that follow it.
func (c *conn) answerOnce(k *call, ops []record.Op, results []record.Result) {
	switch results[0].Verdict() {
	case record.Ran, record.Repeated, record.StillWaiting:
		c.answerSaved(k, ops[1:], results[1:])
	case record.Unanswered:
		c.fail(k, "UNCERTAIN "+string(k.args[1])+" it has run, but its client had gone and its answer was not kept: ask ATOLL.OUTCOME")
	case record.OtherCommand:
		c.out.Error("ERR this ID was used for another command")
	case record.NotSaved:
		c.out.Error("ERR this ID is settled as NOT_SAVED: send the command under a new one")
	case record.StoreFull:
		c.fail(k, "ERR "+string(results[0].Old))
	case record.TooSoon:
		c.fail(k, "TRYAGAIN the host has yet to hear which IDs are in doubt, or a new node has just joined")
	case record.MayBeResent:
		c.fail(k, "TRYAGAIN this session lost a connection, and another island may have run this put: if it is new, send it with no token")
	case record.TooMany:
		c.fail(k, "TRYAGAIN the island can remember "+phrase.NoMoreIDs+" until older ones expire")
	default:
		c.taken = order.DoubtedPuts(c.taken, k.flight.request.Ops[0].Turn, ops)
		c.fail(k, "UNCERTAIN "+string(k.args[1])+" an earlier attempt may yet take effect")
	}
}

func (c *conn) answerOutcome(v record.Verdict) {
	switch v {
	case record.Saved:
		c.out.Status("SAVED")
	case record.NotSaved:
		c.out.Status("NOT_SAVED")
	default:
		c.out.Status("UNKNOWN")
	}
}

// neverSettled is ATOLL.OUTCOME for resentID.
var neverSettled = &command{name: "atoll.outcome", run: func(c *conn, _ [][]byte) { c.answerOutcome(record.Unknown) }}
