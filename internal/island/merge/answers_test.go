package merge

import (
	"testing"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

func TestAnAnswerThatTheLinkStillHasIsNotSentAgain(t *testing.T) {
	l := newLine(t, 0)
	l.holder.set(1, 2, 1)
	holder, progress := l.scouts["holder"], link.Progress{Unsent: 100}
	holder.Progress = func(time.Duration, string, link.Class) link.Progress { return progress }
	ask := func(when, key string, want int) {
		t.Helper()
		clear(l.queues)
		question := wire.AppendBytes(l.holder.Held().Append(wire.AppendBool(nil, false)), []byte(key))
		l.now += askAgain
		if err := holder.Message(l.now, "relay", wire.KindWhatStates, wire.NewReader(question)); err != nil {
			t.Fatal(err)
		}
		if got := len(l.queues[[2]string{"holder", "relay"}]); got != want {
			t.Errorf("%s, it sends %d answers", when, got)
		}
	}
	ask("at first", "k", 1)
	ask("while the answer is queued", "k", 0)
	ask("for another key", "other", 1)
	holder.LinkDown(l.now, "relay")
	ask("on a new link", "k", 1)
	progress = link.Progress{Sent: 100, Acked: 99}
	ask("while the answer is in flight", "k", 0)
	progress.Acked = 100
	ask("once it has arrived", "k", 1)
	if holder.sweepAnswers(l.now); len(holder.unacked) > 0 {
		t.Error("it remembers answers that have arrived")
	}
}
