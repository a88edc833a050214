package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/order"
)

// leave closes the connection as a client does that has replies unread.
func (c *client) leave() {
	c.SetLinger(0)
	c.Close()
}

func TestAnIncrementThatItsClientGaveUpOnDoesNotRunAgain(t *testing.T) {
	f := start(t, Config{Timeout: 2 * briefTimeout})
	f.stall()
	first := f.dial()
	first.send("INCR a")
	f.awaitOps(1)
	time.Sleep(briefTimeout)
	first.Close()
	f.resume()
	again := f.dial()
	again.script("INCR b", ":1")
	again.script("INCR a", "-UNCERTAIN w:resent ...")
	again.script("ATOLL.OUTCOME w:resent SINCE 1", "+UNKNOWN")
	again.script("INCR a", ":2")
}

func TestAPipelineThatOnlyBeginsLikeAnAbandonedOneRuns(t *testing.T) {
	f := start(t, Config{Timeout: 2 * briefTimeout})
	pipeline := slices.Repeat([]string{"INCR a"}, 100)
	exchange := func(c *client) {
		c.send(pipeline...)
		if got := c.tally(len(pipeline)); got[":"] != len(pipeline) {
			t.Fatal(got)
		}
	}
	killed := f.dial()
	for end := time.Now().Add(briefTimeout); time.Now().Before(end); time.Sleep(time.Millisecond) {
		exchange(killed)
	}
	killed.leave()
	for f.server.connections() > 0 {
		time.Sleep(time.Millisecond)
	}
	restarted := f.dial()
	exchange(restarted)
	within(t, 0, briefTimeout/2, func() { exchange(restarted) })
}

func TestAnIncrementWhoseConnectionBreaksBeforeItsReplyDoesNotRunAgain(t *testing.T) {
	for _, end := range []func(*client){(*client).leave, func(c *client) { c.Close() }} {
		f := start(t, Config{})
		f.stall()
		c := f.dial()
		c.script("CLIENT SETINFO LIB-NAME go-redis", "+OK")
		c.send("INCR a")
		f.awaitOps(1)
		end(c)
		again := f.dial()
		again.script("INCR a", "-UNCERTAIN w:resent ...")
		f.resume()
		again.script("INCR a", ":2")
	}
}

func TestAScriptThatLeavesAtOnceIsNoTimeout(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute, leastTimeout: 10 * time.Second})
	f.stall()
	c := f.dial()
	c.send("INCR a")
	f.awaitOps(1)
	time.Sleep(5 * briefBurst)
	c.leave()
	again := f.dial()
	again.send("INCR a")
	f.awaitOps(2)
	f.resume()
	again.expect(":2")
}

func TestAClientThatClosesOnlyItsSideAbandonsNothing(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute, leastTimeout: 10 * time.Second})
	f.stall()
	c := f.dial()
	c.send("INCR a")
	f.awaitOps(1)
	time.Sleep(5 * briefBurst)
	c.CloseWrite()
	time.Sleep(5 * briefBurst)
	f.resume()
	c.expect(":1", "EOF")
	f.dial().script("INCR a", ":2")
}

// giveUp sends a pipeline to a stalled mesh, and closes the connection once it has timed out.
func (f *fake) giveUp(pipeline ...string) {
	f.stall()
	c := f.dial()
	c.send(pipeline...)
	time.Sleep(f.server.leastTimeout() + 50*time.Millisecond)
	c.Close()
}

func TestAResendIsKnownByItsIncrements(t *testing.T) {
	f := start(t, Config{})
	reads, large := slices.Repeat([]string{"GET settings:of:this:job"}, 30), "SET doc "+strings.Repeat("v", 8000)
	f.giveUp(append(reads, large, "INCR a", "INCR b")...)
	f.resume()

	lookalike := f.dial()
	lookalike.send(append(reads, large, "INCR a", "INCR c")...)
	if got := lookalike.tally(len(reads) + 3); got[":"] != 2 {
		t.Fatalf("another job's pipeline got %v", got)
	}
	again := f.dial()
	for _, command := range append(reads, large, "INCR a", "INCR b") { // cut in other places than the first time
		for piece := range slices.Chunk(encode(command), 5000) {
			again.Write(piece)
		}
	}
	again.tally(len(reads) + 1)
	again.expect("-UNCERTAIN w:resent ...", "-UNCERTAIN w:resent ...")
	again.script("MGET a b c", "[2 1 1]")
}

func TestEachResendOfARepeatedPipelineIsKnownInTime(t *testing.T) {
	f := start(t, Config{})
	pipeline := slices.Repeat([]string{"INCR a"}, 40)
	first := f.dial()
	for range 5 {
		first.send(pipeline...)
		first.tally(len(pipeline))
	}
	f.stall()
	first.send(pipeline...)
	time.Sleep(f.server.leastTimeout() + 50*time.Millisecond)
	first.Close()
	f.giveUp(append(pipeline, "SET b 1")...) // the first resend stalls too
	f.resume()
	again := f.dial()
	within(t, 0, f.server.leastTimeout(), func() {
		if again.send(pipeline...); again.tally(len(pipeline))[":"] != 0 {
			t.Error("the second resend ran")
		}
	})
	again.send(pipeline...)
	again.tally(len(pipeline))
	again.script("GET a", "280")
}

