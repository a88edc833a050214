package check

import "testing"

// settle adds an uncertain write, and what node b said of it at each of these times.
func (s *story) settle(op Op, saved ...bool) {
	session := s.do(op.was(Uncertain))
	for i, is := range saved {
		s.Sequels = append(s.Sequels, Sequel{session, 0, at(float64(20 + i)), at(float64(20+i) + 0.05), b, is})
	}
}

func TestSequelsBindUncertainWrites(t *testing.T) {
	for name, c := range map[string]struct {
		promise Promise
		tell    func(s *story, wrong bool)
	}{
		"a saved increment is lost": {CountOnce, func(s *story, wrong bool) {
			s.settle(incr(10, a, 4, 0), true)
			s.end(Preload, pick[Value](wrong, 4, 0))
		}},
		"a retry and its first attempt both count": {CountOnce, func(s *story, wrong bool) {
			s.settle(incr(10, a, 3, 0), false)
			s.each(incr(20, b, 3, 3))
			s.end(Preload, pick[Value](wrong, 3, 6))
		}},
		"a value that was not saved is read": {NoPhantom, func(s *story, wrong bool) {
			s.settle(set(10, a, FirstID), !wrong)
			s.each(get(30, c, FirstID))
			s.end(FirstID, 0)
		}},
		"a saved value is lost": {NoLoss, func(s *story, wrong bool) {
			s.settle(set(10, a, FirstID), wrong)
			s.end(Preload, 0)
		}},
		"a saved increment is not read": {Fresh, func(s *story, wrong bool) {
			s.settle(incr(10, a, 4, 0), true)
			s.each(peek(pick[float64](wrong, 19, 55), b, 0))
			s.end(Preload, 4)
		}},
		"an outcome changes": {CountOnce, func(s *story, wrong bool) {
			s.settle(incr(10, a, 4, 0), true, !wrong)
			s.end(Preload, 4)
		}},
	} {
		right, wrong := newStory(), newStory()
		c.tell(right, false)
		c.tell(wrong, true)
		if result := Check(&right.Run); !result.OK() {
			t.Errorf("%s: false alarm: %v", name, result.Violations)
		}
		if result := Check(&wrong.Run); result.Tally(c.promise).Broken == 0 {
			t.Errorf("%s: want a violation of %s, got %v", name, c.promise, result.Violations)
		}
	}
}
