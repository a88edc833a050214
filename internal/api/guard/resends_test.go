package guard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestOverlapMatchesAPlainSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(n int) (digests []uint64) {
		for range n {
			digests = append(digests, random.Uint64N(2))
		}
		return digests
	}
	for range 10_000 {
		list, got := draw(random.IntN(12)), draw(1+random.IntN(6))
		var wantEnds, wantWithin int
		for n := 1; n <= len(list); n++ {
			end := list[len(list)-n:]
			if n <= len(got) && slices.Equal(end, got[:n]) {
				wantEnds = n
			}
			if n >= len(got) && slices.Equal(end[:len(got)], got) {
				wantWithin = n
			}
		}
		if ends, within := overlap(list, got); ends != wantEnds || within != wantWithin {
			t.Fatalf("%v and %v give %d and %d, want %d and %d", list, got, ends, within, wantEnds, wantWithin)
		}
	}
}

// A soundSocket acks all that it is sent, and counts the questions.
type soundSocket struct {
	sent  int64
	asked int
}

func (s *soundSocket) State() State {
	s.asked++
	return State{Acked: s.sent}
}

func TestABusyHealthyConnectionKeepsLittleAndSeldomAsksTheKernel(t *testing.T) {
	const seconds = 60
	var pulse Pulse
	r, sock, now := NewResends(&pulse), new(soundSocket), time.Hour
	trail := r.Follow(sock, 1)
	for range seconds * 1000 {
		now += time.Millisecond
		pulse.Beat(now)
		r.Tick(now)
		number, doubted := trail.Add([][]byte{[]byte("incr"), []byte("a")}, now)
		if doubted || trail.Holds(number) {
			t.Fatal("an increment was doubted")
		}
		trail.Start(number, now, nil)
		trail.Answered(number)
		sock.sent += 4
		trail.Sent(sock.sent, false, now)
	}
	if sock.asked > 25*seconds || len(trail.digests) > 500 {
		t.Errorf("it asked %d times, and keeps %d increments", sock.asked, len(trail.digests))
	}
	trail.End(now, false)
	if len(r.trails)+len(r.abandoned) > 0 || r.peaks.owed != (counts{}) {
		t.Errorf("it left %v, %v and %v", r.trails, r.abandoned, r.peaks.owed)
	}
}
