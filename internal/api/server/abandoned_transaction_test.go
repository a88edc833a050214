package server

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/guard"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// leaves sends some commands after a second's silence, and closes. It gives the function that has the node take them up.
func (f *fake) leaves(t *testing.T, commands ...string) (serve func()) {
	ours, theirs := connectedSockets(t)
	_, _ = theirs.Write(encode(commands...))
	theirs.Close()
	time.Sleep(briefBurst)
	return func() { f.serveNow(ours, time.Second) }
}

// handedOver gives the ops that are left of a departed client's command, if its rival is in flight and then meets this fate.
// The rival has got ahead of it, or else has come during the silence before it.
func handedOver(t *testing.T, command, rival string, fate order.Fate, gotAhead bool) []record.Op {
	f := start(t, Config{})
	return f.handedOver(t, command, rival, fate, gotAhead)
}

func (f *fake) handedOver(t *testing.T, command, rival string, fate order.Fate, gotAhead bool) (ops []record.Op) {
	f.stall()
	app := f.dial()
	var serve func()
	if gotAhead {
		serve = f.leaves(t, command)
	}
	app.send(rival)
	rivalOps, _ := OpsOf(bytes.Fields([]byte(rival))...)
	if f.awaitOps(len(rivalOps)); !gotAhead {
		serve = f.leaves(t, command)
	}
	outcome := order.Outcome{Fate: fate}
	if fate == order.Saved {
		outcome.Results = make([]record.Result, len(rivalOps))
		if rivalOps[0].Kind == record.Remove {
			outcome.Results[0].Old = poppedJob
		}
		if rivalOps[0].Kind == record.Declare { // as the host answers
			outcome.Results[0].Status = record.Skipped
		}
	}
	inFlight := f.takeWaiting()
	time.AfterFunc(20*time.Millisecond, func() { inFlight.Done(outcome) })
	defer app.reply()
	app.send("PING") // for a rival whose reply the fake leaves empty
	served := make(chan struct{})
	go func() { serve(); close(served) }()
	for {
		ended := false
		select {
		case <-served:
			ended = true
		case <-time.After(time.Millisecond):
		}
		f.mu.Lock()
		for _, r := range f.waiting {
			if r.Ops[len(r.Ops)-1].Kind == record.Adopt {
				f.adopted = append(f.adopted, r.Ops...)
			} else {
				ops = append(ops, r.Ops...)
			}
			r.Done(order.Outcome{Results: make([]record.Result, len(r.Ops))})
		}
		f.waiting = nil
		if f.mu.Unlock(); ended {
			return ops
		}
	}
}

func TestADepartedClientsTransactionGoesBeforeItsRival(t *testing.T) {
	const transfer = "ATOLL.EXEC 3 DECRBY a 5 3 INCRBY b 5"
	names := map[record.Kind]string{record.Set: "set", record.Del: "del", record.Incr: "add", record.Copy: "copy", record.Require: "if"}
	for _, c := range []struct {
		command, rival string
		fate           order.Fate
		want           string // a condition has a dot for each op that it stands for
	}{
		{transfer, "SET a 100", order.Saved, "add b"},
		{transfer, "DEL b", order.Saved, "add a"},
		{transfer, "SET a 100", order.Refused, "add a, add b"},
		{transfer, "SET a 99 IFEQ 100", order.Saved, "add a, add b"},
		{transfer, "INCRBYFLOAT a 0.5", order.Saved, "add a, add b"},
		{"INCR a", "INCRBYFLOAT a 0.5", order.Saved, "add a"},
		{"ATOLL.EXEC 3 RENAME a b 3 SET c 1", "SET b later", order.Saved, "if a., del a, set c"},
		{"MSETNX a 1 b 2", "SET b later", order.Saved, "if a.., if b., set a"},
		{"MSETNX a 1 b 2", "INCR a", order.Saved, "if a...., if b..., set a, add a, set b"},
		// The value that it would have moved is gone, or would be lost. So it comes last.
		{"ATOLL.EXEC 3 RENAME a b 3 SET c 1", "SET a later", order.Saved, "if a.., copy b, del a, set c"},
		{"RENAME a b", "EXPIRE b 100", order.Saved, "if a.., copy b, del a"},
		{"ATOLL.ONCE id " + transfer, "SET a 100", order.Saved, "once., add b"},
		{"ATOLL.ONCE id SET a 5", "INCR a", order.Saved, "once.., set a, add a"},
		{"ATOLL.ONCE id SET a 5", "SET a 100", order.Saved, ""},
	} {
		var got []string
		for _, op := range handedOver(t, c.command, c.rival, c.fate, true) {
			word := names[op.Kind] + " " + string(op.Key)
			if op.Kind == record.Require {
				word += strings.Repeat(".", int(op.Delta)-1)
			}
			if op.Kind == record.Guard && op.Cond == record.Derived {
				word = "once" + strings.Repeat(".", int(op.Delta))
			}
			got = append(got, word)
		}
		if got := strings.Join(got, ", "); got != c.want {
			t.Errorf("%s, behind %s: got %q, want %q", c.command, c.rival, got, c.want)
		}
	}
}

