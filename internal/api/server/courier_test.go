package server

import (
	"fmt"
	"runtime/metrics"
	"testing"

	"atoll/internal/island/pubsub"
)

// Each goroutine that is ready to run stands ahead of the node's loop.
func TestAMessageStartsFewGoroutinesForItsManySubscribers(t *testing.T) {
	const subscribers, messages = 300, 3
	f := start(t, Config{})
	var clients []*client
	for range subscribers {
		clients = append(clients, f.dial())
		clients[len(clients)-1].script("SUBSCRIBE alerts", "[subscribe alerts :1]")
	}
	created := func() uint64 {
		sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	before := created()
	for i := range messages {
		f.server.Deliver(pubsub.Topic{Name: "alerts"}, nil, fmt.Append(nil, i))
		for _, c := range clients {
			c.expect(fmt.Sprintf("[message alerts %d]", i))
		}
	}
	if n := created() - before; n > messages*subscribers/2 {
		t.Errorf("%d messages to %d subscribers started %d goroutines", messages, subscribers, n)
	}
}
