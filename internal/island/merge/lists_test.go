package merge

import (
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
)

// A line is three Scouts in a row. The last has the records, and each of its links carries other traffic at a rate.
type line struct {
	star
	t      *testing.T
	scouts map[string]*Scout
	holder *keeper
	now    time.Duration
}

var lineOrder = []string{"asker", "relay", "holder"}

func newLine(t *testing.T, bytesPerSecond float64) *line {
	l := &line{star: star{queues: map[[2]string][][]byte{}}, t: t, scouts: map[string]*Scout{}}
	for i, id := range lineOrder {
		l.holder = newKeeper(t)
		l.scouts[id] = NewScout(ScoutConfig{Links: port{&l.star, id}, Replica: l.holder.Replica, Rand: rand.New(rand.NewPCG(1, 2)),
			Towards: func(records frontier.Frontier) []Leg { return []Leg{{Peer: lineOrder[i+1], Records: records}} },
			Progress: func(now time.Duration, _ string, _ link.Class) link.Progress {
				return link.Progress{Sent: uint64(now.Seconds() * bytesPerSecond / 3)}
			}})
	}
	return l
}

// hop lets each message cross one link, which takes a time.
func (l *line) hop(took time.Duration, hosting bool) {
	l.now += took
	arrived := l.queues
	l.queues = map[[2]string][][]byte{}
	for way, messages := range arrived {
		for _, msg := range messages {
			if err := l.scouts[way[1]].Message(l.now, way[0], msg[0], wire.NewReader(msg[1:])); err != nil {
				l.t.Fatal(err)
			}
		}
	}
	l.scouts["asker"].Step(l.now, l.holder.Held(), hosting)
	l.scouts["relay"].Step(l.now, nil, false)
	l.scouts["holder"].Step(l.now, nil, false)
	l.holder.work(l.now)
}

func (l *line) knows(id string) bool { return l.scouts[id].Lists().Records().Covers(l.holder.Held()) }

func TestOnlyTheHostAsksForAListAtOnce(t *testing.T) {
	for _, hosting := range []bool{false, true} {
		l := newLine(t, 0)
		l.holder.set(1, fewRecords, 1)
		if l.hop(time.Millisecond, hosting); len(l.queues) > 0 != hosting {
			t.Errorf("hosting: %v; asked: %v", hosting, !hosting)
		}
		if l.hop(listAfter, hosting); len(l.queues) == 0 {
			t.Error("it never asked")
		}
	}
}

// The nodes are slow to answer, and the links are not.
func TestAListsPiecesGoByWhatTheLinkCarries(t *testing.T) {
	for rate, want := range map[float64][2]int{2e6: {1, 6}, 50e3: {20, 40}} {
		l, hops := newLine(t, rate), 0
		l.holder.set(1, 100_000, 1)
		for l.hop(time.Millisecond, true); !l.knows("relay") && hops < 100; hops++ {
			l.hop(100*time.Millisecond, true)
		}
		if hops < want[0] || hops > want[1] {
			t.Errorf("at %v bytes a second, it took %d hops", rate, hops)
		}
	}
}

func TestARelayFetchesTheNextListWhileItSendsOne(t *testing.T) {
	l := newLine(t, 0)
	l.holder.set(1, fewRecords, 1)
	l.holder.set(2, 10, 1)
	near := frontier.Of(l.holder.Held()[0])
	l.scouts["relay"].setShelf([]*list{{KeyList: &fresh.KeyList{Records: near}, id: 1}})
	l.hop(time.Millisecond, true)
	if l.hop(time.Millisecond, true); len(l.queues[[2]string{"relay", "holder"}]) == 0 {
		t.Error("it waits to be asked again")
	}
}
