package server

import (
	"bytes"
	"fmt"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/stream"
	"atoll/internal/island/order"
)

func opCount(command string) int {
	ops, _ := OpsOf(bytes.Fields([]byte(command))...)
	return len(ops)
}

func TestADepartedClientsCommandUndoesNoLaterWriteWithoutATrace(t *testing.T) {
	const script = "EVAL return(1) 1 k"
	for _, pair := range [][2]string{
		{"HSET k f old", script}, {"HDEL k f", script}, {"XADD k * f old", script}, {"APPEND k old", script}, {"EXPIRE k 1", script},
		{"SET k old", script}, {"MSET k old j old", script}, {script, script},
		{"HSET k f old", "RENAME draft k"}, {"HSET k f old", "RENAME k done"}, {"SADD k old", "SUNIONSTORE k a b"},
		{"SETRANGE k 0 old", "SET k new XX"}, {"SETRANGE k 0 old", "INCR k"}, {"APPEND k old", "GETSET k new"},
		{"MSET k old j old", "GETDEL k"}, {script, "HDEL k f"}, {script, "INCR k"}, {"ZPOPMIN k", "ZADD k 1 job"},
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

func TestADepartedClientsCommandRunsIfItCanUndoNothing(t *testing.T) {
	const script = "EVAL return(1) 1 k"
	for _, c := range []struct {
		command, rival string
		gotAhead       bool
	}{
		{"HSET k f old", "HSET k g new", true}, {"XADD k * f old", "XADD k * f new", true}, {"APPEND k old", "APPEND k new", true},
		{"INCR k", script, true}, {"XACK k g 1-1", script, true}, {"HSET j f old", script, true},
		{script, "ATOLL.EXEC 2 GET k 3 SET j 1", true}, {"SET k old", "ATOLL.EXEC 2 GET k 3 SET j 1", true},
		// These rivals may have been answered before the command was sent.
		{"HSET k f old", script, false}, {"SET k old", script, false}, {"APPEND k old", "SET k new XX", false}, {script, "HDEL k f", false},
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
	for _, command := range []string{"HSET k f old", "XADD k * f old", "EVAL return(1) 1 k"} {
		f := start(t, Config{})
		f.upgraded.Store(true)
		f.server.rivals.Unsaved(f.Now())
		if ops := f.handedOver(t, command, "DEL k", order.Saved, true); len(ops) > 0 {
			t.Errorf("%s: %d ops ran last", command, len(ops))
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
