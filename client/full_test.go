package client

import (
	"errors"
	"testing"

	"atoll/internal/data/phrase"
)

func TestAFullStoreSettlesNoDoubt(t *testing.T) {
	full := Reply{Err: newServerError("node", "ERR "+phrase.StoreFull)}
	for want, replies := range map[error][]Reply{ErrRejected: {full}, ErrUncertain: {{Err: newServerError("node", "UNCERTAIN id")}, full}} {
		var got Reply
		k, _ := newCall([]any{onceCommand, "id", "INCR", "n"}, &got)
		for _, reply := range replies {
			k.next()
			k.answered(reply)
		}
		if !errors.Is(got.Err, want) {
			t.Errorf("got %v, want %v", got.Err, want)
		}
	}
}
