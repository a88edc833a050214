package node

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"atoll/internal/storage/replica"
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
		{}: 200, {live: 8 * mib, lean: true}: 75, {live: 16 * mib}: 50, {live: 250 * mib}: 4, {live: 300 * mib, scanned: 60 * mib}: 20,
	} {
		if got := heap.percent(heap.headroom()); got != want {
			t.Errorf("%+v: GOGC %d, want %d", heap, got, want)
		}
	}
}

func TestHeadroomGrowsOnlyWhileCollectionsComeInHaste(t *testing.T) {
	const mib = 1 << 20
	pace, now := haste{most: 48 * mib}, time.Hour
	for _, step := range []struct {
		period time.Duration
		mib    uint64
	}{{10 * hastyPeriod, 0}, {2 * hastyPeriod, 0}, {hastyPeriod * 3 / 10, 16}, {hastyPeriod * 6 / 10, 32}, {hastyPeriod * 9 / 10, 48},
		{3 * hastyPeriod, 48}, {8 * hastyPeriod, 24}, {restPeriod, 0}} {
		now += step.period
		if pace = pace.after(now, 8*mib); pace.headroom/mib != step.mib {
			t.Fatalf("%d MiB after %+v", pace.headroom/mib, step)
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

func TestACommandFromARestRingsAtItsEnd(t *testing.T) {
	m := newMailbox[int]()
	m.hush(true)
	<-m.bell
	if m.putQuietly(1); len(m.bell) != 0 {
		t.Error("a command rang during the rest")
	}
	if m.hush(false); len(m.bell) != 1 || len(m.take()) != 1 {
		t.Error("the command was left waiting")
	}
}

func TestLongJobsTakeWhatTheLoopLeaves(t *testing.T) {
	var p Pacer
	var now time.Duration
	for _, c := range []struct {
		pass, worked, dueIn, want time.Duration
	}{
		{easyPass, time.Second, time.Hour, 0},
		{2 * easyPass, stint / 2, time.Hour, 0},
		{2 * easyPass, stint, time.Hour, stint},
		{time.Second, stint, 0, 0},
		{time.Second, time.Second, -time.Second, 0},
		{time.Second, stint, 7 * stint, 7 * stint},
		{time.Second, stint, time.Hour, mostSleeps * stint},
		{time.Second, time.Second, time.Hour, longestSleep},
		{easyPass / 2, time.Second, time.Hour, 0},
	} {
		now += time.Minute
		p.NotePass(now, c.pass)
		p.Began(now, replica.BulkLane)
		if got := p.SleepAt(now+c.worked, replica.BulkLane, now+c.worked+c.dueIn); got != c.want {
			t.Errorf("%+v: sleeps %v", c, got)
		}
	}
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

func TestOnlyAQuietKeeperIsSweptAfterEachLongJob(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, collects := range []bool{true, false} {
		debug.FreeOSMemory()
		s := sweeper{keeper: true, cycles: readHeapUse().cycles, owed: 2}
		if collects {
			s.cycles--
		}
		if s.step(time.Second, false, true); (s.owed == 0) != collects {
			t.Errorf("collects by itself: %v; sweeps still owed: %d", collects, s.owed)
		}
	}
}
