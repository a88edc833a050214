package sim

import (
	"testing"
	"time"
)

// How the judge times a meeting that not all nodes have heard of yet.

// deafen leaves a link up, and has it lose nearly every packet, or none.
func (b bench) deafen(link string, deaf bool) {
	loss := "0"
	if deaf {
		loss = "0.9999"
	}
	b.Do("{do: link, name: " + link + ", loss: " + loss + "}")
}

// The path is back 2 s before anything crosses it. Site c then gets the write before site a has heard of the meeting.
func TestAHolderCountsOnlyFromWhenRecordsCouldCross(t *testing.T) {
	b := keepersAtRest(t, longChain)
	b.Do("{do: split, sides: [[a, b], [c]]}")
	b.Run(3 * time.Second)
	s, m := b.saveInA("k"), b.Machine("c-1")
	b.Run(3 * time.Second)
	b.deafen("bc", true)
	b.Do("{do: heal}")
	b.Run(lease + 100*time.Millisecond)
	b.deafen("bc", false)
	b.RunUntil(detourTime, func() bool { return b.holderNear(len(b.phases)-1, m, s) })
	if b.whole() {
		t.Fatal("the break ended before the write had crossed")
	}
	if !b.waived(m, s, b.now) {
		t.Error("the waiver ends as the write arrives")
	}
	if b.Run(lease + 10*time.Millisecond); b.waived(m, s, b.now) {
		t.Error("the waiver outlasts 2 s with a holder")
	}
}

// Word of a meeting stops a node's count. The meeting is over at once, with no fault of the network to say so.
func TestANodeThatLosesTheOthersAgainCountsItsBreakAnew(t *testing.T) {
	b := keepersAtRest(t, longChain)
	m, other := b.Machine("b-0"), b.Machine("c-0")
	b.Do("{do: split, sides: [[a, b], [c]]}")
	b.Run(lease * 3 / 4)
	g := &b.gaps[m.index][other.index][0]
	g.heardAt = b.now
	if b.Run(lease); g.realBy(b.now) {
		t.Errorf("the break %v is real too soon", g)
	}
	if b.Run(100 * time.Millisecond); !g.realBy(b.now) {
		t.Errorf("the break %v is not real at %v", g, b.now)
	}
}
