package fresh

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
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

func TestWhatAFileIsBringingIsNotLost(t *testing.T) {
	for _, carrier := range []string{"self", "a1"} {
		for _, wasLost := range []bool{false, true} {
			g, file := newRig(t), upTo(7, 50)
			carry := func(records frontier.Frontier) {
				if carrier != "self" {
					g.SetView(g.now, withAccount(g.absent.view, carrier, Account{Epoch: g.Following().Epoch, Carried: records}), nil)
				} else if g.Carry(records) {
					g.Hold(g.now, g.holds, true, false)
				}
			}
			expect := func(lost bool, when string) {
				for range 3 {
					g.NoteLacked(g.now, file)
					g.run(time.Second)
				}
				if g.Lost().Covers(file) != lost || g.parted() == lost {
					t.Errorf("%s the file at %s, %v is lost, and parted is %v", when, carrier, g.Lost(), g.parted())
				}
			}
			if wasLost {
				expect(true, "before")
			}
			carry(file)
			expect(false, "during")
			carry(nil)
			expect(true, "after the failure of")
		}
	}
}
