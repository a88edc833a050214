package server

import (
	"testing"
	"time"
)

func TestOnlyALongGapInItsOwnersCallsIsAStall(t *testing.T) {
	s, err := New(Config{}, &fake{born: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	now := time.Hour
	for range 20 {
		now += pulseEvery
		s.Changed(now)
	}
	if _, woke := s.pulse.LastStall(now + pulseEvery); woke != 0 {
		t.Errorf("a steady loop woke at %v", woke)
	}
	now += time.Second
	s.Changed(now)
	if _, woke := s.pulse.LastStall(now + pulseEvery); woke != now {
		t.Error("a gap of a second was not noticed")
	}
}
