package faults

import (
	"syscall"
	"testing"
	"time"
)

// On one busy core the two hear each other well before anybody else. Here the others are held back instead.
func TestLeadersThatWakeTogetherServeNothingOld(t *testing.T) {
	t.Parallel()
	m := startKeepers(t, 4)
	host, standby, others := m[0], m[1], m[2:]
	signal := func(s syscall.Signal, nodes ...*node) {
		for _, n := range nodes {
			n.signal(s)
		}
	}
	ctx, reader, writer := t.Context(), host.dial(), others[0].dial()
	defer reader.Close()
	defer writer.Close()
	must(t, reader.Set(ctx, "beds", "old", 0).Err())

	signal(syscall.SIGSTOP, host, standby)
	await(t, outage, "a write in the other island", func() bool { return writer.Set(ctx, "beds", "new", 0).Err() == nil })
	time.Sleep(2 * staleAfter)
	signal(syscall.SIGSTOP, others...)
	standby.signal(syscall.SIGCONT)
	time.Sleep(30 * time.Millisecond)
	host.signal(syscall.SIGCONT)
	defer time.AfterFunc(700*time.Millisecond, func() { signal(syscall.SIGCONT, others...) }).Stop()

	await(t, patience, "a read on the woken host", func() bool {
		got, err := reader.Get(ctx, "beds").Result()
		if err == nil && got != "new" || err != nil && !hasCode(err, "STALE") {
			t.Fatalf("the woken host answered %q, %v", got, err)
		}
		return err == nil
	})
}
