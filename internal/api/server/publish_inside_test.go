package server

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

func TestPipelinedTransactionsPublishInOneRoundTrip(t *testing.T) {
	f, b := startWithBroker(t)
	c := f.dial()
	var commands, wants []string
	for i := range 3 {
		commands = append(commands, "MULTI", "INCR n", "PUBLISH alerts a", "EXEC", "ATOLL.EXEC 3 PUBLISH alerts b")
		wants = append(wants, "+OK", "+QUEUED", "+QUEUED", fmt.Sprintf("[:%d :1]", i+1), "[:1]")
	}
	c.send(commands...)
	for range 6 {
		b.awaitCall(t)
	}
	b.run()
	c.expect(wants...)
	b.expectDelivered(t, 6)
}

func TestOnlyATransactionThatHasJustRunPublishes(t *testing.T) {
	f, b := startWithBroker(t)
	c := f.dial()
	const once = "ATOLL.ONCE x ATOLL.EXEC 2 INCR n 3 PUBLISH alerts a"
	f.requestsOf(c, 2, once)[0].Done(order.Outcome{Results: []record.Result{{Number: int64(record.Ran)}, {Number: 1}}})
	b.awaitCall(t)
	b.run()
	c.expect("[:1 :1]")

	f.requestsOf(c, 2, once)[0].Done(order.Outcome{Results: []record.Result{{Number: int64(record.Repeated)}, {Number: 1}}})
	c.expect("[:1 :0]")
	f.requestsOf(c, 2, once)[0].Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.NoHost)})
	c.expect("-TRYAGAIN...")
	f.requestsOf(c, 1, "WATCH n", "MULTI", "PUBLISH alerts a", "EXEC")[0].Done(order.Outcome{Results: []record.Result{{Status: record.Outdated}}})
	c.expect("+OK", "+OK", "+QUEUED", "[]")
	b.run()
	b.expectDelivered(t, 1)
}

func TestATransactionInsideAnotherPublishes(t *testing.T) {
	f, b := startWithBroker(t)
	c := f.dial()
	c.send("MULTI", "ATOLL.EXEC 3 PUBLISH other a 2 INCR n", "ATOLL.EXEC 3 PUBLISH alerts b", "EXEC")
	b.awaitCall(t)
	b.awaitCall(t)
	b.run()
	c.expect("+OK", "+QUEUED", "+QUEUED", "[[:0 :1] [:1]]")
}

func TestASavedTransactionHasNoTryAgainInItsReply(t *testing.T) {
	f := start(t, Config{Timeout: 300 * time.Millisecond})
	f.dial().script("ATOLL.EXEC 2 INCR n 3 PUBLISH alerts a 2 PUBSUB NUMPAT", "[:1 :0 -ERR the transaction is saved...")
}
