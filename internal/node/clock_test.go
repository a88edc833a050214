package node

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheBootClockCountsASleepAndNotAStepOfTheWallClock(t *testing.T) {
	var slept, stepped, monotonic time.Duration
	asked := 0
	c := bootClock{measure: func() time.Duration { asked++; return time.Hour + slept }}
	check := func(when string) {
		t.Helper()
		monotonic += time.Millisecond
		if got, want := c.at(monotonic, monotonic+slept+stepped), time.Hour+slept+monotonic; got != want {
			t.Fatalf("%s: it reads %v, want %v", when, got, want)
		}
	}
	check("at the start")
	asked = 0
	if check("soon after"); asked != 0 {
		t.Error("it asked the kernel for no reason")
	}
	slept += time.Minute
	check("after a sleep")
	stepped -= time.Hour
	check("after a step")
	slept, stepped, monotonic = slept+time.Minute, stepped-time.Minute, monotonic+time.Second
	check("a second after a step that hides a sleep")
}

func TestTheBootClockIsTheKernels(t *testing.T) {
	before := readClock(unix.CLOCK_BOOTTIME)
	if got, after := bootTime(), readClock(unix.CLOCK_BOOTTIME); got < before-time.Millisecond || got > after {
		t.Errorf("it reads %v between %v and %v", got, before, after)
	}
}
