package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"atoll/internal/island/fresh"
)

func TestValuesDoNotPileUpInTheSocketOfAnAppOnTheNodesMachine(t *testing.T) {
	f := start(t, Config{})
	app, slow := f.dial(), f.dial()
	slow.script("ATOLL.WATCH k", "[synced]")
	app.script("SET k first", "+OK")
	time.Sleep(2 * lagCheck)
	const writes = 50
	for i := range writes {
		app.script(fmt.Sprint("SET k ", i), "+OK")
		time.Sleep(10 * time.Millisecond)
	}
	app.script("SET k last", "+OK")
	old := 0
	for !strings.HasPrefix(slow.reply(), "[value k last") {
		old++
	}
	if _, err := diagSocket(); err == nil && old > writes/2 {
		t.Errorf("%d values that had been replaced came first", old)
	}
}

// holdBack leaves a value unread in a new watch's socket for long enough that the next one, kheld, waits in the node.
func holdBack(f *fake) (app, poller *client) {
	app, poller = f.dial(), f.dial()
	poller.script("ATOLL.WATCH k", "[synced]")
	app.script("SET kfirst v", "+OK")
	time.Sleep(lagCheck + slowLag)
	app.script("SET kheld v", "+OK")
	time.Sleep(3 * slowLag)
	return app, poller
}

// awaitInSocket reads nothing, as an app does between its polls.
func awaitInSocket(t *testing.T, c *client, text string) {
	t.Helper()
	raw, err := c.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	waiting, n := make([]byte, 1<<20), 0
	for end := time.Now().Add(10 * time.Second); !bytes.Contains(waiting[:max(n, 0)], []byte(text)); time.Sleep(slowLag) {
		if time.Now().After(end) {
			t.Fatalf("%q is not among the %d bytes that a poll would get", text, n)
		}
		_ = raw.Control(func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), waiting, syscall.MSG_PEEK) })
	}
}

func TestAnAppThatEmptiesItsSocketGetsTheWholeBacklog(t *testing.T) {
	app, poller := holdBack(start(t, Config{}))
	const keys = 10 // more than one send, and less than a socket holds
	for i := range keys {
		app.script(fmt.Sprint("SET k", i, " ", strings.Repeat("v", smallShareBytes/8)), "+OK")
	}
	poller.reply()
	for i := range keys {
		awaitInSocket(t, poller, fmt.Sprint("\nk", i, "\r"))
	}
}

func TestAnAppThatSeldomPollsFindsRecentValuesInItsSocket(t *testing.T) {
	_, poller := holdBack(start(t, Config{}))
	awaitInSocket(t, poller, "kheld")
}

// The app has read only the first of two values that were sent. See journal/bugs/polled-watch-fell-behind.md.
func TestOpenAReplacedValueWaitsInTheSocketOfASlowApp(t *testing.T) {
	f := start(t, Config{})
	app, slow := f.dial(), f.dial()
	slow.script("ATOLL.WATCH k", "[synced]")
	for _, key := range []string{"kfirst", "ksecond"} {
		app.script("SET "+key+" old", "+OK")
		awaitInSocket(t, slow, key)
	}
	app.script("SET ksecond new", "+OK")
	slow.reply()
	time.Sleep(fresh.MaxAge)
	if got := slow.reply(); !strings.HasPrefix(got, "[value ksecond old") {
		t.Fatalf("it got %s, which is not the expected failure", got)
	}
	t.Log("expected failure: it got a value that was replaced over 2 s before")
}

func TestAWatchEndsOnlyIfItsAppCannotCatchUp(t *testing.T) {
	for _, c := range []struct {
		name    string
		looks   []int // unread kilobytes, 100 ms apart
		waiting int64
		ends    bool
	}{
		{"a slow reader", []int{50, 40, 30, 20, 10, 0}, 250, true},
		{"one that needs under 2 s", []int{50, 40, 30, 20, 10, 0}, 150, false},
		{"one that polls", []int{50, 50, 50, 50, 50, 0}, 5000, false},
		{"one that has paused once", []int{50, 49, 49, 49, 49, 0}, 5000, false},
		{"one that is catching up", append(countdown(50), 0), 40, false},
	} {
		var in intake
		for i, unread := range c.looks {
			in.look(unread<<10, time.Hour+time.Duration(i)*100*time.Millisecond)
		}
		if ends := in.outpacedBy(c.waiting << 10); ends != c.ends {
			t.Errorf("%s: the watch ends: %v", c.name, ends)
		}
	}
}

// burstTo sends a burst to an app that takes so many bytes every so often, on a clock of its own.
// It gives how long the app took to be told or to get the last, and the longest that bytes were in its socket.
func burstTo(burst, gulp int, every time.Duration) (ended bool, took, aged time.Duration) {
	p, start := pacing{on: true, backlog: true, part: firstPart, partUntil: 2 * time.Hour}, time.Hour
	var sentAt []time.Duration // of each unread kilobyte
	for now := start; burst > 0 || len(sentAt) > 0; now += time.Millisecond {
		if took = now - start; took > 0 && took%every == 0 && len(sentAt) > 0 {
			aged, sentAt = max(aged, now-sentAt[min(gulp>>10, len(sentAt))-1]), sentAt[min(gulp>>10, len(sentAt)):]
		}
		for holds := false; burst > 0 && !holds; {
			if holds, ended = p.judge(len(sentAt)<<10, int64(burst), now); ended {
				return true, took, aged
			} else if !holds {
				sentAt = append(sentAt, slices.Repeat([]time.Duration{now}, smallShareBytes>>10)...)
				burst, p.sent = burst-smallShareBytes, p.sent+smallShareBytes
			}
		}
	}
	return false, took, aged
}

func TestABurstIsSentOnlyAsFastAsItsAppReads(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name          string
		gulp          int
		every, within time.Duration
		ends          bool
	}{
		{"a quick app", 64 << 10, ms, 100 * ms, false},
		{"one that polls", 8 << 20, 500 * ms, 1500 * ms, false},
		{"one that seldom polls", 8 << 20, 3000 * ms, 3000 * ms, false},
		{"a slow one", 64 << 10, 300 * ms, fresh.MaxAge, true},
		{"a slow one with small reads", 4 << 10, 40 * ms, fresh.MaxAge, true},
	} {
		ended, took, aged := burstTo(4<<20, c.gulp, c.every)
		if ended != c.ends || took > c.within || aged > max(fresh.MaxAge, c.every) {
			t.Errorf("%s: the watch ends: %v, after %v. Values were in its socket for %v", c.name, ended, took, aged)
		}
	}
}

func countdown(from int) (numbers []int) {
	for n := from; n > 0; n-- {
		numbers = append(numbers, n)
	}
	return numbers
}
