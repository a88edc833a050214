package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
)

func TestARetryGoesFirstWithTheWritesThatItMustFollow(t *testing.T) {
	s := newSite(t, DefaultMemory)
	for _, w := range []struct {
		name, key string
		session   uint32
	}{{"1", "a", 1}, {"2", "b", 2}, {"3", "c", 2}, {"4", "d", 3}, {"5", "e", 1}, {"retry", "c", 3}, {"6", "f", 3}} {
		op := record.Op{Key: []byte(w.key), Value: []byte(w.name)}
		if w.name == "retry" {
			op.Waited = 1
		}
		s.cache.Write(s.now, &order.Request{Ops: []record.Op{op}, Session: w.session})
	}
	s.cache.putRetriesFirst()
	got := ""
	for _, j := range s.cache.waiting {
		got += " " + string(j.ops[0].Value)
	}
	if got != " 2 3 4 retry 1 5 6" {
		t.Error("the order is", got)
	}
}

func TestAWriteWithNoTimeToCrossAThinLinkIsRefused(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.from.Thin = true
	var got order.Outcome
	s.cache.Write(s.now, &order.Request{Ops: []record.Op{{Key: []byte("k")}}, Deadline: s.now + 300*time.Millisecond, Done: func(o order.Outcome) { got = o }})
	if s.run(stepTime); got.Fate != order.Refused || got.Reason.Code != refusal.LinkFull {
		t.Errorf("it ended as %+v", got)
	}
}

func TestReadsThatTimeOutOnAThinLinkShrinkTheRation(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.from.Thin, s.first.diedAt = true, s.now
	if s.cache.want("k", refused); s.cache.keeper.ration.bytes >= firstRation.bytes {
		t.Errorf("it is %+v", s.cache.keeper.ration)
	}
}

func TestReadsThatAwaitWhatWasShownAreNotTriedInEveryStep(t *testing.T) {
	s := newSite(t, DefaultMemory)
	f := s.first
	for range 2 {
		f.waiting = nil
		for range 100 {
			f.awaitShown(s.now, &job{}, false)
		}
		f.unpark(s.now)
	}
	if len(f.parked) != 100 {
		t.Error("they were tried again at once")
	}
}

func TestAReadAsksForNoValueThatItDoesNotShow(t *testing.T) {
	f, keys := &Front{source: Source{Ahead: true}}, [][]byte{[]byte("photos")}
	for gives, want := range map[collection.Detail]bool{collection.Names: false, collection.Values: true} {
		j := &job{keys: keys, queries: []*collection.Query{{Type: record.TypeHash, By: collection.Name, Gives: gives, Keys: keys, Names: keys}}}
		if f.askForRows(j); j.hasRows() != want {
			t.Errorf("for detail %d it asks for %q", gives, j.keys)
		}
	}
}

func TestAWriteThatItsOwnNodeHasRefusedKeepsItsAge(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.from.Thin = true
	s.cache.Write(s.now, &order.Request{Ops: []record.Op{{Key: []byte("k")}}, Deadline: s.now + 300*time.Millisecond, Done: func(order.Outcome) {}})
	s.run(time.Second)
	retry := []record.Op{{Key: []byte("k")}}
	if s.cache.Requester.Floors.MarkRetry(s.now, order.Session{}, retry); retry[0].Waited != 1000 {
		t.Errorf("its retry has waited %d ms", retry[0].Waited)
	}
}

// A slowLink takes so many bytes between two passes.
type slowLink struct {
	Links
	queued, carries int
}

func (l *slowLink) Queued(string, link.Class) int { return l.queued }

func (l *slowLink) SendBy(_ string, _ link.Class, msg []byte, _ time.Duration) { l.queued += len(msg) }

func TestAPassSendsAsManyWritesAsAThinLinkTakesBeforeTheNext(t *testing.T) {
	const writes, passes = 500, 10
	for _, carries := range []int{1 << 20, 1 << 10} {
		s := newSite(t, DefaultMemory)
		f, random := s.cache.Front, rand.NewChaCha8([32]byte{})
		l := &slowLink{Links: f.Links, carries: carries}
		f.Links, s.cache.from.Thin = l, true
		for i := range writes {
			op := record.Op{Key: fmt.Append(nil, i), Value: make([]byte, 1000)}
			_, _ = random.Read(op.Value)
			f.Write(s.now, &order.Request{Ops: []record.Op{op}, Deadline: s.now + patience, Done: func(order.Outcome) {}})
		}
		most := 0
		for range passes {
			s.run(stepTime)
			most, l.queued = max(most, l.queued), max(l.queued-l.carries, 0)
		}
		if wide := carries > messageBytes; wide && len(f.waiting) > 0 || !wide && most > 2*messageBytes {
			t.Errorf("at %d bytes a pass, %d writes still wait, and the link's queue reached %d bytes", carries, len(f.waiting), most)
		}
	}
}
