package fresh

import (
	"testing"
	"time"
)

// A node can wake and renew its links before its view loses anyone, so no break shows that would end an excuse.
func TestAFileDoesNotExcuseWhatAFrozenNodeMissed(t *testing.T) {
	for frozen, excused := range map[time.Duration]bool{longFreeze / 2: true, 6 * time.Second: false} {
		g, file := newRig(t), upTo(7, 50)
		says := func(a Account) {
			a.Epoch = g.Following().Epoch
			g.SetView(g.now, withAccount(g.absent.view, "a1", a), nil)
		}
		g.freeze(frozen)
		says(Account{Carried: file})
		says(Account{Carried: file, Beyond: file})
		g.run(realSplit)
		g.want(excused, g.holds, "after a freeze of "+frozen.String())
		g.want(true, g.holds.Union(file), "with the file's records")
	}
}
