package server

import (
	"math"
	"math/rand/v2"
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// A client that has closed hears no refusal. So the node counts and logs each command that it leaves out, whole or in part.
// If that was to spare another write, which may have come first after all, its values go to their keys' histories.

// maxLoggedKeys bounds one line of the log.
const maxLoggedKeys = 8

// leftOut is what a connection has left out since it last reported.
type leftOut struct {
	commands int
	keys     []string
	losers   []record.Op
}

// noteLeftOut counts a command, of which these ops have not run.
func (c *conn) noteLeftOut(ops []record.Op) {
	c.leftOut.commands++
	for i := 0; i < len(ops) && len(c.leftOut.keys) < maxLoggedKeys; i++ {
		if key := excerpt(record.Owner(ops[i].Key)); ops[i].Kind != record.Guard && !slices.Contains(c.leftOut.keys, key) {
			c.leftOut.keys = append(c.leftOut.keys, key)
		}
	}
}

// giveWay is noteLeftOut for ops that have given way to another write.
func (c *conn) giveWay(f *flight, ops []record.Op) {
	if len(ops) == 0 {
		return
	}
	c.noteLeftOut(ops)
	if ops[0].Kind == record.Guard { // its ID's outcome says that nothing was saved, and a retry runs it
		return
	}
	stamp := c.server.backend.MeshTime(f.sent.by)
	for _, op := range ops {
		if op.Kind == record.Set || op.Kind == record.SetScore || op.Kind == record.Fill {
			c.leftOut.losers = appendLoser(c.leftOut.losers, op.Key, record.Conflict{Value: op.Value, Stamp: stamp, Writer: c.server.cfg.Node})
		}
	}
}

// appendLoser appends the ops that put a value in the history of a key or a member, unless that shows the same.
func appendLoser(ops []record.Op, key []byte, loser record.Conflict) []record.Op {
	loser.Version = record.VersionOfLeftOut(loser.Stamp, 1+rand.Uint64N(math.MaxInt64))
	op, ok := record.AdoptOp(key, loser)
	if !ok {
		return ops
	}
	if record.IsRow(key) {
		ops = append(ops, record.Op{Kind: record.Require, Key: record.Owner(key), Delta: 2})
	}
	op.Cond = record.Derived
	return append(ops, op)
}

// missing gives those of a command's ops that write, and are not among the kept ones.
func missing(ops, kept []record.Op) []record.Op {
	type effect struct {
		kind       record.Kind
		key, value string
	}
	runs := map[effect]bool{}
	for _, op := range kept {
		runs[effect{op.Kind, string(op.Key), string(op.Value)}] = true
	}
	return slices.DeleteFunc(ops, func(op record.Op) bool {
		writes := op.Kind.ChangesValue() && op.Kind != record.Open && op.Kind != record.Declare
		return len(kept) > 0 && (!writes || runs[effect{op.Kind, string(op.Key), string(op.Value)}])
	})
}

// noteHostLeftOut takes in what the host has left out of a command whose client has closed.
func (c *conn) noteHostLeftOut(k *call) {
	f := k.flight
	if !f.gone && !f.shielded {
		return
	}
	ops := f.request.Ops[k.first:k.end]
	switch turn := &f.request.Ops[0].Turn; {
	case f.outcome.Fate == order.Saved:
		var skipped []record.Op
		for i, result := range f.outcome.Results[k.first:k.end] {
			if result.Status == record.OutOfTurn {
				skipped = append(skipped, ops[i])
			}
		}
		c.giveWay(f, skipped)
	case f.outcome.Fate == order.Uncertain:
	case f.gone && f.outcome.Reason.Code == refusal.TooLate && turn.Session == 0: // a session has said which of its writes is the later
		c.giveWay(f, ops)
	default:
		c.noteLeftOut(ops)
	}
}

// reportLeftOut passes on what has been noted.
func (c *conn) reportLeftOut() {
	left, s := c.leftOut, c.server
	if left.commands == 0 {
		return
	}
	c.leftOut = leftOut{}
	s.meter.LeftOut.Add(uint64(left.commands))
	log := s.cfg.Log.With("client", c.sock.remote, "keys", left.keys)
	log.Warn("left out writes of a client that closed before its replies", "commands", left.commands)
	for ops := range record.InRequests(left.losers) {
		ops[0].Turn = c.turn(ops)
		s.backend.Write(&order.Request{Ops: ops, Session: uint32(c.id), Deadline: s.backend.Now() + s.hold, Done: func(o order.Outcome) {
			if o.Fate != order.Saved {
				log.Warn("values that were left out may be in no history", "reason", o.Reason.String())
			}
		}})
	}
}
