package server

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"atoll/internal/api/guard"
)

// ioredis sends its close only a moment after disconnect() has returned, so nothing marks the first connection.
func TestAWriteDoesNotOvertakeOneThatCameOnAnotherConnection(t *testing.T) {
	f := start(t, Config{})
	first, second := f.dial(), f.dial()
	first.script("PING", "+PONG")
	second.script("PING", "+PONG")
	for i := range 3000 {
		// The kernel holds a packet back while another thread is in a call on its socket.
		f.server.each(func(c *conn) {
			for c.sock.state.Load() != waiting {
				runtime.Gosched()
			}
		})
		key := fmt.Sprint("k", i)
		first.send([]string{"SET " + key + " old", "INCR " + key}[i%2])
		second.script("SET "+key+" 100", "+OK")
		first.reply()
		second.script("GET "+key, "100")
	}
}

// After a silence and a rival, the first write waits a moment for a close that may be behind it.
func TestAWriteDoesNotOvertakeOneThatWaitsForWordOfItsClient(t *testing.T) {
	f := start(t, Config{})
	first, second := f.dial(), f.dial()
	for range 3 {
		first.script("PING", "+PONG")
		second.script("SET k rival", "+OK")
		time.Sleep(guard.LeastResend + briefBurst)
		first.send("SET k old")
		second.script("SET k new", "+OK")
		first.expect("+OK")
		second.script("GET k", "new")
	}
}
