package record_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// as runs op as a write that came through a node.
func (h *host) as(node record.Writer, at int64, op record.Op) {
	var hidden []record.Sibling
	h.state, hidden, _ = h.state.Apply(op, record.Write{Dot: h.next, Stamp: at, Writer: node})
	h.archived = append(h.archived, hidden...)
	h.next.Seq++
}

func stillOpen(open bool) func(record.Claim) bool { return func(record.Claim) bool { return open } }

func claiming(claims ...record.Claim) *record.Claiming {
	c := new(record.Claiming)
	for _, claim := range claims {
		c.New = append(c.New, record.NewClaim{Claim: claim, Enough: claim.Floor})
	}
	return c
}

// This knows only what docs/merging.md promises, and what one app did: it sent a SET to the north,
// and went on counting in the south. Each increment is a power of two, so a total shows which it holds, and how often.
func TestAnAppsOwnSetNeverReplacesItsLaterIncrements(t *testing.T) {
	const setAt, floor, first, number = 1000, 2800, 1 << 40, 2 << 40
	const appsNode, otherNode, session, otherSession = 1, 2, 7, 8
	rapid.Check(t, func(t *rapid.T) {
		north, south, west := newHost(1), newHost(2), newHost(3)
		north.do(1, set(fmt.Sprint(first)))
		south.state, west.state = north.state, north.state
		bit := int64(1)
		count := func(h *host, at int64, op record.Op) int64 {
			bit *= 2
			op.Kind, op.Delta = record.Incr, bit
			h.as(otherNode, at, op)
			return bit
		}
		others := func(h *host, at int64) (sum int64) {
			for range rapid.IntRange(0, 2).Draw(t, "other apps' increments") {
				sum += count(h, at, record.Op{})
			}
			return sum
		}
		others(west, 10)
		before := others(south, 10)

		doubted, text := rapid.Bool().Draw(t, "it was told UNCERTAIN"), rapid.Bool().Draw(t, "text")
		own := record.Op{Value: fmt.Append(nil, number), Author: record.AuthorOf(session, appsNode)}
		next := record.Op{Claiming: claiming(record.Claim{Author: own.Author, Node: appsNode, Floor: floor})}
		if doubted {
			own.Author, next = 0, record.Op{Floor: floor, Claiming: claiming(record.Claim{Node: appsNode, Floor: floor})}
		}
		since := count(south, setAt+1, next) + others(south, floor)
		if rapid.Bool().Draw(t, "the south has a new log") {
			south.next = frontier.Dot{Origin: 4, Seq: 1}
			since += count(south, floor, next)
		}

		want, loser, node := fmt.Sprint(number+since), "", record.Writer(appsNode)
		if text {
			own.Value, want, loser = []byte("closed"), fmt.Sprint(first+before+since), "closed"
		}
		if (text || !doubted) && rapid.Bool().Draw(t, "the SET was another app's") {
			if want, loser = string(own.Value), ""; doubted {
				node = otherNode
			} else {
				own.Author = record.AuthorOf(otherSession, appsNode)
			}
		}
		north.as(node, setAt, own)

		islands := rapid.Permutation([]*host{north, south, west}).Draw(t, "order")
		h := newHost(5)
		for _, other := range islands {
			h.state = record.Join(h.state, other.state)
		}
		for round := range 3 {
			conflicts := h.state.Conflicts(h.archived)
			if got := show(h.state); got != fmt.Sprintf("%q", want) || loser != "" && !slices.ContainsFunc(conflicts, func(c record.Conflict) bool { return string(c.Value) == loser }) {
				t.Fatalf("the key is %s, not %s, with the conflicts %v", got, want, conflicts)
			}
			total, counts := record.ParseInt([]byte(want))
			if !counts || want == string(own.Value) {
				return
			}
			// The merge is cut, and both sides go on. In the end no SET is left to turn up.
			total += count(h, 2*floor, record.Op{Open: stillOpen(round == 0)})
			if round == 0 {
				total += count(south, 2*floor, next)
			}
			h.state, want = record.Join(h.state, south.state), fmt.Sprint(total)
		}
	})
}

func TestClaimsAreBoundedAndGoOnceTheyAreSettled(t *testing.T) {
	plain, claimed := newHost(1), newHost(1)
	var sizes []int
	for session := range uint64(400) {
		plain.as(1, 100, record.Op{Kind: record.Incr, Delta: 1})
		c := claiming(record.Claim{Author: record.AuthorOf(session+1, 1), Node: 1, Floor: 100})
		c.New[0].Routine = session < 100
		claimed.as(1, 100, record.Op{Kind: record.Incr, Delta: 1, Claiming: c})
		sizes = append(sizes, claimed.state.Size())
	}
	if sizes[7] != sizes[99] || sizes[100] <= sizes[99] || sizes[347] != sizes[399] {
		t.Errorf("the counter's sizes were %v", sizes)
	}
	plain.as(1, 100, record.Op{Kind: record.Incr})
	if claimed.as(1, 100, record.Op{Kind: record.Incr, Open: stillOpen(false)}); !same(plain.state, claimed.state) {
		t.Error("settled claims have left a trace")
	}
}

// The south counts with a floor. A third island has that under a number, while the south goes on to a write that is no SET.
func TestIncrementsWithAFloorOutlastADeadline(t *testing.T) {
	expire := record.Op{Kind: record.Expire, Timing: record.At, Delta: 5000}
	end := func(h *host) {
		h.state, _, _ = h.state.End(record.Clock{Now: 5000}, h.next)
		h.next.Seq++
	}
	for name, goOn := range map[string]func(south *host){
		"the counter ends, and starts again": func(south *host) {
			south.do(3000, expire)
			end(south)
			if r := south.do(5000, record.Op{Kind: record.Incr}); r.Number != 0 {
				t.Errorf("it starts again from %d", r.Number)
			}
		},
		"another app's text wins, and gets a deadline": func(south *host) {
			east := newHost(4)
			east.do(500, set("closed"))
			south.state = record.Join(south.state, east.state)
			south.do(3000, expire)
		},
	} {
		north, south := newHost(1), newHost(2)
		north.do(1000, set("100"))
		south.do(1001, record.Op{Kind: record.Incr, Delta: 5, Floor: 2800})
		third := record.Join(north.state, south.state)
		goOn(south)
		if all := record.Join(third, south.state); show(all) != `"105"` || all.Version() < third.Version() {
			t.Errorf("%s: the key went from %s at %s to %s at %s", name, show(third), third.Version(), show(all), all.Version())
		}
	}
}
