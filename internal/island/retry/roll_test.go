package retry

import (
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A peer is one of two nodes, a host and another, whose messages arrive at once.
type peer struct {
	*Roll
	t           *testing.T
	other, host *peer
	held, tail  frontier.Frontier
	directory   uint64
}

func (p *peer) Neighbours() []string                 { return []string{p.other.id} }
func (p *peer) Held() frontier.Frontier              { return p.held }
func (p *peer) Position() frontier.Frontier          { return p.held.Union(p.tail) }
func (p *peer) Heeds(records frontier.Frontier) bool { return p.held.Covers(records) }
func (p *peer) Census() ([]string, int, int)         { return []string{"host", "other"}, 0, 0 }
func (p *peer) Solos() ([]string, bool)              { return nil, false }
func (p *peer) Claimed() []string                    { return nil }
func (p *peer) Vouches([]string) bool                { return true }
func (p *peer) Fingerprint() uint64                  { return p.directory }

func (p *peer) Send(_ string, _ link.Class, msg []byte) {
	if err := p.other.OnCall(p.id, wire.NewReader(msg[1:])); err != nil {
		p.t.Fatal(err)
	}
}

func (p *peer) SendUp(_ time.Duration, msg []byte) {
	if err := p.host.OnAnswer(wire.NewReader(msg[1:])); err != nil {
		p.t.Fatal(err)
	}
}

func records(origin frontier.Origin, last uint64) frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: origin, First: 1, Last: last})
}

func opening(number uint64) *epoch.Opening {
	return &epoch.Opening{Epoch: epoch.Epoch{Number: number, Host: "host"}, Start: frontier.Dot{Origin: frontier.Origin(number), Seq: 1}}
}

func TestANodeIsAbsentUntilItHasTheFenceAndTheHostHasItsTail(t *testing.T) {
	host, other := &peer{t: t, held: records(2, 5)}, &peer{t: t, held: records(2, 4), tail: records(1, 3)}
	host.other, host.host, other.other, other.host = other, host, host, host
	inView := func(string) bool { return true }
	for id, p := range map[string]*peer{"host": host, "other": other} {
		p.Roll = NewRoll(id, p, NewClerk(Config{Rand: rand.New(rand.NewPCG(1, 1))}))
		if p.Follow(opening(1), inView); p == other {
			p.StoodBy(frontier.Dot{Origin: 1, Seq: 4}, nil)
		}
		p.Follow(opening(2), inView)
	}
	var now time.Duration
	expect := func(when string, absent int, ended bool) {
		t.Helper()
		for range 2 {
			now += time.Second
			host.Call()
			host.Step(now, true)
			other.Step(now, true)
		}
		if got, over := host.Absent(frontier.Dot{Origin: 2, Seq: 5}), host.Ended(opening(1).Epoch.Tag()); got != absent || over != ended {
			t.Fatalf("%s: %d absent, and the last epoch has ended: %v", when, got, over)
		}
	}
	expect("without the fence", 1, false)
	other.held = host.held
	expect("with a tail that the host lacks", 1, false)
	host.held = host.held.Union(other.tail)
	other.held, other.directory = host.held, 1
	expect("knowing of a node that the host has never met", 1, true)
	host.directory = other.directory
	expect("at last", 0, true)
	if got := host.Absent(frontier.Dot{Origin: 2, Seq: 6}); got != 2 {
		t.Errorf("%d absent for a record from after the last round", got)
	}
}
