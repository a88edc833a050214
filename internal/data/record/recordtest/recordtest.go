// Package recordtest draws random histories of islands that write and merge, for
// property tests.
package recordtest

import (
	"math"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// Keys are the keys that a history writes.
var Keys = []string{"beds", ""}

// A Set holds steps of a history: bit i stands for step i.
type Set uint64

// Has reports whether s holds step i.
func (s Set) Has(i int) bool { return s>>i&1 != 0 }

// A Step is one command that a host ordered, whether or not it took effect.
type Step struct {
	Op            record.Op
	Write         record.Write
	Now           int64 // by the clock that deadlines go by
	Saw           Set   // earlier steps on this key that the host knew of, directly or not
	Before, After record.State
	Hidden        []record.Sibling
	Result        record.Result
	Batch         record.Batch
}

type island struct {
	next   frontier.Dot
	saw    map[string]Set
	states map[string]record.State
}

func (in *island) learn(key string, s record.State, saw Set) {
	in.states[key] = record.Join(in.states[key], s)
	in.saw[key] |= saw
}

// Draw makes a history of 1 to 64 steps. Islands change hosts, have unrelated clocks,
// and learn from each other whole stores, or single records in any order.
// In about half of the histories, keys have deadlines, and in about half, claims and fractions.
func Draw(t *rapid.T) []Step {
	return draw(t, kinds{deadlines: rapid.Bool().Draw(t, "deadlines"), claims: rapid.Bool().Draw(t, "claims")})
}

// DrawPlain is Draw with no deadlines, claims or fractions.
func DrawPlain(t *rapid.T) []Step { return draw(t, kinds{}) }

// DrawInTime is Draw with deadlines by one clock that runs forward, and with no doubts or fractions.
func DrawInTime(t *rapid.T) []Step { return draw(t, kinds{deadlines: true, inTime: true}) }

// DrawPinned is Draw with deadlines, some of which follow a doubt, and with writes that drop ended lives.
func DrawPinned(t *rapid.T) []Step {
	return draw(t, kinds{deadlines: true, claims: rapid.Bool().Draw(t, "claims"), pins: true})
}

// kinds says what a history may have.
type kinds struct{ deadlines, claims, pins, inTime bool }

func draw(t *rapid.T, has kinds) []Step {
	var steps []Step
	var origins uint64
	newOrigin := func() frontier.Dot {
		origins++
		return frontier.Dot{Origin: frontier.Origin(origins * 0x9e3779b97f4a7c15), Seq: 1}
	}
	islands := make([]*island, rapid.IntRange(2, 4).Draw(t, "islands"))
	for i := range islands {
		islands[i] = &island{newOrigin(), map[string]Set{}, map[string]record.State{}}
	}
	pick := rapid.IntRange(0, len(islands)-1)
	for n := rapid.IntRange(1, 64).Draw(t, "steps"); len(steps) < n; {
		in := islands[pick.Draw(t, "island")]
		steps = append(steps, in.write(t, len(steps), has))
		switch rapid.IntRange(0, 5).Draw(t, "then") {
		case 3:
			from := islands[pick.Draw(t, "from")]
			for _, key := range Keys {
				in.learn(key, from.states[key], from.saw[key])
			}
		case 4:
			i := rapid.IntRange(0, len(steps)-1).Draw(t, "record")
			in.learn(string(steps[i].Op.Key), steps[i].After, steps[i].Saw|1<<i)
		case 5:
			in.next = newOrigin()
		}
	}
	return steps
}

func (in *island) write(t *rapid.T, index int, has kinds) Step {
	op := DrawOp(t)
	if op.Kind == record.Incr && !has.inTime {
		op.Floor = max(0, rapid.Int64Range(-40, 25).Draw(t, "floor"))
	}
	key := string(op.Key)
	s := Step{Op: op, Saw: in.saw[key], Before: in.states[key]}
	s.Write = record.Write{Dot: in.next, Stamp: rapid.Int64Range(-1, 20).Draw(t, "stamp"), Writer: record.Writer(index)}
	if has.claims {
		s.drawClaims(t)
		s.drawFraction(t)
	}
	if has.deadlines {
		s.applyTimed(t, has, int64(index))
	} else {
		s.After, s.Hidden, s.Result = s.Before.Apply(s.Op, s.Write)
	}
	b := record.NewBuilder(in.next)
	b.Add(op.Key, s.After, s.Hidden)
	b.Answer(record.Answer{Ticket: 7, Seq: uint64(index), Results: []record.Result{s.Result}})
	s.Batch, in.next = b.Finish(), b.Next()
	in.learn(key, s.After, 1<<index)
	return s
}

// drawClaims has the step come from one of two sessions or none, on one of two nodes. An increment may have claims about any of those.
func (s *Step) drawClaims(t *rapid.T) {
	author, node := rapid.Map(rapid.IntRange(0, 2), func(n int) record.Author { return record.Author(n) }), rapid.SampledFrom([]record.Writer{1, 2})
	s.Op.Author, s.Write.Writer = author.Draw(t, "author"), node.Draw(t, "node")
	s.Op.Claiming = new(record.Claiming)
	for range rapid.IntRange(0, 2).Draw(t, "claims") {
		c := record.Claim{Author: author.Draw(t, "about"), Node: node.Draw(t, "on"), Floor: s.Op.Floor}
		if c.Author != 0 {
			c.Floor = rapid.Int64Range(1, 25).Draw(t, "below")
		}
		s.Op.Claiming.New = append(s.Op.Claiming.New, record.NewClaim{Claim: c, Enough: c.Floor})
	}
}

// drawFraction may give the step's value or amount a fraction.
func (s *Step) drawFraction(t *rapid.T) {
	number := []byte(rapid.SampledFrom([]string{"", "", "", "", "0.5", "-2.50"}).Draw(t, "fraction"))
	if s.Op.Kind == record.Set && len(number) > 0 {
		s.Op.Value = number
	} else if sum, r := s.Before.Edit(&record.Op{Kind: record.AddFloat, Value: number}); s.Op.Kind == record.Incr && r.Status == record.Applied {
		s.Before.CountTo(&s.Op, sum)
	}
}

// applyTimed may give the step a deadline, or make it the end of a value whose deadline has come.
func (s *Step) applyTimed(t *rapid.T, has kinds, index int64) {
	const second = 1000
	clock := record.Clock{Now: second * rapid.Int64Range(1, 12).Draw(t, "now"), Setting: uint16(rapid.IntRange(0, 5).Draw(t, "setting") / 5)}
	if has.inTime {
		clock = record.Clock{Now: second + index*second/2}
	}
	clock.Sure, s.Now = clock.Now-2*second, clock.Now
	if record.Due(s.Before.Due(), clock.Now) {
		s.Op = record.Op{Kind: record.End, Key: s.Op.Key}
		s.After, s.Hidden, _ = s.Before.End(clock, s.Write.Dot)
		return
	}
	timing := rapid.SampledFrom([]record.Timing{record.After, record.At, record.NoDeadline, record.KeepDeadline}).Draw(t, "timing")
	if rapid.IntRange(0, 2).Draw(t, "retimes") == 0 {
		timing |= rapid.SampledFrom([]record.Timing{0, 0, 0, record.IfUntimed, record.IfTimed, record.IfLater, record.IfSooner}).Draw(t, "if")
		s.Op = record.Op{Kind: record.Expire, Key: s.Op.Key}
	}
	if s.Op.Kind == record.Set || s.Op.Kind == record.Expire {
		s.Op.Timing, s.Op.Delta = timing, second*rapid.Int64Range(0, 14).Draw(t, "time")
		if has.inTime && timing.Rule() == record.After {
			s.Op.Delta /= 4
		}
	}
	if has.pins && s.Op.Kind == record.Expire {
		s.Op.Floor = max(0, rapid.Int64Range(-40, 25).Draw(t, "pin"))
		s.Op.ValueFloor = max(0, rapid.Int64Range(-25, 50).Draw(t, "rank"))
	} else if has.pins && s.Op.Kind == record.Incr {
		s.Op.ValueFloor = rapid.SampledFrom([]int64{0, 0, 0, 5, 15, 25, 6 * second}).Draw(t, "counter")
	}
	if floor := max(s.Op.Floor, s.Op.ValueFloor); has.pins && floor > 0 {
		s.Op.Doubts = []record.Claim{{Node: record.Writer(rapid.IntRange(0, 4).Draw(t, "doubted node")), Floor: floor}}
	}
	if drops := rapid.IntRange(0, 3).Draw(t, "drops") == 0; has.pins && drops { // even too early, since a node may have been written off
		s.Op.Gone = func(births []frontier.Dot, _ frontier.Dot) bool { return births != nil }
	}
	s.Op.On(clock)
	s.After, s.Hidden, s.Result = s.Before.Apply(s.Op, s.Write)
}

// DrawOp draws a command on one of Keys.
func DrawOp(t *rapid.T) record.Op {
	value := rapid.SampledFrom([]string{"10", "-3", "0", "9223372036854775800", "", "closed until further notice"})
	op := record.Op{
		Kind:    rapid.SampledFrom([]record.Kind{record.Incr, record.Set, record.Incr, record.Del}).Draw(t, "kind"),
		Key:     []byte(rapid.SampledFrom(Keys).Draw(t, "key")),
		WantOld: rapid.Bool().Draw(t, "wantOld"),
		Several: rapid.Bool().Draw(t, "several"),
	}
	switch op.Kind {
	case record.Incr:
		op.Delta = rapid.SampledFrom([]int64{1, 5, -3, 0, 1000, math.MaxInt64, math.MinInt64}).Draw(t, "delta")
	case record.Set:
		op.Value = []byte(value.Draw(t, "value"))
		op.Cond = rapid.SampledFrom([]record.Cond{0, 0, 0, record.IfAbsent, record.IfPresent, record.IfEqual}).Draw(t, "cond")
	}
	if op.Cond == record.IfEqual {
		op.Match = []byte(value.Draw(t, "match"))
	}
	return op
}
