package server

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/stream"
	"atoll/internal/island/order"
)

// A client that has closed hears no refusal. So the node counts and logs each command that it leaves out, whole or in part.
// Its values go to their keys' histories, since the write that it was to spare may have come first after all.

const (
	// maxLoggedKeys bounds one line of the log.
	maxLoggedKeys = 8
	// maxUnlistedBytes bounds the values that wait for the island to take writes again.
	maxUnlistedBytes = 16 << 20

	unlisted = "values that were left out may be in no history"
)

// leftOut is what a connection has left out since it last reported.
type leftOut struct {
	commands int
	keys     []string
	losers   []record.Op
	refused  []record.Op // the same, for commands whose client may send them again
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
	if len(ops) > 0 {
		c.noteLeftOut(ops)
		c.leftOut.losers = c.appendLosers(c.leftOut.losers, f, ops)
	}
}

// noteRefused is noteLeftOut for a command that gets TRYAGAIN. Only a client that has not closed is sure to hear that.
func (c *conn) noteRefused(f *flight, ops []record.Op) {
	if c.noteLeftOut(ops); f.gone || c.hungUp || c.caller() != nil && c.caller().hungUp() {
		c.leftOut.refused = c.appendLosers(c.leftOut.refused, f, ops)
	}
}

func (c *conn) appendLosers(losers []record.Op, f *flight, ops []record.Op) []record.Op {
	loser := record.Conflict{Stamp: c.server.backend.MeshTime(f.sent.by), Writer: c.server.cfg.Node}
	for _, op := range ops {
		switch op.Kind {
		case record.Set, record.SetScore, record.Fill:
			loser.Value = op.Value
			losers = appendLoser(losers, op.Key, loser)
		case record.AddEntry:
			var name string
			name, loser.Value = stream.UnaddedEntry(op.Key, op.Value, loser.Stamp, rand.Uint64())
			losers = appendLoser(losers, record.AppendRowKey(nil, record.TypeStream, op.Key, name), loser)
		case record.Push:
			push, _ := collection.ReadPush(op.Value)
			w := record.Write{Stamp: loser.Stamp, Dot: frontier.Dot{Origin: frontier.Origin(rand.Uint64())}}
			for _, loser.Value = range push.Items {
				w.Dot.Seq++
				place, _ := collection.PlaceBetween("", "", push.Where == collection.Left, w)
				losers = appendLoser(losers, record.AppendRowKey(nil, record.TypeList, op.Key, place), loser)
			}
		}
	}
	return losers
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
	for i := range ops {
		if op := &ops[i]; op.Kind == record.AddEntry {
			if entry, trims := stream.WithoutTrim(op.Value); trims && runs[effect{op.Kind, string(op.Key), string(entry)}] {
				op.Kind = record.OnStream // only its trim is missing
			}
		}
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
	switch {
	case f.outcome.Fate == order.Saved:
		var skipped []record.Op
		for i, result := range f.outcome.Results[k.first:k.end] {
			if result.Status == record.OutOfTurn {
				skipped = append(skipped, ops[i])
			}
		}
		c.giveWay(f, skipped)
	case f.outcome.Fate == order.Uncertain:
	case f.outcome.Reason.Final():
		c.noteLeftOut(ops)
	case f.gone && f.outcome.Reason.Code == refusal.TooLate:
		c.giveWay(f, ops)
	default:
		c.noteRefused(f, ops)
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
		s.adopt(ops, log)
	}
	for ops := range record.InRequests(left.refused) { // a value that has been sent again by then is no conflict
		s.adoptLater(ops, log)
	}
}

// adopt runs some ops of appendLosers, which are safe to repeat. They have no part in their session, whose ceiling may have passed.
func (s *Server) adopt(ops []record.Op, log *slog.Logger) {
	s.backend.Write(&order.Request{Ops: slices.Clone(ops), Deadline: s.backend.Now() + s.hold, Done: func(o order.Outcome) {
		if o.Reason.Final() {
			log.Warn(unlisted, "reason", o.Reason.String())
		} else if o.Fate != order.Saved {
			s.adoptLater(ops, log)
		}
	}})
}

func (s *Server) adoptLater(ops []record.Op, log *slog.Logger) {
	weight := int64(order.Cost(ops) + opWeight*len(ops))
	if s.unlistedBytes.Add(weight) > maxUnlistedBytes {
		s.unlistedBytes.Add(-weight)
		log.Warn(unlisted, "reason", "too many are waiting")
		return
	}
	time.AfterFunc(s.hold, func() {
		if s.unlistedBytes.Add(-weight); !s.poller.closed.Load() {
			s.adopt(ops, log)
		}
	})
}
