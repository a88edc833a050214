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
