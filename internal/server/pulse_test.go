package server

import (
	"testing"
	"time"
)

func TestOnlyALongGapInItsOwnersCallsIsAStall(t *testing.T) {
	s, now := New(Config{}, &fake{born: time.Now()}), time.Hour
	for range 20 {
		now += pulseEvery
		s.Changed(now)
	}
	if woke := s.pulse.woke(now + pulseEvery); woke != 0 {
		t.Errorf("a steady loop woke at %v", woke)
	}
	now += time.Second
	if s.Changed(now); s.pulse.woke(now+pulseEvery) != now {
		t.Error("a gap of a second was not noticed")
	}
}
