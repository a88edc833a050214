package order

import (
	"testing"

	"atoll/internal/record"
	"atoll/internal/session"
)

// A keeper gives up on a cache's first write, and then the cache gives up on the whole pipeline.
func TestNoNodeLiftsAWriteAboveWhatTheAppsNodeKnows(t *testing.T) {
	from := Session{Writer: record.WriterOf("cache")}
	cache, keeper := Floors{Own: from.Writer}, Floors{Own: record.WriterOf("keeper")}
	write := func(at int64) []record.Op {
		return []record.Op{{Turn: session.Turn{At: at, Life: 2400, Ceiling: at + 1800}}}
	}
	keeper.Doubt(1, from, write(1000))
	second := write(1000)
	sent := keeper.Lift(2, from, second)
	cache.Doubt(3, from, write(1000))
	cache.Doubt(3, from, write(1000))
	next := write(1000)
	if !cache.Lift(4, from, next) || !keeper.Lift(5, from, next) {
		t.Fatal("the session's next write is refused")
	}
	if sent && next[0].Turn.Floor <= second[0].Turn.Top() {
		t.Errorf("%+v may rank below %+v", next[0].Turn, second[0].Turn)
	}
}
