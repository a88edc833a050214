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

func TestABusyConnectionKeepsAllOfAnUnfinishedPipeline(t *testing.T) {
	for _, c := range []struct {
		name        string
		increments  int
		gap         time.Duration
		least, most int
	}{
		{"a round trip for each", 12, 100 * time.Millisecond, 12, 12},
		{"a long wait for each", 3, 700 * time.Millisecond, 3, 3},
		{"a stream that never runs dry", 600, 10 * time.Millisecond, 20, 40},
	} {
		var pulse Pulse
		r, sock, now := NewResends(&pulse), new(soundSocket), time.Hour
		trail := r.Follow(sock, 1)
		count := func(increments int, gap time.Duration, finishes bool) {
			first := trail.parsed + 1
			for range increments {
				trail.Add([][]byte{[]byte("incr"), []byte("a")}, now)
			}
			if !finishes {
				trail.Add([][]byte{[]byte("incr"), []byte("last")}, now)
			}
			for i := range increments {
				trail.Start(first+int64(i), now, nil)
				trail.Answered(first + int64(i))
				sock.sent += 4
				trail.Sent(sock.sent, !finishes, now)
				for end := now + gap; now < end; now += 10 * time.Millisecond {
					pulse.Beat(now)
					r.Tick(now)
				}
			}
		}
		for range 500 {
			count(1, 10*time.Millisecond, true)
		}
		if count(c.increments, c.gap, false); len(trail.digests) < c.least || len(trail.digests) > c.most {
			t.Errorf("%s: it keeps %d increments, want %d to %d", c.name, len(trail.digests), c.least, c.most)
		}
	}
}

// On a busy node a steady counter's next batch may be waiting at any judgement, as the rest of a resend would.
func TestASteadyCounterIsDoubtedForOnePipelinesTime(t *testing.T) {
	const gap = 50 * time.Millisecond
	incr := [][]byte{[]byte("incr"), []byte("a")}
	for _, busyFrom := range []time.Duration{0, 2 * time.Second} {
		var pulse Pulse
		r, began := NewResends(&pulse), time.Hour
		pulse.Beat(began)
		old := r.Follow(new(soundSocket), 1)
		for range 10_000 {
			old.Add(incr, began)
		}
		old.doubt(old.parsed, began)
		old.End(began+time.Second, false)

		counter, lastDoubt := r.Follow(new(soundSocket), 1), time.Duration(0)
		for after := time.Duration(0); after < 10*time.Second; after += gap {
			now := began + time.Second + after
			pulse.Beat(now)
			r.Tick(now)
			number, doubted := counter.Add(incr, now)
			if counter.Holds(number) {
				doubted = counter.Judge(now, after >= busyFrom, false) > 0
			}
			if doubted {
				lastDoubt = after
			}
			if !counter.Holds(number) {
				counter.Start(number, now, nil)
				counter.Answered(number)
			}
		}
		if lastDoubt < longestPipeline || lastDoubt > longestPipeline+2*longestHold+gap {
			t.Errorf("busy from %v, it was doubted for %v", busyFrom, lastDoubt)
		}
	}
}
