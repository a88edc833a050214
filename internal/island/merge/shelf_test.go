package merge

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/storage/replica"
)

func TestAParcelIsKeptForAPeerThatIsStillTakingAnother(t *testing.T) {
	m, _, first := relaying(t)
	second := &parcel{id: 8, count: 1, keepUntil: keepFinished,
		Parcel: replica.Parcel{Gives: frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 9}), Chunks: [][]byte{{1}}}}
	m.shelf, m.Room = append(m.shelf, second), 1<<30
	deliver(t, m, "down", want{lacks: first.Gives}.encode(lane{}))
	for now := time.Duration(0); now <= 2*keepFinished; now += time.Second {
		m.Step(now)
	}
	if m.shelved(second.id) == nil {
		t.Fatal("the second parcel is gone before the peer could ask for it")
	}
	deliver(t, m, "up", lane{}.message(wire.KindParcelEnd))
	if m.Step(3 * keepFinished); m.shelved(second.id) != nil {
		t.Error("the second parcel is kept though nobody has asked for it")
	}
}
