package server

import (
	"runtime/metrics"
	"testing"

	"atoll/internal/island/pubsub"
)

// Each goroutine that is ready to run stands ahead of the node's loop.
func TestAMessageStartsFewGoroutinesForItsManySubscribers(t *testing.T) {
	expectFewGoroutines(t, "alerts", func(f *fake) { f.server.Deliver(pubsub.Topic{Name: "alerts"}, nil, []byte("set"), pubsub.Stamp{}) })
}

func TestAChangeStartsFewGoroutinesForItsManySubscribers(t *testing.T) {
	expectFewGoroutines(t, keyspaceChannel+"beds", func(f *fake) { f.dial().script("SET beds 1", "+OK") })
}

func expectFewGoroutines(t *testing.T, channel string, send func(*fake)) {
	const subscribers, messages = 300, 3
	f := start(t, Config{})
	var clients []*client
	for range subscribers {
		clients = append(clients, f.dial())
		clients[len(clients)-1].send("SUBSCRIBE " + channel)
	}
	for _, c := range clients {
		c.expect("[subscribe " + channel + " :1]")
	}
	created := func() uint64 {
		sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	before := created()
	for range messages {
		send(f)
		for _, c := range clients {
			c.expect("[message " + channel + " set]")
		}
	}
	if n := created() - before; n > messages*subscribers/2 {
		t.Errorf("%d messages to %d subscribers started %d goroutines", messages, subscribers, n)
	}
}
