package server

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

const briefTimeout = 500 * time.Millisecond

// slowdown stretches the times within which a test has the node work through much data.
var slowdown time.Duration = 1

// heavy marks a test that moves too much data against the clock for the race detector.
func heavy(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for a short run")
	}
}

// slowly saves what has come each time that gap has passed, like a host far away.
func (f *fake) slowly(gap time.Duration) {
	f.stall()
	go func() {
		for ; f.t.Context().Err() == nil; time.Sleep(gap) {
			f.mu.Lock()
			for _, r := range f.waiting {
				f.saveLocked(r)
			}
			f.waiting = nil
			f.mu.Unlock()
			if f.stopsAt.Load() != 0 {
				f.runFor(gap)
			}
		}
		f.stopsAt.Store(0)
	}()
}

// tally reads n replies of one line, and counts them by their first word, or as ":" if they are numbers.
func (c *client) tally(n int) map[string]int {
	c.t.Helper()
	counts := map[string]int{}
	for range n {
		line, err := c.r.ReadSlice('\n')
		if err != nil {
			c.t.Fatal(err, counts)
		}
		if line[0] == ':' {
			counts[":"]++
		} else {
			counts[string(line[:bytes.IndexAny(line, " \r")])]++
		}
	}
	return counts
}

func (f *fake) number(key string) int {
	value, _ := f.store.Get(nil, []byte(key))
	n, _ := strconv.Atoi(string(value))
	return n
}

// The pipeline is more than the backlog and the kernel hold, and its client reads nothing until it has sent it.
func TestAPipelineOfAnyLengthIsAnsweredInTime(t *testing.T) {
	heavy(t)
	const n = 100_000
	key := strings.Repeat("k", 400)
	input := bytes.Repeat(encode("INCR "+key, "EXISTS x"+key), n)
	for name, hindrance := range map[string]func(*fake){"slow": func(f *fake) { f.slowly(200 * time.Millisecond) }, "stalled": (*fake).stall} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{})
			f.early = 50 * time.Millisecond
			hindrance(f)
			c := f.dial()
			within(t, 0, 3*time.Second, func() { c.Write(input) })
			if held := f.server.buffered.Load() + f.server.backlogged.Load(); held > maxQueuedBytes+maxBacklogBytes+1<<20 {
				t.Errorf("%d bytes are held", held)
			}
			var got map[string]int
			within(t, 0, 3*time.Second, func() { got = c.tally(2 * n) })
			if saved := f.number(key); got["-TRYAGAIN"] != n-saved || got["-STALE"] == 0 || (saved > 0) != (name == "slow") {
				t.Errorf("%d were saved, and the replies are %v", saved, got)
			}
			f.resume()
			c.script("INCR next", ":1")
		})
	}
}

func TestLateCommandsKeepTheirOrderAndTheConnectionsState(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout})
	f.early = briefTimeout / 50
	f.stall()
	c := f.dial()
	c.send(slices.Concat([]string{"HELLO 2"}, slices.Repeat([]string{"INCR a"}, 2*maxQueuedWrites),
		[]string{"GET a", "ECHO x", "DEL a", "GET a", "NOPE", "MULTI"})...)
	c.expect("[server...")
	c.tally(2 * maxQueuedWrites)
	c.expect("-STALE out of time", "x", "-TRYAGAIN out of time", "-STALE out of time", "-ERR unknown...", "+OK")
	f.resume()
	c.script("INCR a", "+QUEUED", "DISCARD", "+OK", "INCR a", ":1")
}

func TestRefusalsThatAreNotReadTakeLittleMemory(t *testing.T) {
	heavy(t)
	f := start(t, Config{})
	c, key := f.dial(), strings.Repeat("k", 200)
	c.script("SET "+key+" "+strings.Repeat("v", 20), "+OK")
	f.server.buffered.Add(maxBufferedBytes + 1) // as if other connections held it
	defer f.server.buffered.Add(-maxBufferedBytes - 1)
	const n = 600_000
	c.SetReadDeadline(time.Now().Add(20 * time.Second * slowdown))
	c.SetWriteDeadline(time.Now().Add(3 * time.Second * slowdown))
	if _, err := c.Write(bytes.Repeat(encode("GET "+key), n)); err != nil {
		t.Fatal(err)
	}
	c.send("QUIT")
	if held := f.server.buffered.Load() - maxBufferedBytes; held > 1<<20 {
		t.Errorf("%d bytes are held", held)
	}
	all, _ := io.ReadAll(c)
	if replies := bytes.Count(all, []byte("$20\r\n")) + bytes.Count(all, []byte("\r\n-")); replies != n {
		t.Errorf("got %d replies", replies)
	}
}

