package check

import "testing"

func TestAResentIncrementEndsInTheTotalOnce(t *testing.T) {
	for final, right := range map[Value]bool{0: false, 3: true, 6: false} {
		s := newStory()
		first := s.do(incr(10, a, 3, 0).was(Uncertain))
		s.Resends = []Resend{{first, 0, s.do(incr(20, b, 3, 3))}}
		s.end(Preload, final)
		if result := Check(&s.Run); result.OK() != right {
			t.Errorf("a total of %d gives %v", final, result.Violations)
		}
	}
}

func TestATotalFallsByNoMoreThanItsTwins(t *testing.T) {
	for later, right := range map[Value]bool{3: true, 0: false} {
		s := newStory()
		first := s.do(incr(10, a, 3, 3))
		s.Resends = []Resend{{first, 0, s.do(incr(20, b, 3, 6))}}
		s.do(peek(21, b, 6), peek(22, b, later))
		s.end(Preload, 3)
		if result := Check(&s.Run); result.OK() != right {
			t.Errorf("a read of %d gives %v", later, result.Violations)
		}
	}
}

func TestAGatedKeysResendAlsoCountsOnce(t *testing.T) {
	s := newStory()
	again := incr(20, b, 3, 3)
	s.Resends = []Resend{{s.do(incr(10, a, 3, 0).was(Uncertain)), 0, s.do(again)}}
	s.Gated = map[uint32][][]Span{again.Key: make([][]Span, len(s.Nodes))}
	s.end(Preload, 6)
	if Check(&s.Run).OK() {
		t.Error("an ID counts twice, and nothing was reported")
	}
}

func TestATwinExcusesNoFallFromATotalThatItWasNotIn(t *testing.T) {
	s := newStory()
	first := s.do(incr(10, a, 3, 3))
	s.do(peek(10.5, b, 3), peek(11, b, 0))
	s.Resends = []Resend{{first, 0, s.do(incr(10.9, c, 3, 0).was(Uncertain))}}
	s.end(Preload, 3)
	if Check(&s.Run).OK() {
		t.Error("a session went back, and nothing was reported")
	}
}
