package order

import (
	"strings"
	"testing"

	"atoll/internal/data/record"
)

// Redis's sixth sum of 0.01 has 18 decimals, which is one more than a counter has.
func TestSmallIncrementsOfAScoreKeepTheirDigitsAndAddUp(t *testing.T) {
	for _, c := range []struct {
		amounts       []string
		alone, merged string
	}{
		{[]string{"0.05", "0.01"}, "0.060000000000000005", "5.06"},
		{[]string{"0.05", "0.01", "0.04"}, "0.1", "5.1"},
		{[]string{"0.1", "0.2", "-0.3"}, "5.551115123125783e-17", "5"},
		{[]string{"-0.05", "-0.01"}, "-0.060000000000000005", "4.94"},
	} {
		stamp := int64(1000)
		north, south := newSite(1, &stamp), newSite(2, &stamp)
		add := func(s *site, amount string) {
			s.do(record.OpenOp(record.TypeSortedSet, mergedKey, 1),
				record.Op{Kind: record.AddScore, Key: record.AppendRowKey(nil, record.TypeSortedSet, mergedKey, "a"), Value: []byte(amount)})
		}
		add(south, "5")
		for _, amount := range c.amounts {
			add(north, amount)
		}
		alone := contents(t, north.store)["a"]
		if south.merge(north); alone != c.alone || contents(t, south.store)["a"] != c.merged || south.losers(0) != "" {
			t.Errorf("%v give %s, and with 5 more %v; the conflicts are %q", c.amounts, alone, contents(t, south.store), south.losers(0))
		}
	}
}

// afterDismissal gives the members once site b has dismissed the score of c, and site a has deleted the key with only the winner in it.
func afterDismissal(t *testing.T, winner string) map[string]string {
	x, _ := tell(strings.Split("c put zset a; "+winner+" put zset a; a meets b; b meets a; b meets c; a DEL", ";"))
	b := x.sites["b"]
	version, kind, member := record.SplitMemberVersion(b.store.Inspect(mergedKey).Conflicts[0].Version)
	dismiss := step{op: record.Op{Kind: record.Dismiss, Key: record.AppendRowKey(nil, kind, mergedKey, member), Match: []byte(version)}}
	var needs bundle
	needs.noteRecall(&dismiss.op)
	dismiss.recall = needs.recalls[0]
	b.doSteps([]step{dismiss})
	b.merge(x.sites["a"].site)
	return contents(t, b.store)
}

func TestADismissedScoreDoesNotBecomeTheValue(t *testing.T) {
	for _, winner := range []string{"a", "b"} {
		if members := afterDismissal(t, winner); len(members) > 0 {
			t.Errorf("if %s has won, the members are %v", winner, members)
		}
	}
}