// The rival may have been answered before the command was sent, so all of the command runs, and keeps what it replaces.
func TestARestedClientsCommandIsNotCutToFitBeforeAnEarlierWrite(t *testing.T) {
	for command, rival := range map[string]string{"MSET a 1 b 2": "SET b 0", "MSETNX a 1 b 2": "SET b 0", "RENAME a b": "SET b 0", "SET b 100": "INCR b", "ATOLL.EXEC 3 SET a 1 3 SET b 2 3 EXPIRE b 9": "SET b 0"} {
		whole, _ := OpsOf(bytes.Fields([]byte(command))...)
		if ops := handedOver(t, command, rival, order.Saved, false); len(ops) != len(whole) || ops[0].Spared.Since == 0 {
			t.Errorf("%s, after %s, has become %d ops", command, rival, len(ops))
		}
	}
	if ops := handedOver(t, "SADD s a b", "SADD s a", order.Saved, false); len(ops) != 2 {
		t.Errorf("an add of an old member and a new one has become %d ops", len(ops))
	}
}

// The rival may also be the app's next write, which must not be undone without a trace.
func TestARestedClientsCommandComesLastOnlyIfItsRivalIsKept(t *testing.T) {
	for _, c := range []struct {
		command, rival string
		want           int
	}{
		{"ATOLL.EXEC 3 SET a 1 3 EXPIRE b 1", "SET b later", 0},
		{"MSET a 1 b 2", "DEL b", 0},
		{"ATOLL.EXEC 3 DECRBY a 5 3 INCRBY b 5", "DEL a", 0},
	} {
		f := start(t, Config{})
		if ops := f.handedOver(t, c.command, c.rival, order.Saved, false); len(ops) != c.want {
			t.Errorf("%+v: %d ops", c, len(ops))
		}
	}
}

// A transaction whose packets were delayed comes after its rival. What that wrote must stay the value, or become a conflict.
func TestADelayedTransactionErasesNoRival(t *testing.T) {
	const transfer = "ATOLL.EXEC 3 DECRBY a 5 3 INCRBY b 5"
	for _, c := range []struct {
		commands, rival string
		want, wantLast  string // the second is for one that comes last, and replaces the value
	}{
		{transfer, "SET a 100", "100", ""},
		{transfer, "INCRBY a 100", "95", ""},
		{"MULTI; DECR a; INCR b; EXEC", "INCRBY a 10", "9", ""},
		{"MULTI; DECR a; INCR b; EXEC", "SET a 10", "10", ""},
		{"ATOLL.EXEC 3 SET a 1 3 SET b 1", "SET a 10", "10", "1"},
		{"ATOLL.EXEC 3 SET a 5 3 SET b 1", "INCR a", "6", "5"},
	} {
		f := start(t, Config{})
		app, want := f.dial(), c.want
		app.script(c.rival, "...")
		f.leaves(t, strings.Split(c.commands, "; ")...)()
		if c.wantLast != "" {
			if ops := handedOver(t, c.commands, c.rival, order.Saved, false); len(ops) == 0 || ops[0].Spared.Since == 0 || !ops[0].Spared.OwnNodes {
				t.Errorf("%s does not keep what %s wrote", c.commands, c.rival)
			}
			want = c.wantLast
		}
		app.script("MGET a", "["+want+"]")
	}
}

func TestWhatIsLeftOfACommandThatARivalHasOvertaken(t *testing.T) {
	for _, c := range []struct {
		command, rival string
		want           int
	}{
		{"MSET a 1 b 2", "APPEND a x", 2},
		{"ATOLL.EXEC 3 DECRBY a 5 3 INCRBY b 5", "GETSET b 0", 2},
		{"XREADGROUP GROUP g c STREAMS a b > >", "DEL b", 2}, // which cannot be worded as a reply
	} {
		if ops := handedOver(t, c.command, c.rival, order.Saved, true); len(ops) != c.want {
			t.Errorf("%s, behind %s: %d ops, want %d", c.command, c.rival, len(ops), c.want)
		}
	}
}

func TestAWatchedSetGoesBeneathIncrementsThatGotAhead(t *testing.T) {
	set := record.Op{Key: []byte("k"), Value: []byte("5"), Cond: record.Derived}
	if ops := (guard.Ahead{Sum: 2, Counted: true}).Beneath(nil, set); len(ops) != 2 || ops[1].Delta != 2 {
		t.Errorf("it becomes %+v", ops)
	}
}
