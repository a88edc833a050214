package server

import (
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
)

func TestBadRetriesAreRefusedAndWriteNothing(t *testing.T) {
	badID := "-ERR " + retry.ErrID.Error()
	start(t, Config{}).dial().script(
		"ATOLL.ONCE  INCR n", badID,
		"ATOLL.ONCE "+strings.Repeat("x", retry.MaxIDBytes+1)+" INCR n", badID,
		"ATOLL.ONCE a\r\nb INCR n", badID,
		"ATOLL.ONCE w:1-1-0 INCR n", badID,
		"ATOLL.OUTCOME w:1-1", badID,
		"ATOLL.OUTCOME w:0-1-0", badID,
		"ATOLL.OUTCOME x SINCE", "-"+errSyntax,
		"ATOLL.OUTCOME x UNTIL 5", "-"+errSyntax,
		"ATOLL.OUTCOME x SINCE -1", "-ERR SINCE takes ...",
		"ATOLL.ONCE x GET n", "-ERR ATOLL.ONCE takes ...",
		"ATOLL.ONCE x ATOLL.ONCE y INCR n", "-ERR ATOLL.ONCE takes ...",
		"ATOLL.ONCE x ATOLL.OUTCOME y", "-ERR ATOLL.ONCE takes ...",
		"ATOLL.ONCE x INCR n 1", "-"+arityError("incr"),
		"ATOLL.ONCE x INCRBY n one", "-"+errNotInteger,
		"ATOLL.ONCE x MSET n 1 "+strings.Repeat("k", 2000)+" 1", "-"+errKeyTooLarge,
		"SET \xff\x00\xfe\xa7\x01h 1", "-ERR keys that start ...",
		"DBSIZE", ":0",
	)
}

func TestTheNodeHearsOfAnUncertainAnswerThatItsLoopDidNotGive(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout})
	f.stuck.Store(true)
	if f.dial().script("ATOLL.ONCE x INCR n", "-UNCERTAIN x ..."); f.givenUp.Load() != 1 {
		t.Errorf("it was told %d times", f.givenUp.Load())
	}
}

func TestOnlyAnAttemptThatRanGivesAReceipt(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c := f.dial()
	for _, step := range []struct {
		verdict        record.Verdict
		reply, receipt string
	}{
		{record.OtherCommand, "-ERR this ID ...", "nil"}, {record.Repeated, ":0", "nil"}, {record.Ran, ":0", "[epoch e2 ..."},
	} {
		c.send("ATOLL.ONCE x INCR n")
		f.awaitOps(2)
		f.takeWaiting().Done(order.Outcome{Epoch: "e2", Results: []record.Result{{Number: int64(step.verdict)}, {}}})
		c.expect(step.reply)
		c.script("ATOLL.RECEIPT", step.receipt)
	}
}
