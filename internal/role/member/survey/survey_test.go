package survey

import (
	"reflect"
	"testing"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/island/merge"
	"atoll/internal/mesh/link"
)

var sample = Report{[]Link{{"far", "192.0.2.1:7379", 12 * time.Millisecond, 0.025, 9 * time.Millisecond, time.Second, true, true}}, merge.Progress{Running: true, Records: 900, Chunks: 8, ChunksDone: 3}, 250 * time.Millisecond,
	400 * time.Millisecond, 120 * time.Millisecond, true, "it is full"}

// A chain is nodes a, b and c, which deliver at once.
type chain struct {
	t      *testing.T
	nodes  map[string]*Surveyor
	now    time.Duration
	queued int
	sent   int
}

func newChain(t *testing.T) *chain {
	c := &chain{t: t, nodes: map[string]*Surveyor{}}
	for _, id := range []string{"a", "b", "c"} {
		c.nodes[id] = &Surveyor{ID: id, Links: c, Own: func() Report { return sample }}
	}
	return c
}

func (c *chain) Queued(string, link.Class) int { return c.queued }

func (c *chain) Send(peer string, _ link.Class, msg []byte) {
	c.sent++
	if err := c.nodes[peer].Message(c.now, wire.NewReader(msg[1:])); err != nil {
		c.t.Error(err)
	}
}

func (c *chain) ask() (done bool) {
	c.nodes["a"].Start(c.now, func() [][]string { return [][]string{{"a", "b", "c"}} }, func() { done = true })
	return done
}

func TestAnAnswerComesBackAndExpires(t *testing.T) {
	c := newChain(t)
	if first, second := c.ask(), c.ask(); !first || !second || c.sent != 4 {
		t.Errorf("two surveys in a row took %d messages", c.sent)
	}
	if got, _ := c.nodes["a"].Report(0, "c"); !reflect.DeepEqual(got, sample) {
		t.Errorf("%+v", got)
	}
	if _, ok := c.nodes["a"].Report(reportLife+1, "c"); ok {
		t.Error("an old report passes for news")
	}
}

func TestOnlookersCannotFillALink(t *testing.T) {
	c, answered := newChain(t), 0
	for range 100 {
		if c.nodes["a"].nextAt = 0; c.ask() {
			answered++
		}
	}
	if c.now += time.Second; answered != answersPerSecond || !c.ask() {
		t.Errorf("%d answers in a second", answered)
	}
	if c.now, c.queued, c.sent = time.Minute, maxQueued, 0; c.ask() || c.sent > 0 {
		t.Error("a busy link got a question")
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(message{route: []string{"a", "b"}, hop: 1}.encode()[1:])
	f.Add(message{route: []string{"c", "b"}, hop: 1, report: sample.encode()}.encode()[1:])
	f.Add(message{route: []string{"b"}, hop: 1}.encode()[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newChain(t)
		c.queued = maxQueued
		_ = c.nodes["b"].Message(0, wire.NewReader(data)) // it must not panic
	})
}
