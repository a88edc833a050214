package order_test

import (
	"fmt"
	"maps"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
)

// The deadline in doubt passes during the split, and another app writes the key in the island that has it.
func TestAnUncertainDeadlineEndsNothingThatItsSessionSavedLater(t *testing.T) {
	const never, otherAt, laterAt = "EVAL return(1) 1 k", secondAt + 2500, secondAt + 4500
	for _, c := range []struct{ start, first, other, second, want string }{
		{"HSET k a 1", "EXPIRE k 3", "HSET k c 3", "HSET k b 2", `map[k hash "a":"1" 1 k hash "b":"2" 1 k hash "c":"3" 1]`},
		{"SADD k a; EXPIRE k 600", "EXPIRE k 3", "SADD k c", "SADD k b", `map[k ends:160 k set "a":"" 1 k set "b":"" 1 k set "c":"" 1]`},
		{"SET k 40", "EXPIRE k 3", never, "INCR k", "map[k:41]"},
		{"SET k 40", "PEXPIREAT k 1", never, "INCR k", "map[k:1]"},
		{"SET k 40 EX 600", "EXPIRE k 3", "INCR k", "INCR k", "map[k:42 k ends:160]"},
		{"SET k 40", "EXPIRE k 900", "INCR k", "EXPIRE k 500", "map[k:41 k ends:151]"},
		{"SADD k a", "PERSIST k", "EXPIRE k 900", "EXPIRE k 500", `map[k ends:191 k set "a":"" 1]`},
		// Another app's later deadline holds, and so does one in doubt that has ended nothing.
		{"HSET k a 1", "EXPIRE k 3", "EXPIRE k 1", "HSET k b 2", "map[]"},
		{"SET k 40", "EXPIRE k 3", "EXPIRE k 1", "INCR k", "map[]"},
		{"SET k 40", "EXPIRE k 500", never, "INCR k", "map[k:41 k ends:151]"},
	} {
		for how, doubt := range withFloors {
			p, first, second := newPairs(t, c.start), opsOf(t, c.first), opsOf(t, c.second)
			saver, other := order.NewSite(2, startAt, p.scripts, p.start), order.NewSite(3, startAt, p.scripts, p.start)
			node := doubt(c.first, first, second)
			if second[0].Turn = timed(second[0].Turn, laterAt); !saver.Run(laterAt, node, second) {
				t.Fatalf("%+v: refused", c)
			}
			heldUp(p, other, first).Run(otherAt, 3, opsOf(t, c.other))
			end := func(s order.Site, now int64) { s.Run(now, 0, record.EndOps([][]byte{[]byte("k")})) }
			end(other, laterAt)
			other.Tidy(laterAt)
			merged := p.merge(saver, other)
			if end(merged, secondAt+6000); factsOf(merged).String() != c.want {
				t.Errorf("%+v with the doubt of a %s: got %v", c, how, factsOf(merged))
			}
		}
	}
}

// String leaves out the keys that are missing.
func (f facts) String() string {
	shown := maps.Clone(map[string]string(f))
	maps.DeleteFunc(shown, func(_, value string) bool { return value == "" })
	return fmt.Sprint(shown)
}

func TestACollectionsDeadlineHoldsOnlyForItsOwnSessionsUncertainValue(t *testing.T) {
	for other, want := range map[string]string{"EVAL return(1) 1 k": "map[k:own k ends:151]", "SET k other": "map[k:other]"} {
		got := newPairs(t, "HSET k a 1").play("SET k own", "EXPIRE k 500", byNode, func(p *pairs, saver order.Site, first []record.Op) order.Site {
			near := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first)
			near.Run(secondAt+300, 3, opsOf(t, other))
			return p.merge(saver, near)
		})
		if got.String() != want {
			t.Errorf("beside %s: got %v", other, got)
		}
	}
}

// The other app writes through the node that the session has left. Either may have had no token.
func TestARenewalAfterADoubtUndoesNoOtherAppsWriteThroughItsNode(t *testing.T) {
	for _, c := range []struct{ start, second string }{{"SET k 40 EX 600", "EXPIRE k 900"}, {"HSET k a 1", "HSET k b 2"}} {
		for i := range 4 {
			other, doubt := []session.Turn{beforeToken(2), {Session: 2}}[i%2], []doubt{byToken, byClient}[i/2]
			got := newPairs(t, c.start).play("EVAL return(1) 1 k", c.second, doubt, func(p *pairs, saver order.Site, first []record.Op) order.Site {
				near, logout := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first), opsOf(t, "DEL k")
				logout[0].Turn = timed(other, secondAt+300)
				near.Run(secondAt+300, firstNode, logout)
				return p.merge(saver, near)
			})
			if got.String() != "map[]" {
				t.Errorf("%+v in story %d: got %v", c, i, got)
			}
		}
	}
}

func TestAFieldSetAfterADoubtLosesToAnotherAppsLaterDelete(t *testing.T) {
	for first, others := range map[string][]string{"DEL k": {"HSET k c 3", "DEL k", "HSET k d 4"}, "HSET k c 3": {"DEL k", "HSET k d 4"}} {
		newPairs(t, "HSET k a 1").play(first, "HSET k b 2", byNode, func(p *pairs, saver order.Site, late []record.Op) order.Site {
			other := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), late)
			for i, command := range others {
				other.Run(secondAt+3000+int64(i), otherNode, opsOf(t, command))
			}
			merged := p.merge(saver, other)
			got, lost := factsOf(merged), merged.Store().Inspect([]byte("k")).Conflicts
			if got.String() != `map[k hash "d":"4" 1]` || len(lost) != 1 || string(lost[0].Value) != "2" {
				t.Errorf("after an uncertain %s: got %v, and the conflicts %v", first, got, lost)
			}
			return merged
		})
	}
}
