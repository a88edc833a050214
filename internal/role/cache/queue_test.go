package cache

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/wire"
)

func TestALongQueueIsTriedOnlyNowAndThenAndKeepsItsOrder(t *testing.T) {
	const writes = 100
	s, between := newSite(t, DefaultMemory), new(tray)
	c := s.cache
	c.Links = between
	sent := func() (sessions []uint32) {
		for r := wire.NewReader(between.msg[1:]); r.Len() > 0; {
			var j job
			readJob(r, &j, s.now)
			sessions = append(sessions, j.from.Number)
		}
		return sessions
	}
	c.HoldWrites(true)
	for session := range uint32(writes - 1) {
		c.write(1 + session)
	}
	c.Step(s.now, c.from, false)
	c.HoldWrites(false)
	c.write(writes)
	c.begin(get("k"))
	next := c.Step(s.now+time.Microsecond, c.from, false)
	if !slices.Equal(sent(), []uint32{0}) || next > s.now+time.Millisecond {
		t.Fatalf("it sent %v, not the read alone, and will try the rest in %v", sent(), next-s.now)
	}
	if c.Step(next, c.from, false); len(sent()) != writes || !slices.IsSorted(sent()) {
		t.Errorf("the writes went as %v", sent())
	}
}

func TestJobsThatARefusalStartsEachEndOnce(t *testing.T) {
	s := newSite(t, DefaultMemory)
	c := s.cache
	var answers []func() Answer
	c.HoldWrites(true)
	c.Read(s.now, &Read{Deadline: s.now, Done: func(Answer) {
		for range 10 {
			answers = append(answers, c.begin(get("k")))
		}
	}})
	fates := c.write(1)
	s.run(2 * patience)
	for _, answer := range answers {
		if valueOf(answer()) != "old" {
			t.Errorf("a read gives %+v", answer())
		}
	}
	if len(answers) != 10 || len(*fates) != 1 {
		t.Errorf("%d reads began, and the write's fates are %v", len(answers), *fates)
	}
}
