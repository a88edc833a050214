package client

import (
	"errors"
	"testing"
	"time"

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

func TestAPopKeepsItsIDThoughTheIslandHasNoRoomForIt(t *testing.T) {
	c, _ := New(Options{})
	c.noIDsAt.Store(new(time.Now()))
	for _, pop := range [][]any{{"LPOP", "jobs"}, {"blpop", "jobs", 1}, {"ZPOPMIN", "jobs"}} {
		k, _ := c.newCall(pop, new(Reply), false)
		for range 2 {
			if sent := k.next(); sent[0] != onceCommand {
				t.Fatalf("the client sends %v", sent)
			}
			k.answered(Reply{Err: newServerError("node", "TRYAGAIN "+phrase.NoMoreIDs)})
		}
	}
}
