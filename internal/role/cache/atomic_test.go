package cache

import (
	"errors"
	"testing"

	"atoll/internal/data/refusal"
)

func mget(keys ...string) Read {
	r := Read{Atomic: true}
	for _, key := range keys {
		r.Keys = append(r.Keys, []byte(key))
	}
	return r
}

func TestAnAtomicReadMixesNoMemoryWithALaggingKeepersAnswer(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.want("other", "")
	record, pointer := s.set("record", "1", s.first), s.set("pointer", "1", s.first)
	s.cache.want("pointer", "1")
	s.cache.from.Node = "second"
	if a := s.cache.begin(mget("other", "record"))(); a.Refusal.Given() {
		t.Errorf("keys that need no mending were refused: %s", a.Refusal)
	}
	if a := s.cache.begin(mget("pointer", "record"))(); a.Refusal.Code != refusal.BelowFloor {
		t.Errorf("a keeper that lacks both gave %+v", a)
	}
	answer := s.cache.begin(mget("pointer", "record"))
	s.run(5 * stepTime)
	s.feed(record, s.second)
	s.feed(pointer, s.second)
	if a := answer(); valueOf(a) != "1" || string(a.Infos[1].Value) != "1" {
		t.Errorf("once the keeper has caught up it gives %+v", a)
	}
}

func TestAMendedKeyDoesNotTakeItsKeepersHistory(t *testing.T) {
	s := newSite(t, DefaultMemory)
	b := s.set("k", "new", s.first)
	s.cache.want("k", "new")
	s.cache.from.Node = "second"
	r := Read{Keys: mget("k", "other").Keys, Conflicts: true}
	if a := s.cache.begin(r)(); valueOf(a) != "new" || !errors.Is(a.Infos[0].Err, ErrHistoryUnknown) || a.Infos[1].Err != nil {
		t.Errorf("a keeper that lacks the write gave %+v", a)
	}
	s.feed(b, s.second)
	if a := s.cache.begin(r)(); valueOf(a) != "new" || a.Infos[0].Err != nil {
		t.Errorf("once the keeper has caught up it gives %+v", a)
	}
}