// Each of these takes several timeouts.
func TestAStreamIsSlowedAndNotRefused(t *testing.T) {
	heavy(t)
	pad := strings.Repeat("k", 300)
	for _, stream := range []struct {
		name, command, end string
		n                  int
		gap, timeout       time.Duration
	}{
		{"redis-cli --pipe", "INCR n", endOfPipe[1:] + "01234567890123456789\r\n", 12 * maxQueued, briefTimeout / 5, briefTimeout},
		{"a bulk load", "SET k " + pad + pad + pad, "", 12 * maxQueued, briefTimeout / 5, briefTimeout},
		{"a client that reads", "INCR " + pad, "", 60 * maxQueued, DefaultTimeout / 50, DefaultTimeout},
	} {
		t.Run(stream.name, func(t *testing.T) {
			input := append(bytes.Repeat(encode(stream.command), stream.n), stream.end...) // before any clock runs
			t.Parallel()
			f := start(t, Config{Timeout: stream.timeout * slowdown})
			f.runFor(stream.gap * slowdown)
			f.slowly(stream.gap * slowdown)
			c := f.dial()
			c.SetDeadline(time.Now().Add(20 * time.Second * slowdown))
			go c.Write(input)
			if got := c.tally(stream.n); got[":"]+got["+OK"] != stream.n {
				t.Error(got)
			}
		})
	}
}

// Its client's close could be waiting behind its input, but the replies that it takes show otherwise.
func TestAStallCostsAStreamNoWrite(t *testing.T) {
	heavy(t)
	f := start(t, Config{})
	f.slowly(DefaultTimeout / 50)
	c, n := f.dial(), 12*maxQueued
	go c.Write(bytes.Repeat(encode("SET k "+strings.Repeat("v", 900)), n))
	saved := c.tally(maxQueued)["+OK"]
	f.wake()
	if got := c.tally(n - maxQueued); saved+got["+OK"] != n {
		t.Error(saved, got)
	}
}

// The client may time out and send it all again.
func TestAnIncrementBehindASlowBulkLoadIsRefused(t *testing.T) {
	heavy(t)
	f := start(t, Config{Timeout: briefTimeout})
	f.slowly(briefTimeout / 5)
	c, n := f.dial(), 12*maxQueued
	go c.Write(append(bytes.Repeat(encode("SET k "+strings.Repeat("v", 900)), n), encode("INCR n")...))
	c.tally(n)
	c.expect("-TRYAGAIN out of time")
}

func TestWhatADepartedClientLeftRuns(t *testing.T) {
	for _, rest := range [][]string{{"GET a", "INCR a", "INCR b"}, append(slices.Repeat([]string{"SET c 1"}, 2*maxQueued), "INCR b")} {
		f := start(t, Config{Timeout: 10 * time.Second})
		f.stall()
		stays, leaves := f.dial(), f.dial()
		leaves.send(append([]string{"SET a 1"}, rest...)...)
		for started := false; !started; time.Sleep(time.Millisecond) {
			f.mu.Lock()
			started = len(f.waiting) > 0
			f.mu.Unlock()
		}
		leaves.Close()
		time.Sleep(100 * time.Millisecond)
		f.resume()
		for f.server.connections() > 1 {
			time.Sleep(time.Millisecond)
		}
		stays.script("GET b", "1", "DEL b", ":1")

		f.stall()
		stays.send(append([]string{"SET a 1"}, rest...)...)
		stays.CloseWrite()
		time.Sleep(100 * time.Millisecond)
		f.resume()
		if all, _ := io.ReadAll(stays.r); !bytes.HasSuffix(all, []byte(":1\r\n")) {
			t.Errorf("a client that only closed its sending side got %q", all[max(0, len(all)-40):])
		}
	}
}

