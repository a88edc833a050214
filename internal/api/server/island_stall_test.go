package server

import (
	"testing"
	"time"

	"atoll/internal/island/order"
)

// The node itself keeps running. Its host is lost or cut off, or a disk hangs. A long way to the host is no such fault.
func TestAResendIsKnownIfTheIslandSavedNothingForLongerThanItsDistanceExplains(t *testing.T) {
	for trip, want := range map[time.Duration]string{time.Millisecond: resent, time.Minute: ":2"} {
		f := start(t, Config{Timeout: time.Minute, WriteTrip: func() time.Duration { return trip }})
		f.stall()
		c := f.dial()
		c.send("INCR a")
		f.awaitOps(1)
		time.Sleep(clientTimeout / 2)
		c.Close()
		f.resume()
		f.dial().script("INCR a", want)
	}
}

// A question can wait for a roll of all nodes, while the island is saving as usual.
func TestASlowQuestionIsNoStallOfTheIsland(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute, WriteTrip: func() time.Duration { return clientTimeout / 4 }})
	f.stall()
	f.dial().send("ATOLL.OUTCOME id")
	f.awaitOps(1)
	defer f.takeWaiting().Done(order.Outcome{Fate: order.Refused})
	time.Sleep(clientTimeout)
	c := f.dial()
	c.send("INCR a")
	f.awaitOps(1)
	c.Close()
	f.resume()
	f.dial().script("INCR a", ":2")
}

// sendAndClose is a script that wants no reply.
func (f *fake) sendAndClose(t *testing.T, command string) {
	ours, theirs := connectedSockets(t)
	sendWithClose(theirs, command)
	theirs.Close()
	f.serveNow(ours, 0)
}

func TestAStallOfTheIslandCostsScriptsThatWantNoReplyNothing(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute, WriteTrip: func() time.Duration { return 0 }})
	f.stall()
	time.AfterFunc(clientTimeout, f.resume)
	for range 6 {
		f.sendAndClose(t, "INCR a")
	}
	f.dial().script("GET a", "6")
}

func TestScriptsThatLookLikeAResendDoNotKeepItsDoubtAlive(t *testing.T) {
	f := start(t, Config{})
	f.giveUp("INCR a")
	f.resume()
	time.Sleep(clientTimeout)
	for range 10 {
		f.sendAndClose(t, "INCR a")
	}
	f.dial().script("INCR a", ":...")
}
