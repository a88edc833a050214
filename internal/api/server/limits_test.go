package server

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
)

func TestAStuckBackendStillGetsAnswers(t *testing.T) {
	const timeout = 500 * time.Millisecond
	f := startCache(t, Config{Timeout: timeout})
	f.stuck.Store(true)
	c := f.dial()
	for range 2 {
		within(t, timeout*9/10, timeout*7/4, func() {
			c.script("GET a", "-STALE ...", "INCR b", "-UNCERTAIN ...", "SET a 1", "-TRYAGAIN ...", "GET b", "-STALE ...", "PING", "+PONG")
		})
	}
	within(t, timeout*9/10, timeout*7/4, func() { c.script("INCR b", "-UNCERTAIN ...") })
	f.answer(f.nextRead("a")) // too late to be anyone's reply
	c.script("ECHO x", "x")
}

func TestReadsInFlightAreBounded(t *testing.T) {
	f := startCache(t, Config{Timeout: time.Second})
	mget := "MGET" + strings.Repeat(" "+strings.Repeat("k", record.MaxKeyBytes), 180)
	for f.server.readBytes.Load() <= maxReadBytes {
		f.dial().send(mget)
		<-f.reads
	}
	f.dial().script("GET a", "-STALE this node has too many reads in flight")
}

func TestOnlyStrangersAreClosedForIdling(t *testing.T) {
	const wait = 300 * time.Millisecond
	f := start(t, Config{Password: "sesame", AuthWait: wait, DeadWait: wait})
	member := f.dial()
	member.script("AUTH sesame", "+OK", "SET a 1", "+OK")
	within(t, wait*9/10, 5*wait, func() { f.dial().expect("EOF") })
	within(t, wait*9/10, 5*wait, func() { // talking does not put it off
		c := f.dial()
		for c.send("AUTH wrong"); strings.HasPrefix(c.reply(), "-WRONGPASS"); c.Write(encode("AUTH wrong")) {
			time.Sleep(wait / 10)
		}
	})
	within(t, wait*9/10, 5*wait, func() { // nor does RESET
		c := f.dial()
		for i := 0; i < 100; i++ {
			if c.Write(encode("RESET")); c.reply() != "+RESET" {
				break
			}
			time.Sleep(wait / 10)
		}
	})
	member.script("GET a", "1")
	within(t, wait*9/10, 5*wait, func() { member.script("RESET", "+RESET"); member.expect("EOF") })
}

func TestAClientThatReadsNothingIsClosed(t *testing.T) {
	f := start(t, Config{DeadWait: 300 * time.Millisecond})
	c, value := f.dial(), strings.Repeat("v", record.MaxValueBytes)
	c.script("SET v "+value, "+OK")
	gets := slices.Repeat([]string{"GET v"}, maxUnreadBytes/len(value)-1)
	c.send(gets...)
	within(t, 250*time.Millisecond, 10*time.Second, func() {
		for end := time.Now().Add(11 * time.Second); f.server.connections() > 0 && time.Now().Before(end); {
			time.Sleep(5 * time.Millisecond)
		}
	})
	if n, _ := io.Copy(io.Discard, c); n >= int64(len(gets)*len(value)) {
		t.Fatal("it was sent everything")
	}
}
