package server

import (
	"bytes"
	"testing"
)

// Neither write has been answered, so both orders are right, but an app may count on the order in which it sent them.
// A node cannot know what a connection has until it has parsed that far.
func TestOpenAWriteBehindALongPipelineIsOvertakenOnAnotherConnection(t *testing.T) {
	f := start(t, Config{})
	first, second := f.dial(), f.dial()
	first.script("PING", "+PONG")
	second.script("PING", "+PONG")
	const ahead = 20_000
	if _, err := first.Write(append(bytes.Repeat(encode("GET other"), ahead), encode("SET k old")...)); err != nil {
		t.Fatal(err)
	}
	second.script("SET k new", "+OK")
	for range ahead {
		first.reply()
	}
	first.expect("+OK")
	if second.send("GET k"); second.reply() == "old" {
		t.Log("expected failure: the write that was sent first came last")
	}
}
