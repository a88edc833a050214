package cache

import (
	"fmt"
	"math"
	"testing"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A tray is a link that holds the last message.
type tray struct {
	msg []byte
	by  time.Duration
}

func (t *tray) SendBy(_ string, _ link.Class, msg []byte, by time.Duration) {
	t.msg, t.by = append(t.msg[:0], msg...), by
}
func (*tray) Queued(string, link.Class) int { return 0 }
func (*tray) Peer(string) (link.Info, bool) { return link.Info{ReachedAt: math.MaxInt64}, true }
func (*tray) Hurry(string)                  {}

func TestAReadThroughAKeeperAllocatesNothing(t *testing.T) {
	s, between := newSite(t, DefaultMemory), new(tray)
	s.cache.Links, s.first.Links = between, between
	var answer Answer
	r := mget("k", "none")
	r.Deadline, r.Done = s.now+patience, func(a Answer) { answer = a }
	var in wire.Reader
	allocations := testing.AllocsPerRun(100, func() {
		answer = Answer{}
		s.cache.Read(s.now, &r)
		s.cache.Step(s.now, s.cache.from, false)
		_, asked := s.first.desk.OnJobs(s.now, "cache", in.Reset(between.msg[1:]))
		s.first.Step(s.now, s.first.from, false)
		s.first.desk.Flush(s.now)
		err := s.cache.OnResults(s.now, "first", in.Reset(between.msg[1:]))
		if clear(between.msg); asked != nil || err != nil || string(answer.Infos[0].Value) != "old" || answer.Infos[1].Exists {
			t.Fatalf("the answer is %+v: %v, %v", answer, asked, err)
		}
	})
	if allocations > 0 {
		t.Errorf("a read takes %v allocations", allocations)
	}
}

// The answer names all that the cache has shown, but its key was read before the keeper had that.
func TestAKeyDoesNotGoBackAsAKeeperCatchesUpBetweenReadingAndAnswering(t *testing.T) {
	s := newSite(t, DefaultMemory)
	b := s.set("k", "new", s.first)
	s.cache.want("k", "new")
	s.cache.from.Node = "second"
	s.cache.want("other", "")
	answer := s.cache.begin(get("k"))
	s.cache.step()
	deliver := func() {
		for len(s.later) > 0 {
			do := s.later[0]
			s.later = s.later[1:]
			do()
		}
	}
	deliver()
	s.second.Step(s.now, s.second.from, false)
	s.second.Replica.Add(s.now, b, true)
	s.second.Replica.Step(s.now)
	if deliver(); !s.second.Held().Covers(s.saved) {
		t.Fatal("the keeper has not caught up")
	}
	if got := valueOf(answer()); got != "new" {
		t.Errorf("the key went back to %q", got)
	}
}

func TestACacheRemembersWhatItHasShownAfterReusingItsMemory(t *testing.T) {
	s := newSite(t, 2048)
	for i := range 100 {
		s.cache.want(fmt.Sprint("other", i), "")
	}
	s.set("k", "new", s.first)
	s.cache.want("other", "")
	s.cache.want("k", "new")
	s.cache.from.Node = "second"
	s.cache.want("k", "new")
}

func TestAWritesAnswerWaitsOnlyIfItsCacheHasGoneOnReading(t *testing.T) {
	for _, reads := range []bool{false, true} {
		s := newSite(t, DefaultMemory)
		s.cache.write(1)
		if s.run(time.Second); reads {
			s.cache.want("k", "old")
		}
		answers := new(tray)
		for s.first.Links = answers; answers.msg == nil; {
			s.run(stepTime)
		}
		if answers.by > s.now != reads || answers.by > s.now+longestLinger {
			t.Errorf("with reads %v, the answer may wait for %v", reads, answers.by-s.now)
		}
	}
}
