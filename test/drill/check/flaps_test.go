package check

import (
	"testing"
	"time"
)

func TestWaitsUnderAFlappingPathDoNotStartAnew(t *testing.T) {
	whole, apart := []int{0, 0, 0, 0, 0}, []int{0, 0, 2, 2, 4}
	changes := []Change{{Islands: whole}}
	for i := range 12 {
		changes = append(changes, Change{At: time.Duration(10+i) * time.Second, Islands: [][]int{apart, whole}[i%2]})
	}
	if found := Flappings(changes[:5]); len(found) > 0 {
		t.Errorf("two breaks are %v", found)
	}
	found := Flappings(changes)
	if len(found) != 1 || found[0].Span != (Span{10 * time.Second, 21 * time.Second}) {
		t.Fatalf("the flapping is %v", found)
	}
	var s Session
	for at := 10 * time.Second; at < 21*time.Second; at += time.Second {
		s.Add(Op{Kind: Get, Node: 0, End: at})
		s.Add(Op{Kind: Set, Node: 1, End: at})
		s.Add(Op{Kind: Get, Node: 2, End: at})
		s.Add(Op{Kind: Set, Node: 3, End: at, Outcome: Refused})
	}
	if outages := found[0].Outages([]*Session{&s}); len(outages) != 1 { // the lone node owes nothing
		t.Errorf("the outages are %v, and not the second side's writes", outages)
	}
	for _, at := range []time.Duration{14, 18, 24} {
		s.Add(Op{Kind: Set, Node: 3, End: at * time.Second})
	}
	if outages := found[0].Outages([]*Session{&s}); len(outages) != 1 || outages[0].At != 18*time.Second {
		t.Errorf("the outages are %v, and not the wait across the last flap", outages)
	}
}