// The process stood still, and writes its reply before it sees that the client has closed.
func TestAReplyThatCameTooLateLeavesItsIncrementInDoubt(t *testing.T) {
	f := start(t, Config{})
	f.mu.Lock() // holds the connection's goroutine inside the write
	first := f.dial()
	first.send("INCR a")
	time.Sleep(f.server.leastTimeout() + 50*time.Millisecond)
	first.Close()
	again := f.dial()
	again.send("INCR a")
	time.Sleep(50 * time.Millisecond)
	f.mu.Unlock()
	again.expect("-UNCERTAIN w:resent ...")
	for f.server.connections() > 1 { // until the first has run
		time.Sleep(time.Millisecond)
	}
	again.script("GET a", "1")
}

func TestAClientThatHasReadItsRepliesAbandonsNothing(t *testing.T) {
	f := start(t, Config{})
	pipeline := slices.Repeat([]string{"INCR a"}, 40)
	for run, leave := range []func(*client){
		func(c *client) { time.Sleep(f.server.leastTimeout() + 50*time.Millisecond); c.leave() },
		(*client).leave,
		func(c *client) { c.Close() }, // after a late reply
		func(c *client) {
			time.Sleep(f.server.leastTimeout() + 50*time.Millisecond)
			c.script("SET done 1", "+OK")
			c.leave()
		},
		(*client).leave,
	} {
		c := f.dial()
		if run == 2 {
			f.stall()
			time.AfterFunc(f.server.leastTimeout()+50*time.Millisecond, f.resume)
		}
		if c.send(pipeline...); c.tally(len(pipeline))[":"] != len(pipeline) {
			t.Fatalf("run %d was refused", run)
		}
		time.Sleep(20 * time.Millisecond)
		leave(c)
	}
}

func TestAResendWhoseRestComesLateIsStillKnown(t *testing.T) {
	f := start(t, Config{Timeout: 5 * time.Second, leastTimeout: 1200 * time.Millisecond})
	f.giveUp("INCR a", "INCR b")
	f.resume()
	again := f.dial()
	again.send("INCR a")
	time.Sleep(nextPartWait + 50*time.Millisecond)
	again.send("INCR b")
	again.expect("-UNCERTAIN w:resent ...", "-UNCERTAIN w:resent ...")
}

// go-redis sends a whole pipeline again if its first reply starts with "TRYAGAIN ".
func TestARefusalAheadOfAResentIncrementInvitesNoThirdAttempt(t *testing.T) {
	f := start(t, Config{})
	f.giveUp("SET a 1", "INCR b")
	f.resume()
	f.stall()
	again := f.dial()
	again.send("SET a 1", "INCR b")
	f.awaitOps(1)
	f.takeWaiting().Done(order.Outcome{Fate: order.Refused, Reason: "no host"})
	again.expect("-"+refusedInPart, "-UNCERTAIN w:resent ...")
}

func TestAFullTableKeepsAnAttemptsLastStart(t *testing.T) {
	all := attempts{now: func() time.Duration { return 0 }, byKey: map[uint64][]*attempt{}, abandoned: maxAbandoned + 1}
	all.update(func() { all.add(&attempt{starts: []outset{{key: 1}, {key: 3}, {key: 5}}}) })
	if len(all.byKey[1]) != 1 || len(all.byKey[5]) != 1 {
		t.Errorf("it keeps %v", all.byKey)
	}
}

func TestAPipelineThatWasSentWithStallsIsKnownWhenResent(t *testing.T) {
	f := start(t, Config{})
	part, first := slices.Repeat([]string{"INCR a"}, 40), f.dial()
	first.send(part...)
	time.Sleep(f.server.leastTimeout() + 100*time.Millisecond)
	first.send(part...)
	time.Sleep(100 * time.Millisecond)
	first.leave()
	again := f.dial()
	again.send(slices.Concat(part, part)...)
	again.tally(2 * len(part))
	again.script("GET a", "80")
}

// The client's calls overlap, so it resends from the middle of what the node saw as one pipeline.
func TestAResendOfOnlyTheUnansweredCallsIsKnown(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	first, answer := f.dial(), func() {
		r := f.takeWaiting()
		f.mu.Lock()
		defer f.mu.Unlock()
		f.saveLocked(r)
	}
	first.send("INCR k0")
	for i := 1; i < 2*tidyEvery; i++ {
		f.awaitOps(1)
		first.send(fmt.Sprint("INCR k", i))
		f.awaitOps(2)
		answer()
		first.expect(":1")
	}
	first.send("INCR last")
	f.awaitOps(2)
	time.Sleep(f.server.leastTimeout() + 50*time.Millisecond)
	first.Close()
	f.resume()
	again := f.dial()
	again.script(fmt.Sprint("INCR k", 2*tidyEvery-1), "-UNCERTAIN w:resent ...", "INCR last", "-UNCERTAIN w:resent ...", "INCR new", ":1")
	again.script("INCR k7", ":2")
}

