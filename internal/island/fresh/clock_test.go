package fresh

import (
	"testing"
	"time"
)

func TestABetterClockIsOfferedUntilTheHostHasTakenIt(t *testing.T) {
	wallAt := func(ms int64) func() time.Time { return func() time.Time { return time.UnixMilli(ms) } }
	member := NewClock(0, Saved{}, wallAt(Earliest))
	member.Settle(0, []Offer{member.Offer(0)})
	host := NewClock(0, Saved{Reading: member.Read(0)}, wallAt(Earliest+5*guessCost))
	host.Settle(0, []Offer{host.Offer(0)})

	member.Follow(time.Second, host.Read(time.Second)) // what it says of that is lost
	own, better := member.Follow(2*time.Second, host.Read(2*time.Second))
	if !better {
		t.Fatal("the member has given up its clock")
	}
	host.Consider(2*time.Second, own)
	if _, better = member.Follow(3*time.Second, host.Read(3*time.Second)); better || member.Now(3*time.Second) != Earliest+3000 {
		t.Errorf("it is %d ms ahead, and still offers its own: %v", member.Now(3*time.Second)-Earliest-3000, better)
	}
}
