package order_test

import (
	"maps"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The island that has saved the SET does its chores before the merge.
func TestAnUncertainSetOfACollectionLosesWhole(t *testing.T) {
	for start, edits := range map[string][]string{
		"hash": {"HSET k a 7", "HSET k c 7", "HDEL k a", "HDEL k none"}, "set": {"SADD k c", "SREM k a", "SREM k none"},
		"zset": {"ZADD k 5 c", "ZINCRBY k 1 a"}, "list": {"RPUSH k c", "LPOP k"}, "stream": {"XADD k 3-* f c"},
	} {
		p := newPairs(t, starts[start])
		for _, edit := range edits {
			for how, doubt := range withFloors {
				p.play("SET k text", edit, doubt, func(p *pairs, saver order.Site, first []record.Op) order.Site {
					other := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first)
					other.Tidy(secondAt + 300)
					for _, merged := range []order.Site{p.merge(saver, other), p.merge(other, saver)} {
						got, conflicts := factsOf(merged), merged.Store().Inspect([]byte("k")).Conflicts
						if want := factsOf(saver); !maps.Equal(got, want) || len(conflicts) != 1 {
							t.Errorf("%s with the doubt of a %s: got %v, want %v; the conflicts are %v", edit, how, got, want, conflicts)
						}
						merged.Run(secondAt+6000, otherNode, opsOf(t, "EXPIRE k 500"))
						merged.Tidy(secondAt + 6000)
						if got["k ends"] = "151"; !maps.Equal(factsOf(merged), got) {
							t.Errorf("%s with the doubt of a %s: the next write leaves %v", edit, how, factsOf(merged))
						}
					}
					return saver
				})
			}
		}
	}
}

// The session has seen its SET, or another app has set the key since.
func TestASetThatHasTakenEffectGivesNoMemberBack(t *testing.T) {
	for how, doubt := range withFloors {
		p := newPairs(t, "SADD k a b")
		set, del, add := opsOf(t, "SET k text"), opsOf(t, "DEL k"), opsOf(t, "SADD k c")
		node := doubt("SET k text", set, add)
		seen := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), set)
		seen.Run(secondAt+300, 3, del)
		add[0].Turn.At = secondAt + 400
		if seen.Run(secondAt+400, node, add); factsOf(seen).String() != `map[k set "c":"" 1]` || len(seen.Store().Inspect([]byte("k")).Conflicts) > 0 {
			t.Errorf("with the doubt of a %s, after a DEL: got %v", how, factsOf(seen))
		}
		got := p.play("SET k text", "SADD k c", doubt, func(p *pairs, saver order.Site, first []record.Op) order.Site {
			other := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first)
			other.Run(secondAt+3000, 3, opsOf(t, "SET k later"))
			return p.merge(saver, other)
		})
		if got.String() != "map[k:later]" {
			t.Errorf("with the doubt of a %s, beside a SET: got %v", how, got)
		}
	}
}
