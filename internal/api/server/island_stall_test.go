package server

import (
	"testing"
	"time"
)

// The node itself keeps running. Its host is lost or cut off, or a disk hangs. A long way to the host is no such fault.
func TestAResendIsKnownIfTheIslandSavedNothingForLongerThanItsDistanceExplains(t *testing.T) {
	for trip, want := range map[time.Duration]string{time.Millisecond: resent, time.Minute: ":2"} {
		f := start(t, Config{Timeout: time.Minute, WriteTrip: func() time.Duration { return trip }})
		f.stall()
		c := f.dial()
		c.send("INCR a")
		f.awaitOps(1)
		c.Close()
		time.Sleep(clientTimeout / 2)
		f.resume()
		f.dial().script("INCR a", want)
	}
}