// The client wrote, gave up and closed, all while the process stood still.
func TestWhatWasAbandonedBeforeItWasReadDoesNotRun(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout})
	f.server.mu.Lock() // admits no connection
	c := f.dial()
	c.send("INCR a")
	time.Sleep(briefTimeout)
	c.CloseWrite()
	time.Sleep(briefBurst)
	f.wake()
	f.server.mu.Unlock()
	c.expect("-TRYAGAIN...", "EOF")
	f.dial().script("GET a", "nil")
}

func TestAFirstRefusalInvitesAResendOnlyIfNothingCanFollow(t *testing.T) {
	const invites = "-TRYAGAIN no host"
	f := start(t, Config{})
	f.stall()
	refuse := func(requests int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, r := range f.waiting[:requests] {
			r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Saying("no host")})
		}
		f.waiting = f.waiting[requests:]
	}
	c, large := f.dial(), "SET a "+strings.Repeat("v", 4096)

	c.send("INCR a", "INCR b")
	f.awaitOps(2)
	refuse(1)
	c.expect(invites, invites)

	c.send(large)
	f.awaitOps(1)
	refuse(1)
	c.expect(invites)

	c.send("INCR a")
	f.awaitOps(1)
	c.send("INCR b") // in a request of its own
	f.awaitOps(2)
	refuse(1)
	f.resume()
	c.expect("-TRYAGAIN", ":1")

	f.stall()
	c.send(large) // as if it had filled the client's buffer
	f.awaitOps(1)
	refuse(1)
	f.resume()
	time.Sleep(nextPartWait / 10)
	c.send("INCR b")
	c.expect("-TRYAGAIN", ":2")

	f.stall()
	c.send(slices.Repeat([]string{"INCR a"}, 100)...) // more may be on the way, however slowly
	f.awaitOps(100)
	refuse(1)
	c.expect("-TRYAGAIN", invites)
}

// holdBack gives a connection that the node reads only once release is called.
func (f *fake) holdBack(t *testing.T) (_ *client, release func()) {
	f.dial().script("PING", "+PONG") // so the server is running
	ours, theirs := connectedSockets(t)
	theirs.SetDeadline(time.Now().Add(20 * time.Second))
	return &client{t, theirs, bufio.NewReader(theirs), theirs}, func() { f.serveNow(ours, 0) }
}

// A pool's client times out, closes that connection, and writes on another, all while the process stands still.
func TestAClosedConnectionsWriteDoesNotReplaceItsAppsNext(t *testing.T) {
	for _, reset := range []bool{false, true} {
		f := start(t, Config{})
		c, release := f.holdBack(t)
		c.send("MSET a old b old")
		time.Sleep(10 * briefBurst)
		if reset {
			c.SetLinger(0)
		}
		c.Close()
		pooled := f.dial()
		pooled.script("SET a new", "+OK")
		release()
		pooled.script("MGET a b", "[new old]")
	}
}

// The app may have moved to another node, whose writes this one cannot put in order with its own.
func TestAWriteThatItsClientGaveUpOnInAStallDoesNotRun(t *testing.T) {
	f := start(t, Config{})
	c, release := f.holdBack(t)
	c.send("SET a old")
	c.Close()
	f.wake()
	release()
	f.dial().script("GET a", "nil")
}

// Its end waits in the client's kernel, behind more input than the node's takes.
func TestAClosedConnectionsLongPipelineDoesNotReplaceItsAppsNextAfterAStall(t *testing.T) {
	for _, stays := range []bool{false, true} {
		f := start(t, Config{})
		c, release := f.holdBack(t)
		rest := slices.Repeat([]string{"SET b " + strings.Repeat("v", 100)}, 2000)
		if c.send(append([]string{"SET a old"}, rest...)...); !stays {
			c.Close()
		}
		other := f.dial()
		other.script("MSET a new b new", "+OK")
		f.wake()
		var serving sync.WaitGroup
		if serving.Go(release); stays {
			if c.expect("-TRYAGAIN..."); c.tally(len(rest))["+OK"] != len(rest) {
				t.Error("the rest of a pipeline whose client stayed was refused")
			}
			c.Close()
		}
		serving.Wait()
		other.script("GET a", "new", "GET b", map[bool]string{false: "new", true: "vvv..."}[stays])
	}
}
