package client

import (
	"errors"
	"io"
	"testing"
	"time"
)

func TestAnIDThatMayBeForgottenIsNotTakenForUnsaved(t *testing.T) {
	for age, want := range map[time.Duration]error{time.Minute: ErrTryAgain, 11 * time.Minute: ErrUncertain} {
		k, err := newCall([]any{"INCR", "beds"}, new(Reply))
		if err != nil {
			t.Fatal(err)
		}
		k.once = true
		k.next()
		k.lost(io.EOF)
		k.sent = k.sent.Add(-age)
		k.answered(Reply{Value: "NOT_SAVED"})
		if !errors.Is(k.reply.Err, want) || k.forgotten() != (want == ErrUncertain) {
			t.Errorf("after %v the call stands at %v, want %v", age, k.reply.Err, want)
		}
	}
}

func TestARefusedRepeatOfASavedWriteIsNotItsAnswer(t *testing.T) {
	for reply, want := range map[string]error{"NOSCRIPT No matching script.": ErrUncertain, "NOPERM No permissions": ErrUncertain,
		"NOAUTH Authentication required.": ErrUncertain, "WRONGTYPE a stock cannot be set": ErrWrongType} {
		k, _ := newCall([]any{onceCommand, "id", "SET", "beds", 1}, new(Reply))
		k.next()
		k.lost(io.EOF)
		k.answered(Reply{Value: "SAVED"})
		if k.stage == replaying {
			k.answered(Reply{Err: newServerError("", reply)})
		}
		if !errors.Is(k.reply.Err, want) || k.stage != done {
			t.Errorf("after %s the call stands at %v, want %v", reply, k.reply.Err, want)
		}
	}
}

func TestAnotherReleasesRefusalOfASavedTransactionIsNotItsAnswer(t *testing.T) {
	for _, refusal := range []string{"ERR ATOLL.ONCE cannot hold a PUBLISH", "ERR a reason that no release has given yet"} {
		k, _ := newCall([]any{onceCommand, "id", packedCommand, 2, "DECR", "beds", 3, "PUBLISH", "news", "m"}, new(Reply))
		k.next()
		k.lost(io.EOF)
		k.answered(Reply{Value: "SAVED"})
		if k.answered(Reply{Err: newServerError("", refusal)}); !errors.Is(k.reply.Err, ErrUncertain) || k.stage != done {
			t.Errorf("after %s the call stands at %v", refusal, k.reply.Err)
		}
	}
}

func TestAScriptIsNotSentAgainForTheWordsOfItsError(t *testing.T) {
	k, _ := newCall([]any{"EVAL", "script", 0}, new(Reply))
	if k.answered(Reply{Err: newServerError("", "ERR max number of clients reached")}); k.stage != done || !errors.Is(k.reply.Err, ErrRejected) {
		t.Errorf("the call is at stage %d, with %v", k.stage, k.reply.Err)
	}
}

// An import has one for each collection, and would use up the island's IDs.
func TestABulkLoadTakesNoID(t *testing.T) {
	if k, err := newCall([]any{"ATOLL.LOAD", "k", "hash", "FILL", 0, "f", "v"}, new(Reply)); err != nil || k.kind != unknown {
		t.Errorf("the call is %+v, %v", k, err)
	}
}
