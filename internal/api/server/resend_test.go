package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/guard"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

const (
	resent = "-UNCERTAIN w:resent ..."
	// clientTimeout is the least that a client is taken to have.
	clientTimeout = 600 * time.Millisecond
)

// leave closes the connection as a client does that has replies unread.
func (c *client) leave() {
	c.SetLinger(0)
	c.Close()
}

func TestAnIncrementThatItsClientGaveUpOnInAStallDoesNotRunAgain(t *testing.T) {
	for _, timeout := range []time.Duration{DefaultTimeout, time.Minute} {
		f := start(t, Config{Timeout: timeout})
		f.giveUp("INCR a")
		f.resume()
		again := f.dial()
		again.script("INCR b", ":1")
		again.script("INCR a", resent)
		again.script("ATOLL.OUTCOME w:resent SINCE 1", "+UNKNOWN")
		again.script("INCR a", ":2")
	}
}

// A script that ends, a task that is cancelled and a client that times out all send these bytes.
func TestWithNoFaultAClientThatLeavesCostsNobodyAnIncrement(t *testing.T) {
	for _, wait := range []time.Duration{0, clientTimeout + 100*time.Millisecond} {
		for _, end := range []func(*client){(*client).leave, func(c *client) { c.Close() }} {
			f := start(t, Config{})
			f.stall()
			c := f.dial()
			c.script("CLIENT SETINFO LIB-NAME go-redis", "+OK")
			c.send("INCR a")
			f.awaitOps(1)
			time.Sleep(wait)
			end(c)
			f.resume()
			f.dial().script("INCR a", ":2")
		}
	}
}

// The process stood still, and writes its reply before it sees that the client has closed.
func TestAReplyThatCameTooLateLeavesItsIncrementInDoubt(t *testing.T) {
	f := start(t, Config{})
	f.giveUp("INCR a")
	f.resume()
	for f.server.connections() > 0 {
		time.Sleep(time.Millisecond)
	}
	f.dial().script("INCR a", resent, "GET a", "1")
}

func TestAResendThatBreaksAgainAndAgainCountsOnce(t *testing.T) {
	f := start(t, Config{})
	f.giveUp("SET a 1", "INCR b")
	time.Sleep(2 * guard.Stall)
	for i := range 3 {
		c := f.dial()
		c.send("SET a 1", "INCR b")
		f.awaitOps(3 + i)
		c.leave()
	}
	f.resume()
	f.dial().script("SET a 1", "+OK", "INCR b", resent, "GET b", "1")
}

func TestAStallCostsAClientThatWaitsNothing(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c := f.dial()
	c.send("INCR a")
	f.awaitOps(1)
	f.wake()
	other := f.dial()
	other.send("INCR a")
	f.awaitOps(2)
	f.resume()
	c.expect(":1")
	other.expect(":2")
	c.Close()
	f.dial().script("INCR a", ":3")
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

func TestAClientThatClosesOnlyItsSideAbandonsNothing(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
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

// giveUp sends a pipeline that starts but gets no answer, and closes the connection in a stall of the process.
func (f *fake) giveUp(pipeline ...string) {
	f.stall()
	c := f.dial()
	c.send(pipeline...)
	f.closeInStall(c)
}

func (f *fake) closeInStall(c *client) {
	time.Sleep(clientTimeout)
	f.wake()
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
	again.expect(resent, resent)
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
	f.closeInStall(first)
	f.giveUp(append(pipeline, "SET b 1")...) // the first resend stalls too
	f.resume()
	again := f.dial()
	within(t, 0, clientTimeout, func() {
		if again.send(pipeline...); again.tally(len(pipeline))[":"] != 0 {
			t.Error("the second resend ran")
		}
	})
	again.send(pipeline...)
	again.tally(len(pipeline))
	again.script("GET a", "280")
}

func TestAClientThatHasReadItsRepliesAbandonsNothing(t *testing.T) {
	f := start(t, Config{})
	pipeline := slices.Repeat([]string{"INCR a"}, 40)
	for run, leave := range []func(*client){
		func(c *client) { time.Sleep(clientTimeout + 50*time.Millisecond); c.leave() },
		(*client).leave,
		func(c *client) { c.Close() }, // after a late reply
		func(c *client) {
			time.Sleep(clientTimeout + 50*time.Millisecond)
			c.script("SET done 1", "+OK")
			c.leave()
		},
		(*client).leave,
	} {
		c := f.dial()
		if run == 2 {
			f.stall()
			time.AfterFunc(clientTimeout+50*time.Millisecond, f.resume)
		}
		if c.send(pipeline...); c.tally(len(pipeline))[":"] != len(pipeline) {
			t.Fatalf("run %d was refused", run)
		}
		time.Sleep(20 * time.Millisecond)
		leave(c)
	}
}

func TestAResendWhoseRestComesLateIsStillKnown(t *testing.T) {
	f := start(t, Config{})
	f.giveUp("INCR a", "INCR b")
	f.resume()
	again := f.dial()
	again.send("INCR a")
	time.Sleep(nextPartWait + 50*time.Millisecond)
	again.send("INCR b")
	again.expect(resent, resent)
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
	f.takeWaiting().Done(order.Outcome{Fate: order.Refused, Reason: refusal.Saying("no host")})
	again.expect("-"+refusedInPart, resent)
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
	for i := 1; i < 32; i++ {
		f.awaitOps(1)
		first.send(fmt.Sprint("INCR k", i))
		f.awaitOps(2)
		answer()
		first.expect(":1")
	}
	first.send("INCR last")
	f.awaitOps(2)
	f.closeInStall(first)
	f.resume()
	again := f.dial()
	again.script(fmt.Sprint("INCR k", 31), resent, "INCR last", resent, "INCR new", ":1")
	again.script("INCR k7", ":2")
}

func TestABusyLookalikeLeavesAnAttemptToItsResend(t *testing.T) {
	for _, call := range []string{"GET small", "SET large " + strings.Repeat("v", wholeBytes)} {
		f := start(t, Config{})
		f.giveUp("INCR total", "INCR a", "INCR b")
		f.resume()
		other := f.dial()
		other.send("INCR total")
		for end := time.Now().Add(clientTimeout); time.Now().Before(end); time.Sleep(time.Millisecond) {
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
	f.wake()
	again.send(job...)
	again.tally(len(job))
	again.script("MGET a b", "[1 1]")
}

// The connection's first packets are acked at once. After those, a reset can leave the last reply unacked.
func TestAnOldIncrementIsNotInDoubtForTheAckOfALaterReply(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("INCR a", ":1")
	time.Sleep(clientTimeout + 50*time.Millisecond)
	for range 40 {
		c.script("GET a", "1")
	}
	c.leave()
	f.dial().script("INCR a", ":2")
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
	for name, most := range map[string]time.Duration{"in steps": time.Second / 2, "at once": 5 * time.Second} {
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
				f.closeInStall(old)
			}
			f.resume()
			if refused := f.dial().steadily(batches, gap); time.Duration(refused)*gap > most {
				t.Errorf("%d of %d batches were refused", refused, batches)
			}
		})
	}
}
