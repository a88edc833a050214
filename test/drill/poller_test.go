package drill

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestALateAnswerIsNoChangeAndNoProofOfRest(t *testing.T) {
	t.Parallel()
	b := newFakeBench(t, "")
	var hold atomic.Bool
	release := make(chan struct{})
	b.SetHook(func(node int, args []string, apply func() string) string {
		if node == 2 && args[0] == "ATOLL.STATUS" && hold.Swap(false) {
			<-release
		}
		return apply()
	})
	p := newPoller(t.Context(), newDrill(b.sc, b.Nodes(), io.Discard).nodes)
	defer p.stop()
	first, current := p.poll(time.Minute)
	if !current || slices.Contains(first, standing{}) {
		t.Fatalf("the first poll gave %+v, %v", first, current)
	}
	expect := func(what string, limit time.Duration, want bool) {
		if now, current := p.poll(limit); current != want || !slices.Equal(now, first) {
			t.Errorf("%s: %+v, %v", what, now, current)
		}
	}
	hold.Store(true)
	expect("while an answer is held", 50*time.Millisecond, false)
	close(release)
	expect("with an answer to an earlier poll", time.Minute, false)
	expect("afterwards", time.Minute, true)

	p.stop()
	for range 100 { // the connections close a moment later
		if now, _ := p.poll(time.Minute); now[2] == (standing{}) {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Error("a node that cannot be asked keeps its standing")
}
