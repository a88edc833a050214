package order

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// tryTwoQueues is try, with an empty list ahead of the test's.
func (s *site) tryTwoQueues(w *collection.Waiter) string {
	q := collection.All(record.TypeList, []byte("urgent"))
	q.Limit, q.Gives = 1, collection.Values
	ops := []record.Op{{Kind: record.Remove, Key: q.Keys[0], Value: w.Append(q.Append(nil)), WantOld: true, Delta: 1}, popOf(false, 1)}
	ops[1].Value = w.Append(ops[1].Value)
	s.do(ops...)
	w.Since, w.Again = s.results[0].Number, true
	return fmt.Sprint(itemsIn(s.results[1]))
}

func TestADeadClientOfTwoQueuesCostsOneWait(t *testing.T) {
	s := newSite(1, new(int64(1e12)))
	s.now = time.Hour
	dead, living := &collection.Waiter{ID: 1, Call: 1}, &collection.Waiter{ID: 2, Call: 1}
	s.tryTwoQueues(dead)
	s.tryTwoQueues(living)
	s.do(pushOf(collection.Right, "a"))
	for end := s.now + turnKept; s.now < end; s.now += firstPick {
		if got := s.tryTwoQueues(living); got != "[]" {
			t.Fatalf("the later client got %s at once", got)
		}
	}
	if got := s.tryTwoQueues(living); got != "[a]" {
		t.Errorf("the living client got %s", got)
	}
}

func TestALineThatMovesSlowlyKeepsItsOrder(t *testing.T) {
	s := newSite(1, new(int64(1e12)))
	s.now = time.Hour
	var clients [5]collection.Waiter
	for i := range clients {
		clients[i] = collection.Waiter{ID: uint64(1 + i), Call: 1}
		s.try(&clients[i], 1)
	}
	s.do(pushOf(collection.Right, "0", "1", "2", "3"))
	for i := range 4 {
		if last, first := s.try(&clients[4], 1), s.try(&clients[i], 1); last != "[]" || first != fmt.Sprint([]int{i}) {
			t.Fatalf("client %d got %s, and the last one %s", i, first, last)
		}
		s.now += turnKept * 3 / 4
	}
}
