package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The holders fall silent, so increments wait at the host while plain SETs pass them. The host then dies.
func TestRequestsThatWaitAtALostHostRunOnceAtTheNext(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(100, addToEach(5)...)
		b.heal("b-4")
		b.set("a-2", "plain", "v")
		b.Do("{do: link, name: ab, up: false}")
		m, outcomes := b.Machine("a-2"), map[string]order.Outcome{}
		for i, increment := range addToEach(1) {
			for j, op := range []record.Op{increment, setOp(fmt.Sprint("plain", i), "v")} {
				m.Write(&order.Request{Ops: []record.Op{op}, Session: uint32(2*i + j), Done: func(o order.Outcome) { outcomes[string(op.Key)] = o }})
			}
		}
		b.Run(150 * ms)
		for i, increment := range addToEach(1) { // the OKs of the plain ones wait for site b
			_, saved := m.Node.Store().Get(nil, fmt.Append(nil, "plain", i))
			if _, ended := outcomes[string(increment.Key)]; ended || !saved {
				b.t.Fatalf("while the holders are silent, increment %d has ended: %v, and its plain SET is saved: %v", i, ended, saved)
			}
		}
		b.Kill(b.Machine("a-0"), false)
		b.Do("{do: link, name: ab, up: true}")
		b.Run(commandLimit)
		for i, op := range addToEach(1) {
			if o := outcomes[fmt.Sprint("plain", i)]; o.Results == nil {
				b.t.Fatalf("plain SET %d ended as %+v", i, o)
			}
			if o := outcomes[string(op.Key)]; o.Fate == order.Refused {
				b.insist("a-2", op)
			} else if len(o.Results) != 1 || o.Results[0].Number != 6 {
				b.t.Fatalf("the increment of %s ended as %+v", op.Key, o)
			}
		}
		b.await(time.Minute, "each increment counts once", func(m *Machine) bool {
			return slices.Equal(b.values(m, "taken0"), []string{"6"}) && slices.Equal(b.values(m, "taken99"), []string{"6"})
		})
	})
}
