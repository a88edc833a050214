package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The app port has left out the half of a transfer that a later SET hides.
func TestARetryDoesNotRunACommandThatWasPutBeforeItsRival(t *testing.T) {
	onSeeds(t, threeSites, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.set("b-1", "from", "100")
		transfer := record.Once(nil, []byte("id"), []record.Op{{Kind: record.Incr, Key: []byte("from"), Delta: -5}, {Kind: record.Incr, Key: []byte("to"), Delta: 5}})
		guard := transfer[0]
		guard.Delta, guard.Cond = 1, record.Derived
		b.answerTo(b.send("b-1", guard, transfer[2]))
		retry := b.send("c-2", transfer...)
		if b.Run(time.Second); retry.Fate != order.Saved || retry.Results[0].Verdict() != record.Unanswered {
			b.t.Errorf("the retry got %+v", retry)
		}
		b.awaitValues("from", "100")
		b.awaitValues("to", "5")
	})
}
