package sim

import (
	"testing"
	"time"
)

func TestAGuessThatEveryNodeHasSharedKeepsNoExpiredValue(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.save("a-1", lasting(plainSet("session", "v"), day+30*time.Second))
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", day)
		b.switchOn("b", day)
		b.Run(15 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(25 * time.Second)
		b.Do("{do: heal}")
		b.awaitValues("session", "-")
	})
}
