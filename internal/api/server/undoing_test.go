package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"atoll/internal/api/guard"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
	"atoll/internal/island/order"
)

const script = "EVAL return(1) 1 k"

func opCount(command string) int {
	ops, _ := OpsOf(bytes.Fields([]byte(command))...)
	return len(ops)
}

func TestADepartedClientsCommandUndoesNoLaterWriteWithoutATrace(t *testing.T) {
	for _, pair := range [][2]string{
		{"HSET k f old", "RENAME draft k"}, {"XADD k * f old", "COPY draft k REPLACE"},
	} {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			t.Parallel()
			if ops := handedOver(t, pair[0], pair[1], order.Saved, true); len(ops) > 0 {
				t.Errorf("%d ops ran last", len(ops))
			}
			if ops := handedOver(t, pair[0], pair[1], order.Refused, true); len(ops) != opCount(pair[0]) {
				t.Errorf("%d ops ran after a rival that was refused", len(ops))
			}
		})
	}
}

// behindItsPipeline gives the ops of a departed client's command that has waited unparsed behind a large write, while a rival was saved.
func behindItsPipeline(t *testing.T, command, rival string) []record.Op {
	f := start(t, Config{})
	f.stall()
	f.allowance.Store(&order.Allowance{Bytes: order.BulkBytes})
	leaver, app := f.dial(), f.dial()
	leaver.send("SET a "+strings.Repeat("x", 2*order.BulkBytes), command)
	f.awaitOps(1)
	first := f.takeWaiting()
	leaver.Close()
	app.send(rival)
	f.awaitOps(opCount(rival))
	f.takeWaiting().Done(order.Outcome{Results: make([]record.Result, opCount(rival))})
	f.mu.Lock()
	f.saveLocked(first)
	f.mu.Unlock()
	f.awaitOps(opCount(command))
	last := f.takeWaiting()
	defer last.Done(order.Outcome{Fate: order.Refused})
	return slices.Clone(last.Ops)
}

func TestADepartedClientsCommandThatComesLastKeepsWhatItReplaces(t *testing.T) {
	for _, pair := range [][2]string{
		{"HSET k f old", script}, {"HDEL k f", script}, {"APPEND k old", script}, {script, script}, {script, "HSET k f new"}, {"ZADD k 1 old", "ZUNIONSTORE k 1 k"},
		{"SETRANGE k 0 old", "SET k new XX"}, {"SETRANGE k 0 old", "INCR k"}, {"SETRANGE k 0 old", "SETRANGE k 0 new"},
	} {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			t.Parallel()
			if ops := behindItsPipeline(t, pair[0], pair[1]); len(ops) != opCount(pair[0]) || !ops[0].Spared.OwnNodes {
				t.Errorf("it has become %+v", ops)
			}
		})
	}
}

func TestADepartedClientsCommandRunsIfItCanUndoNothing(t *testing.T) {
	for _, c := range []struct {
		command, rival string
		gotAhead       bool
	}{
		{"HSET k f old", "HSET k g new", true}, {"XADD k * f old", "XADD k * f new", true}, {"APPEND k old", "GETSET k new", true},
		{"HINCRBY k f 1", script, true}, {"ATOLL.EXEC 2 INCR k 3 EXPIRE k 9", script, true}, {script, "INCR k", true}, {script, "GETDEL k", true}, {"ATOLL.EXEC 4 HSET log f v 3 SET k 1", "GETDEL k", true}, {"INCR k", "SET k 0 NX", true},
		{"SADD k job", "RENAME k batch", true}, {"SET k old", "ATOLL.EXEC 2 GET k 3 SET j 1", true},
		// These rivals may have been answered before the command was sent.
		{"HSET k f old", "RENAME draft k", false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if ops := handedOver(t, c.command, c.rival, order.Saved, c.gotAhead); len(ops) != opCount(c.command) {
				t.Errorf("%d ops ran", len(ops))
			}
		})
	}
}

// The node cannot tell whose write was refused, so the DEL may have been saved.
func TestAnotherAppsRefusalLetsNoDepartedClientUndoADelete(t *testing.T) {
	for _, command := range []string{"HSET k f old", "XADD k * f old", script} {
		f := start(t, Config{})
		f.server.rivals.Unsaved(f.Now())
		if ops := f.handedOver(t, command, "DEL k", order.Saved, true); writable(ops) != "" {
			t.Errorf("%s: %d ops ran last", command, len(ops))
		}
	}
}

func TestDepartedClientsLeaveNoConflictsOfEachOthersScripts(t *testing.T) {
	ops, _ := OpsOf(bytes.Fields([]byte(script))...)
	for _, left := range []bool{false, true} {
		var rivals guard.Rivals
		rivals.Note(guard.Writer{Conn: 1, Left: left}, ops, 2)
		if kept := rivals.MayReplace(guard.Writer{Conn: 2}, &ops[0], 1); kept == left {
			t.Errorf("the rival has left: %v, and its value is kept: %v", left, kept)
		}
	}
}

func TestADepartedClientsTrimRemovesNoLaterEntry(t *testing.T) {
	for command, want := range map[string]string{
		"XTRIM k MAXLEN 0":                                "XTRIM k minid 0",
		"XADD k MAXLEN 1 * maxlen 2":                      "XADD k * maxlen 2",
		"XADD k MINID ~ 9-9 LIMIT 5 NOMKSTREAM 7-* f old": "XADD k nomkstream 7-* f old",
	} {
		var got []byte
		for _, op := range handedOver(t, command, "XADD k * f new", order.Saved, true) {
			if op.Kind == record.AddEntry || op.Kind == record.OnStream {
				got = bytes.Join(stream.Unpack(op.Value), []byte(" "))
			}
		}
		if !bytes.EqualFold(got, []byte(want)) {
			t.Errorf("%s has become %q", command, got)
		}
	}
}

func TestADepartedClientsTrimRunsBesideAConsumer(t *testing.T) {
	ops := handedOver(t, "XADD k MAXLEN 5 * f v", "XACK k g 1-1", order.Saved, true)
	if _, trims := stream.WithoutTrim(ops[len(ops)-1].Value); !trims {
		t.Error("it has lost its trim")
	}
}
