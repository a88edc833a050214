package merge

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

// A star is Mergers around one called "relay", and the messages on their way from each to each.
type star struct {
	nodes  map[string]*Merger
	queues map[[2]string][][]byte
}

type port struct {
	*star
	id string
}

func (p port) Send(peer string, _ link.Class, msg []byte) {
	p.queues[[2]string{p.id, peer}] = append(p.queues[[2]string{p.id, peer}], msg)
}

func (p port) Queued(peer string, _ link.Class) int {
	return len(p.queues[[2]string{p.id, peer}]) * 32 << 10
}

func (p port) Discard(peer string, _ link.Class, unwanted func([]byte) bool) {
	p.queues[[2]string{p.id, peer}] = slices.DeleteFunc(p.queues[[2]string{p.id, peer}], unwanted)
}

func (s *star) add(t *testing.T, id, source string) *Merger {
	r, err := replica.Open(replica.Config{FS: memfs.New(1), Mesh: "m", Node: id})
	if err != nil {
		t.Fatal(err)
	}
	r.Decline(true)
	s.nodes[id] = New(Config{Links: port{s, id}, Replica: r, Log: slog.New(slog.DiscardHandler),
		Recent: func() frontier.Frontier { return nil }, InTree: func(string) bool { return true },
		SourceFor: func(func(string) frontier.Frontier) string { return source }})
	return s.nodes[id]
}

// move delivers up to so many messages.
func (s *star) move(t *testing.T, now time.Duration, from, to string, count int) {
	for way := [2]string{from, to}; count > 0 && len(s.queues[way]) > 0; count-- {
		msg := s.queues[way][0]
		s.queues[way] = s.queues[way][1:]
		if err := s.nodes[to].Message(now, from, msg[0], wire.NewReader(msg[1:])); err != nil {
			t.Fatal(err)
		}
	}
}

func (s *star) cut(now time.Duration, a, b string) {
	for _, way := range [][2]string{{a, b}, {b, a}} {
		delete(s.queues, way)
		s.nodes[way[0]].LinkDown(now, way[1])
	}
}

func TestASmallRelayHoldsOnlyAWindowOfAParcel(t *testing.T) {
	whole := parcel{id: 7, count: 250, keepUntil: time.Hour, Parcel: replica.Parcel{Gives: frontier.Of(frontier.Range{Origin: 1, First: 1, Last: 9})}}
	for i := range whole.count {
		whole.Chunks = append(whole.Chunks, []byte{byte(i)})
	}
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 0)), &star{map[string]*Merger{}, map[[2]string][][]byte{}}
		s.add(t, "source", "").shelf = []*parcel{&whole}
		relay := s.add(t, "relay", "source")
		relay.Room = 1
		waiting := map[string]time.Duration{"a": 0, "b": time.Duration(random.IntN(300)) * time.Millisecond}
		s.add(t, "a", "")
		s.add(t, "b", "")
		for now := time.Duration(0); len(waiting) > 0; now += time.Millisecond {
			if now > stallAfter/2 {
				t.Fatalf("seed %d: %v still wait", seed, waiting)
			}
			for _, id := range []string{"source", "a", "b"} {
				m := s.nodes[id]
				if p := m.shelved(whole.id); p != nil && p.whole() {
					if delete(waiting, id); !slices.EqualFunc(p.Chunks, whole.Chunks, slices.Equal) {
						t.Fatalf("seed %d: %s has %v", seed, id, p.Chunks)
					}
				} else if from, waits := waiting[id]; waits && now >= from {
					m.Fetch(now, "relay", whole.Gives)
				}
				if now < time.Second && random.IntN(300) == 0 {
					s.cut(now, id, "relay")
				}
				s.move(t, now, id, "relay", random.IntN(10))
				s.move(t, now, "relay", id, random.IntN(2))
				m.Step(now)
			}
			relay.Step(now)
			for _, p := range relay.shelf {
				if held := len(slices.DeleteFunc(slices.Clone(p.Chunks), func(c []byte) bool { return c == nil })); held > 2*leastWindow {
					t.Fatalf("seed %d: the relay holds %d chunks", seed, held)
				}
			}
		}
	}
}

func TestASlowTakerHoldsUpNoOtherAtASmallRelay(t *testing.T) {
	made := func(id uint64, count int, records frontier.Range) *parcel {
		p := &parcel{id: id, count: count, keepUntil: time.Hour, Parcel: replica.Parcel{Gives: frontier.Of(records)}}
		for i := range count {
			p.Chunks = append(p.Chunks, []byte{byte(i)})
		}
		return p
	}
	large, small := made(7, 250, frontier.Range{Origin: 1, First: 1, Last: 9}), made(8, 2, frontier.Range{Origin: 2, First: 1, Last: 1})
	for name, c := range map[string]struct {
		wanted  *parcel
		holder  string
		asksAt  time.Duration
		slowWay [2]string
	}{
		"another parcel":         {small, "source", time.Second, [2]string{"relay", "slow"}},
		"from another peer":      {small, "other", time.Second, [2]string{"relay", "slow"}},
		"the same one, later":    {large, "source", time.Second, [2]string{"relay", "slow"}},
		"the same one, together": {large, "source", 0, [2]string{"relay", "slow"}},
		"from a slow source":     {small, "source", time.Second, [2]string{"source", "relay"}},
	} {
		t.Run(name, func(t *testing.T) {
			s, ids := &star{map[string]*Merger{}, map[[2]string][][]byte{}}, []string{"source", "other", "slow", "fast"}
			for _, id := range ids {
				s.add(t, id, "")
			}
			s.nodes["source"].shelf, s.nodes["other"].shelf = []*parcel{large, small}, []*parcel{small}
			relay := s.add(t, "relay", "")
			relay.Room = 1
			relay.SourceFor = func(sought func(string) frontier.Frontier) string {
				switch {
				case len(sought("slow").Intersect(s.nodes["slow"].Incoming())) > 0: // a node offers what is on its way to it
					return "slow"
				case sought("fast") == nil:
					return c.holder
				}
				return "source"
			}
			waiting := map[string]*parcel{"slow": large, "fast": c.wanted}
			for now := time.Duration(0); len(waiting) > 0; now += time.Millisecond {
				if waiting["fast"] != nil && now > c.asksAt+2*time.Second || now > 30*time.Second {
					t.Fatalf("after %v, %d still wait", now, len(waiting))
				}
				for _, id := range ids {
					m := s.nodes[id]
					if wanted := waiting[id]; wanted != nil && (id == "slow" || now >= c.asksAt) {
						if p := m.shelved(wanted.id); p == nil || !p.whole() {
							m.Fetch(now, "relay", wanted.Gives)
						} else if delete(waiting, id); !slices.EqualFunc(p.Chunks, wanted.Chunks, slices.Equal) {
							t.Fatalf("%s has %v", id, p.Chunks)
						}
					}
					for _, way := range [][2]string{{id, "relay"}, {"relay", id}} {
						if way != c.slowWay || now%(100*time.Millisecond) == 0 {
							s.move(t, now, way[0], way[1], 1)
						}
					}
					m.Step(now)
				}
				relay.Step(now)
			}
		})
	}
}
