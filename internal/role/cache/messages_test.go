package cache

import (
	"testing"

	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

func TestARefusalInAKeepersOwnWordsStaysFinalAtItsCache(t *testing.T) {
	sent := result{Outcome: order.Outcome{Fate: order.Refused, Reason: refusal.Refusal{Code: refusal.Overran, Detail: "other words"}}}
	_, got := readResult(wire.NewReader(appendResult(nil, 1, &sent)), new(order.Outcome))
	if reply := got.Reason.OfWrite(true); reply != "ERR other words" {
		t.Errorf("its app gets %q", reply)
	}
}
