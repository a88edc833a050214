package order

import (
	"testing"
	"time"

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
	keeper.Note(0, 0, from, write(1000), uncertain)
	second := write(1000)
	sent := keeper.Lift(0, from, second)
	cache.Note(0, 0, from, write(1000), uncertain)
	cache.Note(0, 0, from, write(1000), uncertain)
	next := write(1000)
	if !cache.Lift(0, from, next) || !keeper.Lift(0, from, next) {
		t.Fatal("the session's next write is refused")
	}
	if sent && next[0].Turn.FloorOf(nil) <= second[0].Turn.Top(nil) {
		t.Errorf("%+v may rank below %+v", next[0].Turn, second[0].Turn)
	}
}

func TestARetryKeepsTheAgeOfItsFirstTry(t *testing.T) {
	var f Floors
	write := func(key string, at int64) []record.Op {
		ops := []record.Op{{Key: []byte(key), Turn: session.Turn{At: at, Life: 2400, Ceiling: at + 1800}}}
		f.Lift(time.Duration(at)*time.Millisecond, Session{}, ops)
		return ops
	}
	fail := func(ops []record.Op, at int64) {
		f.Note(time.Duration(ops[0].Turn.At)*time.Millisecond, time.Duration(at)*time.Millisecond, Session{}, ops, Outcome{Fate: Refused})
	}
	fail(write("old", 1000), 3400)
	fail(write("young", 3410), 3420) // long before its deadline
	second := write("old", 3500)
	fail(second, 3600)
	if third, unrelated := write("old", 3700), write("old", 9000); second[0].Waited != 2500 || third[0].Waited != 2700 || unrelated[0].Waited != 0 {
		t.Errorf("they have waited %d, %d and %d ms", second[0].Waited, third[0].Waited, unrelated[0].Waited)
	}
}

func TestARetryIsKnownByAnyOfItsKeysAfterAWholeLife(t *testing.T) {
	var f Floors
	refused := Outcome{Fate: Refused}
	f.Note(time.Second, 3*time.Second, Session{}, []record.Op{set("a", "v"), set("b", "v")}, refused)
	retry := []record.Op{set("c", "v"), set("b", "v")}
	if f.MarkRetry(5400*time.Millisecond, Session{}, retry); retry[0].Waited != 4400 {
		t.Errorf("it has waited %d ms", retry[0].Waited)
	}
	f.Note(4*time.Second, 5400*time.Millisecond, Session{}, []record.Op{set("b", "v")}, refused)
	retry = []record.Op{set("b", "v")}
	if f.MarkRetry(5500*time.Millisecond, Session{}, retry); retry[0].Waited != 1500 {
		t.Errorf("a later write of that key has waited %d ms", retry[0].Waited)
	}
}
