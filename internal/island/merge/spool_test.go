package merge

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

// A keeper is a replica whose jobs run when the test says.
type keeper struct {
	*replica.Replica
	fs   *memfs.FS
	jobs []func(now time.Duration)
}

func newKeeper(t *testing.T) *keeper {
	k := &keeper{fs: memfs.New(1)}
	var err error
	if k.Replica, err = replica.Open(replica.Config{FS: k.fs, Mesh: "m", Node: "n", Runner: k}); err != nil {
		t.Fatal(err)
	}
	return k
}

func (k *keeper) Run(_ replica.Lane, job func(), done func(time.Duration)) {
	k.jobs = append(k.jobs, func(now time.Duration) { job(); done(now) })
}

func (k *keeper) work(now time.Duration) {
	for k.Step(now); len(k.jobs) > 0; k.Step(now) {
		job := k.jobs[0]
		k.jobs = k.jobs[1:]
		job(now)
	}
}

// set writes so many new keys, with random values of a size.
func (k *keeper) set(origin frontier.Origin, keys, size int) {
	var random rand.ChaCha8
	builder := record.NewBuilder(frontier.Dot{Origin: origin, Seq: 1})
	for i := range keys {
		op := record.Op{Key: fmt.Append(nil, origin, ":", i), Value: make([]byte, size)}
		random.Read(op.Value)
		state, hidden, _ := record.State{}.Apply(op, record.Write{Dot: builder.Next(), Stamp: 1})
		builder.Add(op.Key, state, hidden)
	}
	k.Add(0, builder.Finish(), true)
	k.work(0)
}

func TestALargeParcelTakesLittleMemoryOnItsWay(t *testing.T) {
	const chunks, most = 60, 4
	chain := []string{"source", "relay", "end"}
	for _, fault := range []string{"none", "cut", "disk"} {
		s, keepers := &star{map[string]*Merger{}, map[[2]string][][]byte{}}, map[string]*keeper{}
		for _, id := range chain {
			keepers[id] = newKeeper(t)
			keepers[id].SpoolPast(most)
			m := s.add(t, id, "")
			m.Replica, m.Rand = keepers[id].Replica, rand.New(rand.NewPCG(1, 2))
		}
		source, end := keepers["source"], keepers["end"]
		source.set(1, chunks, 60<<10)
		for round := 1; !end.Held().Covers(source.Held()); round++ {
			now := time.Duration(round) * 10 * time.Millisecond
			if now > stallAfter/2 {
				t.Fatalf("fault %s: the parcel has not arrived", fault)
			}
			if keepers["relay"].fs.FailWrites(fault == "disk" && round/10 == 2); fault == "cut" && round == 20 {
				s.cut(now, "source", "relay")
			}
			for i, id := range chain {
				m := s.nodes[id]
				if i > 0 {
					if lacks := source.Held().Minus(m.Replica.Accepted()); len(lacks) > 0 {
						m.Fetch(now, chain[i-1], lacks)
					}
					s.move(t, now, id, chain[i-1], 100)
					s.move(t, now, chain[i-1], id, 100)
				}
				if m.Step(now); id != "relay" || round%5 == 0 { // its disk is slower than its link
					keepers[id].work(now)
				}
				if held := chunksInMemory(m); held > most && fault != "disk" {
					t.Fatalf("fault %s: the %s has %d chunks in memory", fault, id, held)
				}
			}
		}
		if end.Store().Stats().Fingerprint != source.Store().Stats().Fingerprint {
			t.Errorf("fault %s: the copies differ", fault)
		}
	}
}

func chunksInMemory(m *Merger) (count int) {
	for _, p := range m.shelf {
		for _, chunk := range p.Chunks {
			if chunk != nil {
				count++
			}
		}
	}
	return count
}
