package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A tearOracle says whether two states show half of a command. It goes by the commands that were sent, the
// records that hosts made of them and the true islands. It reads no tie, and asks no gate.
type tearOracle struct {
	*World
	sent    [][]record.Op // each begins with a SET of a key of its own, which finds its records
	islands []islandsAt

	// These are worked out once the run is over.
	writes map[string][]*trueWrite // by key
	rests  map[*trueWrite]commands
}

// A trueWrite is one record that changed its key.
type trueWrite struct {
	ordered
	op record.Op
	of *trueCommand
}

type trueCommand struct{ writes []*trueWrite }

type commands map[*trueCommand]bool

// islandsAt has, for each machine, what its part held. Nodes that have a path, and have not yet met, are still apart.
type islandsAt struct {
	at   time.Duration
	held []frontier.Frontier
}

// meetingLag is how long a host may not know of a node that its part has met.
const meetingLag = 300 * ms

// marked is ops behind the SET that finds their records.
func (o *tearOracle) marked(ops []record.Op) []record.Op {
	for i := range ops {
		ops[i].Several = len(ops) > 1
	}
	ops = slices.Insert(ops, 0, setOp(fmt.Sprint("command", len(o.sent)), ""))
	o.sent = append(o.sent, slices.Clone(ops))
	return ops
}

func (o *tearOracle) noteIslands() {
	parts, held := o.phase().parts, make([]frontier.Frontier, len(o.machines))
	for i := range held {
		for _, m := range o.machines {
			if m.Running() && parts[m.index] == parts[i] {
				held[i] = held[i].Union(m.Node.Copy())
			}
		}
	}
	o.islands = append(o.islands, islandsAt{o.now, held})
}

func (o *tearOracle) findWrites() {
	o.writes, o.rests = map[string][]*trueWrite{}, map[*trueWrite]commands{}
	for _, ops := range o.sent {
		for _, marker := range o.records[string(ops[0].Key)] {
			c := new(trueCommand)
			for i, op := range ops[1:] {
				key, dot := string(op.Key), frontier.Dot{Origin: marker.Dot.Origin, Seq: marker.Dot.Seq + 1 + uint64(i)}
				if at := slices.IndexFunc(o.records[key], func(r ordered) bool { return r.Dot == dot }); at >= 0 {
					w := &trueWrite{o.records[key][at], op, c}
					c.writes, o.writes[key] = append(c.writes, w), append(o.writes[key], w)
				}
			}
		}
	}
}

// behind is the commands that the value of a key's state rests on.
func (o *tearOracle) behind(key string, s record.State) commands {
	all := commands{}
	for _, w := range o.writes[key] {
		if s.HasSibling(w.Dot) && w.State.SetBy() == s.SetBy() {
			maps.Copy(all, o.restsOn(w))
		}
	}
	return all
}

// restsOn is w's command, those that it replaced and its island had, and any that it built on.
func (o *tearOracle) restsOn(w *trueWrite) commands {
	if o.rests[w] != nil {
		return o.rests[w]
	}
	key, all, past := string(w.Key), commands{w.of: true}, w.State.Past()
	var before record.State
	for _, earlier := range o.writes[key] {
		if earlier != w && past.Has(earlier.Dot) {
			before = record.Join(before, earlier.State)
		}
	}
	for _, replaced := range o.writes[key] {
		if before.HasSibling(replaced.Dot) {
			for c := range o.restsOn(replaced) {
				if o.islandHad(w.in, c) {
					all[c] = true
				}
			}
		}
	}
	if w.op.Kind == record.Incr || w.op.Cond != record.Always {
		maps.Copy(all, o.behind(key, before))
	}
	o.rests[w] = all
	return all
}

// islandHad reports whether a command was in the island of the host that made p, for long enough that it must have known.
func (o *tearOracle) islandHad(p *proposal, c *trueCommand) bool {
	if len(p.pairs) == 0 {
		return false
	}
	first, host := c.writes[0], o.Machine(p.pairs[0].Host).index
	if len(first.in.pairs) > 0 && first.in.pairs[0] == p.pairs[0] {
		return true
	}
	return !slices.ContainsFunc(o.islands, func(i islandsAt) bool {
		return i.at > p.at-meetingLag && i.at <= p.at && !i.held[host].Has(first.Dot)
	})
}

// half gives a write that would change the second key's value, though the first key rests on its command.
func (o *tearOracle) half(key string, s record.State, otherKey string, other record.State) *trueWrite {
	behind := o.behind(key, s)
	for _, w := range o.writes[otherKey] {
		if behind[w.of] && valueOf(record.Join(other, w.State)) != valueOf(other) {
			return w
		}
	}
	return nil
}

func valueOf(s record.State) string {
	value, _ := s.Value(nil)
	return string(value)
}
