package order_test

import (
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The first runs as late as it may, and the second as soon as its node lets it go.
func TestAnUncertainClaimLosesToItsSessionsNext(t *testing.T) {
	for how, doubt := range withFloors {
		p, first, second := newPairs(t, starts["stream"]), opsOf(t, "XAUTOCLAIM k g bob 0 0"), opsOf(t, "XAUTOCLAIM k g amy 0 0")
		saver, other := order.NewSite(2, startAt, p.scripts, p.start), order.NewSite(3, startAt, p.scripts, p.start)
		node := doubt("XAUTOCLAIM k g bob 0 0", first, second)
		if !saver.Run(second[0].Turn.FloorOf([]byte("k")), node, second) || !other.Run(first[0].Turn.Until(), firstNode, first) {
			t.Fatal("refused")
		}
		if got := factsOf(p.merge(saver, other)).String(); !strings.Contains(got, ` 2 amy"`) {
			t.Errorf("with the doubt of a %s: got %v", how, got)
		}
	}
}

// The other app acts before the floor, through another node.
func TestAGroupsReadAfterADoubtUndoesNoOtherAppsCommand(t *testing.T) {
	const group, read = `k stream "group g"`, "XREADGROUP GROUP g ann STREAMS k >"
	for how, doubt := range withFloors {
		for _, first := range []string{read, "XGROUP SETID k g $"} {
			for _, other := range []string{"XGROUP DESTROY k g", "XGROUP SETID k g 0"} {
				var want string
				got := newPairs(t, starts["stream"]).play(first, read, doubt, func(p *pairs, saver order.Site, first []record.Op) order.Site {
					near := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first)
					near.Run(secondAt+300, 3, opsOf(t, other))
					want = factsOf(near)[group]
					return p.merge(saver, near)
				})
				if got[group] != want {
					t.Errorf("%s with the doubt of a %s, beside %s: got %v", first, how, other, got)
				}
			}
		}
	}
}

// This is an expected failure; see docs/known-issues.md. The consumer's row keeps no stamp of its delete, by which a new host could refuse the read.
func TestOpenAHeldUpGroupReadBringsBackTheConsumerThatItsSessionDeleted(t *testing.T) {
	got := newPairs(t, starts["stream"]).play("XREADGROUP GROUP g ann STREAMS k >", "XGROUP DELCONSUMER k g ann", anyDoubt(1)["earlier token"], changeOfHost)
	if got[`k stream "of 1:g consumer ann"`] == "" {
		t.Error("the delete holds, so this is no longer a known issue")
	}
}
