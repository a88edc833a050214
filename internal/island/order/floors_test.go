package order

import (
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// A keeper gives up on a cache's first write, and then the cache gives up on the whole pipeline.
func TestNoNodeLiftsAWriteAboveWhatTheAppsNodeKnows(t *testing.T) {
	from, uncertain := Session{Writer: record.WriterOf("cache")}, Outcome{Fate: Uncertain}
	cache, keeper := Floors{Own: from.Writer}, Floors{Own: record.WriterOf("keeper")}
	write := func(at int64) []record.Op {
		return []record.Op{{Turn: session.Turn{At: at, Life: 2400, Ceiling: at + 1800}}}
	}
	keeper.Note(from, write(1000), uncertain)
	second := write(1000)
	sent := keeper.Lift(from, second)
	cache.Note(from, write(1000), uncertain)
	cache.Note(from, write(1000), uncertain)
	next := write(1000)
	if !cache.Lift(from, next) || !keeper.Lift(from, next) {
		t.Fatal("the session's next write is refused")
	}
	if sent && next[0].Turn.FloorOf(nil) <= second[0].Turn.Top(nil) {
		t.Errorf("%+v may rank below %+v", next[0].Turn, second[0].Turn)
	}
}