func TestABusyLookalikeLeavesAnAttemptToItsResend(t *testing.T) {
	for _, call := range []string{"GET small", "SET large " + strings.Repeat("v", wholeBytes)} {
		f := start(t, Config{})
		f.giveUp("INCR total", "INCR a", "INCR b")
		f.resume()
		other := f.dial()
		other.send("INCR total")
		for end := time.Now().Add(f.server.leastTimeout()); time.Now().Before(end); time.Sleep(time.Millisecond) {
			other.send(call)
		}
		if got := other.reply(); len(call) < wholeBytes && got != ":2" {
			t.Errorf("the other app's increment got %s", got)
		}
		again := f.dial()
		again.send("INCR total", "INCR a", "INCR b")
		again.tally(3)
		again.script("MGET a b", "[1 1]")
	}
}

func TestALongResendIsKnownOnAConnectionThatHasJustWaitedInVain(t *testing.T) {
	f := start(t, Config{})
	job := append([]string{"INCR total"}, slices.Repeat([]string{"INCR a"}, 2999)...)
	f.giveUp(job...)
	f.resume()
	pooled := f.dial()
	pooled.script("INCR total", ":2")
	if pooled.send(job...); pooled.tally(len(job))[":"] != 0 {
		t.Error("the resend ran")
	}
}

func TestALongResendIsKnownJustAfterAStall(t *testing.T) {
	f := start(t, Config{})
	job := []string{"SET report " + strings.Repeat("v", leastWindow), "INCR a", "INCR b"}
	f.giveUp(job...)
	f.resume()
	again := f.dial()
	f.server.pulse.wokeAt.Store(int64(f.Now()))
	again.send(job...)
	again.tally(len(job))
	again.script("MGET a b", "[1 1]")
}

// The connection's first packets are acked at once. After those, a reset can leave the last reply unacked.
func TestAnOldIncrementIsNotInDoubtForTheAckOfALaterReply(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("INCR a", ":1")
	time.Sleep(f.server.leastTimeout() + 50*time.Millisecond)
	for range 40 {
		c.script("GET a", "1")
	}
	c.leave()
	f.dial().script("INCR a", ":2")
}

// redis-py shuts a connection down before it closes it, and TLS does much the same.
func TestALateReplyThatCrossesAShutdownLeavesItsIncrementInDoubt(t *testing.T) {
	f := start(t, Config{Timeout: 5 * time.Second, leastTimeout: 1200 * time.Millisecond})
	f.stall()
	first := f.dial()
	first.send("INCR a")
	time.Sleep(f.server.leastTimeout() + 50*time.Millisecond)
	f.resume()
	raw, _ := first.SyscallConn()
	raw.Read(func(fd uintptr) bool { // until the reply is there
		n, _, _ := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK)
		return n > 0
	})
	time.Sleep(farewellPoll)
	first.CloseWrite()
	time.Sleep(farewellPoll)
	first.Close()
	f.dial().script("INCR a", "-UNCERTAIN w:resent ...")
}

func TestAResendIsKnownWhateverTheNodesTimeout(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	f.stall()
	first := f.dial()
	first.send("INCR a")
	f.awaitOps(1)
	time.Sleep(time.Second)
	first.Close()
	f.resume()
	f.dial().script("INCR a", "-UNCERTAIN w:resent ...")
}

// steadily sends so many equal batches as from a timer, and reads the replies beside that. It gives how many batches were refused.
func (c *client) steadily(batches int, gap time.Duration) (refused int) {
	batch := slices.Repeat([]string{"INCR a"}, 40)
	go func() {
		for range batches {
			c.Write(encode(batch...))
			time.Sleep(gap)
		}
	}()
	return batches - c.tally(batches * len(batch))[":"]/len(batch)
}

func TestASteadyCounterIsNotRefusedForAsLongAsItHadCounted(t *testing.T) {
	const gap, batches = 50 * time.Millisecond, 120
	for name, most := range map[string]time.Duration{"in steps": longestRests / 2, "at once": longestRests + time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{})
			if name == "at once" {
				f.giveUp(slices.Repeat([]string{"INCR a"}, 40*batches)...)
			} else {
				old := f.dial()
				old.steadily(batches, gap)
				f.stall()
				old.send("INCR a")
				f.awaitOps(1)
				old.leave()
			}
			f.resume()
			if refused := f.dial().steadily(batches, gap); time.Duration(refused)*gap > most {
				t.Errorf("%d of %d batches were refused", refused, batches)
			}
		})
	}
}
