package merge

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

type strained struct{ sync.Mutex }

func (*strained) GiveWay(replica.Lane, time.Duration) {}
func (*strained) Strained() bool                      { return true }

func TestAStrainedNodeHoldsBackOnlyParcelsThatNobodyWaitsFor(t *testing.T) {
	for peer, atOnce := range map[string]int{"server": 2, "spare": 1} {
		m, out, p := relaying(t)
		m.Replica, _ = replica.Open(replica.Config{FS: memfs.New(1), Mesh: "m", Node: "n", Pacer: new(strained)})
		deliver(t, m, peer, want{lacks: p.Gives, unhurried: peer == "spare"}.encode(lane{}))
		first := bytes.Count(*out, []byte{wire.KindChunk})
		m.Step(chunkGap)
		if all := bytes.Count(*out, []byte{wire.KindChunk}); first != atOnce || all != 2 {
			t.Errorf("its %s got %d chunks at once, and %d in time", peer, first, all)
		}
	}
}
