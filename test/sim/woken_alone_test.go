package sim

import (
	"testing"
	"time"

	"atoll/internal/island/fresh"
)

// The peers stop, and answer the node's packets only once it has stopped in turn. It wakes cut off, and finds those answers.
func TestAnswersThatWaitedOutAFreezeDoNotKeepALoneNodeServing(t *testing.T) {
	onSeeds(t, outpost, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.stallSiteA()
		b.Do("{do: pause, node: b-0, for: 400ms}") // after which its links outlast the silence
		b.Run(700 * ms)
		aloneAt := b.now
		b.Do("{do: pause, node: a-0, for: 900ms}")
		b.Do("{do: pause, node: a-1, for: 900ms}")
		b.Run(850 * ms)
		b.Do("{do: pause, node: b-0, for: 850ms}")
		b.Run(800 * ms)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(aloneAt + fresh.MaxAge - b.now)
		if b.RunUntil(2*time.Second, b.Machine("b-0").Fresh) {
			b.t.Errorf("b-0 serves reads %v after it last ran together with a peer", b.now-aloneAt)
		}
		b.Mend()
		b.await(5*time.Second, "all are fresh", (*Machine).Fresh)
	})
}

func TestOpenAMachineWhoseClockIsPausedWithItServesOnItsOldProof(t *testing.T) {
	t.Parallel()
	unjudged(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("b-2", "k", "old")
		m, pausedAt := b.Machine("b-2"), b.now
		wake := b.stall(m.ID)
		b.set("a-0", "k", "new")
		b.Run(5 * time.Second)
		m.bootOffset -= b.now - pausedAt
		served := ""
		wake()
		b.readNow(m, "k", func(value string) { served = value })
		b.expectFailure(served == "old", "as it resumes, it serves %q", served)
	})
}
