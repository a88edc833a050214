package server

import (
	"testing"
	"time"
)

func TestSeveralKeysAreNotReadAcrossAGap(t *testing.T) {
	for name, call := range map[string]int64{"it opens before the read": 1, "it opens during the read": 2} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Config{})
			c, other := f.dial(), f.dial()
			c.script("SET b 2", "+OK")
			f.tearsAt.Store(call)
			c.send("MGET a b")
			for deadline := time.Now().Add(time.Second); !f.server.anyHeld.Load(); time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the read was not held, and gave ", c.reply())
				}
			}
			other.script("GET b", "2", "MGET b", "[2]", "SET a 1", "+OK")
			f.tears.Add(1)
			f.server.Changed(f.Now())
			c.expect("[1 2]")
		})
	}
}
