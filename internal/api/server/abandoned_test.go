package server

import (
	"fmt"
	"io"
	"testing"
	"time"

	"atoll/internal/api/guard"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// closesAfterSilence sends a write with its close, on a connection that has been silent for a second. It gives the reply.
func (f *fake) closesAfterSilence(t *testing.T, command string, gone bool) string {
	return f.closesAfter(t, time.Second, command, gone)
}

func (f *fake) closesAfter(t *testing.T, silence time.Duration, command string, gone bool) string {
	ours, theirs := connectedSockets(t)
	if sendWithClose(theirs, command); gone {
		theirs.Close()
	}
	f.serveNow(ours, silence)
	reply, _ := io.ReadAll(theirs)
	return string(reply)
}

// A proxy acks for an app that has gone, so it looks like a script that waits.
func TestAForgottenKeysRivalIsToldFromOtherKeys(t *testing.T) {
	f := start(t, Config{})
	app, began := f.dial(), time.Now()
	silence := func() time.Duration { return time.Since(began) + time.Second } // since before all these writes, however long they take
	app.script("SET k later", "+OK")
	machine := machineOf(app.LocalAddr())
	f.server.starting.Lock()
	for i := range 4 * guard.RivalKeys {
		f.server.rivals.Note(guard.Writer{Machine: machine}, []record.Op{{Key: fmt.Append(nil, i)}}, f.Now())
	}
	f.server.starting.Unlock()
	f.closesAfter(t, silence(), "SET k held", false)
	app.script("GET k", "later")
	for i := range 20 {
		f.closesAfter(t, silence(), fmt.Sprint("SET new", i, " 1"), i%2 == 0)
		app.script(fmt.Sprint("GET new", i), "1")
	}
}

// One app holds a lock, frees it and exits, while another has been trying to take it.
func TestARivalWhoseConditionFailedKeepsNoWriteFromRunning(t *testing.T) {
	for _, gone := range []bool{false, true} {
		f := start(t, Config{})
		f.mu.Lock()
		f.apply(record.Op{Key: []byte("lock"), Value: []byte("first")}, frontier.Dot{Origin: 1, Seq: 1}, record.State{})
		f.seq++
		f.mu.Unlock()
		app := f.dial()
		app.script("SET lock second NX", "nil")
		if reply := f.closesAfterSilence(t, "DEL lock", gone); !gone && reply != ":1\r\n" {
			t.Errorf("got %q", reply)
		}
		app.script("SET lock second NX", "+OK")
		f.closesAfterSilence(t, "DEL lock", gone)
		app.script("GET lock", "second")
	}
}

func TestAWriteGoesBeneathADeadlineThatGotAhead(t *testing.T) {
	key := []byte("k")
	set, del := record.Op{Key: key, Value: []byte("text"), Timing: record.After, Delta: 5}, record.Op{Kind: record.Del, Key: key}
	var rivals guard.Rivals
	expire := []record.Op{{Kind: record.Expire, Key: key, Timing: record.After, Delta: 1000}}
	rivals.Ended(rivals.Note(guard.Writer{Conn: 1}, expire, time.Hour), expire, make([]record.Result, 1), false)
	ahead, certainty := rivals.Recount(guard.Writer{Conn: 2}, &set, time.Minute)
	if certainty != guard.Sure {
		t.Fatalf("its certainty is %v", certainty)
	}
	if ops := ahead.Beneath(nil, set); len(ops) != 1 || ops[0].Timing != record.KeepDeadline || ops[0].Cond != record.IfPresent {
		t.Errorf("a SET becomes %+v", ops)
	}
	if ops := ahead.Beneath(nil, del); len(ops) != 1 || ops[0].Kind != record.Del {
		t.Errorf("a DEL becomes %+v", ops)
	}
}

func TestTheHostLearnsWhenADelayedWriteOfADepartedClientWasSent(t *testing.T) {
	for _, gone := range []bool{false, true} {
		f := start(t, Config{})
		f.stall()
		c := f.dial()
		before := f.MeshTime(f.Now())
		c.send("SET a 1", "MGET a k", "SET k old")
		f.awaitOps(1)
		after := f.MeshTime(f.Now())
		if c.CloseWrite(); gone {
			c.Close()
		}
		time.Sleep(10 * briefBurst)
		first := f.takeWaiting()
		f.mu.Lock()
		f.saveLocked(first)
		f.mu.Unlock()
		f.awaitOps(1)
		op := f.takeWaiting().Ops[0]
		since := op.Turn.Since
		if gone && (since < before-briefBurst.Milliseconds() || since > after) || !gone && since != 0 {
			t.Errorf("gone is %v, and a write from %d to %d counts as sent by %d", gone, before, after, since)
		}
		if kept := op.Spared.Since; gone && (kept == 0 || kept > after || op.Spared.OwnNodes) {
			t.Errorf("a write from %d to %d keeps what it replaces by %+v", before, after, op.Spared)
		}
	}
}

// The replies ahead of the write are what asks its client, so the wait for word cannot run out before they are sent.
func TestASlowNodeStillLearnsThatADelayedWritesClientHasGone(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c := f.dial()
	c.send("SET a 1", "MGET a k", "SET k old")
	f.awaitOps(1)
	c.Close()
	time.Sleep(2 * briefBurst)
	f.drag.Store(int64(farewellPoll))
	f.takeWaiting().Done(order.Outcome{Results: make([]record.Result, 1)})
	f.awaitOps(1)
	last := f.takeWaiting()
	if last.Ops[0].Turn.Since == 0 {
		t.Error("the host is not told when it was sent")
	}
	last.Done(f.expiry)
}

func TestAnHTTPSClientThatWaitsIsToldFromOneThatHasGone(t *testing.T) {
	for _, gone := range []bool{false, true} {
		for try := 1; !halfClosesOverHTTPS(t, gone); try++ {
			if try == 20 {
				t.Fatal("the write is always refused")
			}
		}
	}
}

// halfClosesOverHTTPS reports false if the test itself was held up. The client was then silent for long enough to be refused rightly.
func halfClosesOverHTTPS(t *testing.T, gone bool) bool {
	f := start(t, Config{})
	began := time.Now()
	ours, theirs := connectedSockets(t)
	outer, _ := Callers{Listener: oneClient{conn: ours}, TLS: true}.Accept()
	if theirs.CloseWrite(); gone {
		theirs.Close()
	}
	app := f.dial()
	app.script("SET k rival", "+OK")
	inner, err := (&Door{Server: f.server}).Connect(outer.LocalAddr(), 0)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = inner.Write(encode("MSET k own other own"))
	reply := make([]byte, 1)
	_, _ = inner.Read(reply)
	if reply[0] == '-' && time.Since(began) >= briefBurst {
		reason := make([]byte, len(errGaveUp))
		if _, _ = io.ReadFull(inner, reason); string(reason) != errGaveUp {
			t.Errorf("the write got %q", reason)
		}
		inner.Close()
		outer.Close()
		app.script("MGET k other", "[rival nil]")
		return false
	}
	inner.Close()
	app.script("MGET k other", map[bool]string{false: "[own own]", true: "[rival own]"}[gone])
	sealed := []byte{23, 3, 3}
	_, _ = outer.Write(sealed)
	outer.Close()
	if got, _ := io.ReadAll(theirs); !gone && string(got) != string(sealed) {
		t.Errorf("the record came as %v", got)
	}
	return true
}

// ioredis disconnects by closing its sending side, and goes on reading.
func TestAnAppsNextWriteDoesNotOvertakeAConnectionThatItHasClosed(t *testing.T) {
	f := start(t, Config{})
	app := f.dial()
	app.script("PING", "+PONG")
	for i := range 20 {
		ours, theirs := connectedSockets(t)
		serve := f.accept(ours, 0)
		sendWithClose(theirs, fmt.Sprint("SET k", i, " old"))
		app.send(fmt.Sprint("SET k", i, " new"))
		time.Sleep(time.Millisecond) // its goroutine is slow to run
		serve()
		app.expect("+OK")
		app.script(fmt.Sprint("GET k", i), "new")
	}
}
