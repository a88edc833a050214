package node

import (
	"runtime"
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	th := throttle{threads: 6, limit: 6}
	var now, used time.Duration
	for _, phase := range []struct {
		cores   float64 // wanted
		seconds float64
		threads int
	}{{0.05, 3.1, 1}, {0.3, 5, 1}, {5, 0.1, 6}, {2, 5, 6}, {0.1, 0.9, 6}, {2, 1, 6}, {0.4, 5, 2}, {0.2, 1.1, 1}, {0.5, 1, 2}} {
		for range int(phase.seconds * 10) {
			now, used = now+loadPeriod, used+time.Duration(min(phase.cores, float64(th.threads))*float64(loadPeriod))
			th.sample(now, used)
		}
		if th.threads != phase.threads {
			t.Fatalf("%d threads after %+v", th.threads, phase)
		}
	}
}

func TestHeadroomFitsTheHeap(t *testing.T) {
	const mib = 1 << 20
	for heap, want := range map[heapUse]int{
		{}: 200, {live: 16 * mib}: 50, {live: 250 * mib}: 4, {live: 300 * mib, scanned: 60 * mib}: 10,
	} {
		if got := heap.percent(); got != want {
			t.Errorf("%+v: GOGC %d, want %d", heap, got, want)
		}
	}
}

func TestADroppedCopyGoesBackToTheSystem(t *testing.T) {
	var s sweeper
	data := make([]byte, 64<<20)
	runtime.GC()
	s.step(0, false, true)
	runtime.KeepAlive(data)
	for now := sweepPeriod; now <= 2*sweepPeriod; now += sweepPeriod {
		s.step(now, false, false)
		for s.sweeping.Load() {
			time.Sleep(time.Millisecond)
		}
	}
	if h := readHeapUse(); h.live+h.idle > 16<<20 {
		t.Fatalf("still held: %+v", h)
	}
}

func TestTheLoopRestsOnlyWhenBusyAndLate(t *testing.T) {
	for _, c := range []struct {
		gap, late, want time.Duration // gap is between packets
	}{
		{200 * time.Microsecond, time.Millisecond, mostRest},
		{200 * time.Microsecond, 250 * time.Microsecond, 3 * time.Millisecond},
		{200 * time.Microsecond, 80 * time.Microsecond, 0},
		{2500 * time.Microsecond, time.Millisecond, 0},
	} {
		r, rest := Rester{}, time.Duration(0)
		if c.want == 0 {
			r.rest = leastRest
		}
		for now := time.Millisecond; now < time.Second; now += c.gap {
			r.Woke(now, now-c.late)
			rest = r.Step(now, 1, 0)
		}
		if rest != c.want {
			t.Errorf("a packet every %v, %v late: the rest is %v, want %v", c.gap, c.late, rest, c.want)
		}
	}
}

func TestTheLoopDozesOnlyWhileItIsStarved(t *testing.T) {
	var r Rester
	now := time.Second
	run := func(span, gap, late time.Duration) time.Duration {
		for end := now + span; now < end; now += gap {
			r.Woke(now, now-late)
			r.Step(now, 1, 1)
		}
		return r.rest
	}
	const cache, slight, starved = 5 * time.Millisecond, 300 * time.Microsecond, 3 * time.Millisecond
	r.Woke(now, 0)
	if rest := r.Step(now, 1000, 1000); r.Dozing() {
		t.Errorf("after one stall, the rest is %v", rest)
	}
	if rest := run(5*time.Second, cache, starved); rest.Round(time.Millisecond) != dozeFactor*starved {
		t.Errorf("starved, the rest is %v", rest)
	}
	if rest := run(5*time.Second, cache, time.Second); rest > longestDoze || !r.Dozing() {
		t.Errorf("far more starved, the rest is %v", rest)
	}
	if rest := run(5*time.Second, 2*dozeFactor*starved, starved); rest != 0 {
		t.Errorf("with one client that waits for each answer, the rest is %v", rest)
	}
	if rest := run(3*time.Second, cache, slight); rest != 0 {
		t.Errorf("with room again, the rest is %v", rest)
	}
}

func TestACommandFromADozeRingsAtItsEnd(t *testing.T) {
	m := newMailbox[int]()
	m.hush(true)
	<-m.bell
	if m.putQuietly(1); len(m.bell) != 0 {
		t.Error("a command rang during the doze")
	}
	if m.hush(false); len(m.bell) != 1 || len(m.take()) != 1 {
		t.Error("the command was left waiting")
	}
}

func TestACheckpointGivesWayOnlyOnACrowdedMachine(t *testing.T) {
	var p Pacer
	check := func(when string, now, want time.Duration) {
		t.Helper()
		if got := p.SleepAt(now); got != want {
			t.Errorf("%s: sleeps %v, want %v", when, got, want)
		}
	}
	check("with room", time.Second, 0)
	p.NoteCrowded(time.Second)
	check("within a stint", time.Second+stint/2, 0)
	check("after a stint", time.Second+stint, crowdedSleeps*stint)
	p.LongJobs.Add(1)
	check("during a merge", time.Second+stint, mergingSleeps*stint)
	check("after a long piece", 2*time.Second, longestSleep)
	check("with room again", time.Second+crowdedFor, 0)
}

func TestAPacketThatCameDuringARestRingsAtItsEnd(t *testing.T) {
	l := testLoop(t, "127.0.0.1:0")
	for range 3 {
		passes, end := 0, bootTime()+20*time.Millisecond
		muted := false
		untilDone(t, l, func() bool {
			switch passes++; {
			case passes == 1:
				l.mute(l.udp.fd, &muted, true)
				_ = l.alarm.set(bootTime(), end)
				fallthrough
			case bootTime() < end:
				l.udp.send(l.udp.local, []byte("x"))
				l.udp.flush()
			case muted:
				_ = l.alarm.set(end, end+time.Minute)
				l.mute(l.udp.fd, &muted, false)
			default:
				return true
			}
			return false
		})
		// The poller may still have had news from before the rest.
		if got := len(l.udp.receive()); got < 1 || got > 2 {
			t.Fatalf("%d packets", got)
		}
	}
}
