package order

import (
	"strings"
	"testing"

	"atoll/internal/data/record"
)

const expiresAtA = "a EXPIRE 3; a waits 9; a reads; "

func TestAWriteAfterAnExpiryLeavesARenewedMemberAsAConflict(t *testing.T) {
	const split = "a put T f; a put T g; b meets a; a parts; "
	const renewed = split + "b EXPIRE 999; " + expiresAtA
	for _, c := range []struct {
		types, steps  string
		shown, listed writeSet
	}{
		{"hash zset", renewed + "a add T f", 2 + 4, 1},
		{"hash zset", renewed + "a put T f; a tidies; " + expiresAtA + "a put T f", 2 + 8, 1},
		{"hash zset", renewed + "a put T f; a parts; " + expiresAtA + "a put T f", 2 + 8, 1 + 4},
		{"hash zset", renewed + "a put T f; a put string", 8, 1 + 2},
		{"hash", renewed + "a put T f; a DEL; a tidies", 0, 1 + 2},
		{"zset", renewed + "a put T f; a DEL; a tidies", 2, 1},
		{"hash zset", split + expiresAtA + "a put T f", 4, 0},
		{"hash zset", split + expiresAtA + "a put T f; a DEL; a put string", 8, 0},
	} {
		for kind := range strings.FieldsSeq(c.types) {
			for _, end := range []string{"; a meets b; a tidies", "; a meets b; a tidies; a settles; a tidies"} {
				steps := strings.ReplaceAll(c.steps, " T", " "+kind) + end
				x, problem := tell(strings.Split(steps, ";"))
				a := x.sites["a"]
				if shown, _ := a.shown(); problem != "" || shown != c.shown || a.listed != c.listed || strings.Contains(end, "settles") && a.store.Untidy() {
					t.Errorf("%s: it shows %d and lists %d, want %d and %d; untidy: %v; %s", steps, shown, a.listed, c.shown, c.listed, a.store.Untidy(), problem)
				}
			}
		}
	}
}

func TestAMemberThatOftenExpiresInASplitTakesOneShelf(t *testing.T) {
	x, _ := tell(strings.Split("a parts; "+strings.Repeat("a add hash f; "+expiresAtA, 20)+"a add hash f", ";"))
	if hidden, _ := x.sites["a"].store.Markers(); hidden != 1 {
		t.Errorf("%d rows are hidden", hidden)
	}
}

func TestAChoreRenewsNoStream(t *testing.T) {
	sites := newLogSites(2)
	busy, idle := sites[0], sites[1]
	busy.write("XADD k * n old")
	idle.write("XADD k * n old")
	busy.merge(idle.site)
	busy.write("XGROUP CREATE k g 0")
	idle.merge(busy.site)
	idle.tidy()
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	busy.write("XADD k * n new")
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 999})
	if busy.merge(idle.site); len(busy.entries()) != 1 || busy.store.State(mergedKey).Deadline() == 0 || busy.losers(0) != "" {
		t.Errorf("the stream has %v until %d, and the conflicts %q", busy.entries(), busy.store.State(mergedKey).Deadline(), busy.losers(0))
	}
}
