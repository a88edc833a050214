package server

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/guard"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// writable lists the keys that the host would let some ops change.
func writable(ops []record.Op) string {
	var keys []string
	for _, op := range ops {
		if op.Kind.ChangesValue() {
			keys = append(keys, string(op.Key))
		}
	}
	return strings.Join(keys, " ")
}

func TestWhatAClosedClientsCommandLeavesOutIsCountedAndKept(t *testing.T) {
	for _, c := range []struct {
		command, rival string
		gotAhead       bool
		counted        uint64
		history        string
	}{
		{"SET k old", "SET k new", true, 1, "old"},
		{"SET k old", "SET k new", false, 1, "old"},
		{"SET k text", "INCR k", true, 1, "text"},
		{"SET k old XX", "INCR k", true, 1, "old"},
		{"SET k old", "GETSET k new", true, 1, "old"},
		{"MSET k old j kept", "SET k new", true, 1, "old"},
		{"MSET k one j two", "DEL k", false, 1, "one two"},
		{"HSET k f old g kept", "HSET k f new", true, 1, "old"},
		{"HSET k f old", "RENAME draft k", true, 1, "old"},
		{"DEL k", "SET k new", true, 1, ""},
		{"INCR k", "SET k 0", true, 1, ""},
		{"XTRIM k MAXLEN 0", "XADD k * f new", true, 1, ""},
		{"ATOLL.ONCE id SET k old", "SET k new", true, 1, "old"},
		{"XADD k * f old", "DEL k", true, 1, "1:f 3:old "},
		{"XADD k MAXLEN 0 * f old", "XADD k * f new", true, 1, ""},
		{"INCR k", "GETSET k 0", true, 0, ""},
		{"INCR k", script, true, 0, ""},
		{"SET k 5", "INCR k", true, 0, ""},
		{"RENAME k j", "SET k new", true, 0, ""},
	} {
		t.Run(c.command+" behind "+c.rival, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{})
			f.handedOver(t, c.command, c.rival, order.Saved, c.gotAhead)
			var history []string
			for _, op := range f.adopted {
				if op.Kind == record.Adopt {
					history = append(history, string(op.Value))
				}
			}
			if counted := f.server.meter.LeftOut.Load(); counted != c.counted || strings.Join(history, " ") != c.history {
				t.Errorf("%d commands count as left out, and the history gets %q", counted, history)
			}
		})
	}
}

// A proxy takes the refusal for an app that has gone. After a stall there is nobody to take it.
func TestAClosedClientsRefusedValueGoesToTheHistory(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		t.Run(fmt.Sprint(stalls), func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{Timeout: time.Second})
			app := f.dial()
			if app.script("SET k new", "+OK"); stalls {
				f.wake()
			}
			f.closesAfterSilence(t, "SET k old", stalls)
			app.script("GET k", "new")
			f.awaitLoser("k", "old")
		})
	}
}

func TestAClosedClientsScriptMayWriteTheKeysThatNoRivalHasSet(t *testing.T) {
	for _, command := range []string{"EVAL return(1) 2 count limit", "ATOLL.EXEC 5 EVAL return(1) 2 count limit"} {
		if keys := writable(handedOver(t, command, "SET limit 2", order.Saved, true)); keys != "count" {
			t.Errorf("%s may write %q", command, keys)
		}
	}
}

// Its reply could start with any byte, so asking whether the client still reads would cost it its script.
func TestAHalfClosedClientsScriptRunsBesideASetterOfAKeyThatItReads(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	ours, theirs := connectedSockets(t)
	sendWithClose(theirs, "EVAL return(1) 2 count limit")
	f.server.starting.Lock()
	f.server.rivals.Note(guard.Writer{Machine: machineOf(theirs.LocalAddr())}, []record.Op{{Key: []byte("limit")}}, f.Now()+time.Second)
	f.server.starting.Unlock()
	go f.serveNow(ours, 0)
	f.awaitOps(3)
	request := f.takeWaiting()
	if keys := writable(request.Ops); keys != "count" {
		t.Errorf("it may write %q", keys)
	}
	request.Done(order.Outcome{Results: []record.Result{{}, {}, {Old: []byte(":1\r\n")}}})
	if reply, _ := io.ReadAll(theirs); string(reply) != ":1\r\n" {
		t.Errorf("it got %q", reply)
	}
}

// The first byte of these replies is not known, but the kernel can say whether a client of the node's machine is still there.
func TestAHalfClosedClientOfTheNodesMachineIsNotRefusedForBeingAsked(t *testing.T) {
	for command, rest := range map[string]time.Duration{"GETSET limit 1": 0, "EVAL return(1) 2 count limit": time.Second} {
		f := start(t, Config{})
		f.stall()
		ours, theirs := connectedSockets(t)
		sendWithClose(theirs, command)
		serve := f.accept(ours, rest)
		f.server.starting.Lock()
		f.server.rivals.Note(guard.Writer{Machine: machineOf(theirs.LocalAddr())}, []record.Op{{Key: []byte("limit")}}, f.Now()+time.Second)
		f.server.starting.Unlock()
		go serve()
		ops, _ := OpsOf(bytes.Fields([]byte(command))...)
		f.awaitOps(len(ops))
		request := f.takeWaiting()
		if keys := writable(request.Ops); keys != strings.Fields(command)[len(ops)] {
			t.Errorf("%s may write %q", command, keys)
		}
		request.Done(f.expiry)
		_, _ = io.ReadAll(theirs)
	}
}

func TestWhatTheHostLeavesOutIsCountedAndKept(t *testing.T) {
	for name, outcome := range map[string]order.Outcome{
		"in part": {Results: []record.Result{{Status: record.OutOfTurn}, {}}},
		"whole":   {Fate: order.Refused, Reason: refusal.Of(refusal.TooLate)},
	} {
		f := start(t, Config{})
		f.stall()
		c := f.dial()
		c.send("SET a 1", "MGET a k", "MSET k old j other")
		f.awaitOps(1)
		c.Close()
		time.Sleep(10 * briefBurst)
		f.takeWaiting().Done(order.Outcome{Results: make([]record.Result, 1)})
		f.awaitOps(2)
		f.takeWaiting().Done(outcome)
		f.awaitOps(map[string]int{"in part": 1, "whole": 2}[name])
		kept := f.takeWaiting()
		if op := kept.Ops[0]; op.Kind != record.Adopt || string(op.Value) != "old" || f.server.meter.LeftOut.Load() != 1 {
			t.Errorf("%s: %d are counted, and it sends %+v", name, f.server.meter.LeftOut.Load(), op)
		}
		kept.Done(order.Outcome{})
	}
}

func TestAValueForTheHistoryIsSentUntilItIsSaved(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout})
	f.stall()
	f.early = time.Hour // so it is refused at once
	f.server.adopt(appendLoser(nil, []byte("k"), record.Conflict{Value: []byte("old"), Stamp: 1}), f.server.cfg.Log)
	f.resume()
	f.awaitLoser("k", "old")
}

func (f *fake) awaitLoser(key, value string) {
	for giveUpAt := time.Now().Add(10 * time.Second); ; time.Sleep(briefBurst) {
		if losers := f.store.Inspect([]byte(key)).Conflicts; len(losers) == 1 && string(losers[0].Value) == value {
			return
		} else if time.Now().After(giveUpAt) {
			f.t.Fatalf("the history is %+v", losers)
		}
	}
}
