package server

import (
	"fmt"
	"testing"
)

// ioredis sends its close only a moment after disconnect() has returned, so nothing marks the first connection.
func TestAWriteDoesNotOvertakeOneThatCameOnAnotherConnection(t *testing.T) {
	f := start(t, Config{})
	first, second := f.dial(), f.dial()
	first.script("PING", "+PONG")
	second.script("PING", "+PONG")
	for i := range 3000 {
		key := fmt.Sprint("k", i)
		first.send([]string{"SET " + key + " old", "INCR " + key}[i%2])
		second.script("SET "+key+" 100", "+OK")
		first.reply()
		second.script("GET "+key, "100")
	}
}
