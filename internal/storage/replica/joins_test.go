package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/test/sim/memfs"
)

func newKeeper(t *testing.T, fs *memfs.FS, h history, seed uint64, checkpointBytes int64) *rig {
	g := &rig{t: t, history: h, fs: fs, random: rand.New(rand.NewPCG(seed, 2))}
	var err error
	if g.Replica, err = Open(Config{FS: fs, Mesh: "mesh", Node: "node", Runner: g, CheckpointBytes: checkpointBytes, KeepsOrphans: true}); err != nil {
		t.Fatal(err)
	}
	g.Store().Review(g.Seen(), true)
	return g
}

// list reads every key's conflicts, and adds their bases to listed.
func (g *rig) list(listed map[string]bool) map[string]bool {
	const baseDigits = 3*16 + 2
	for k := range 20 {
		for _, c := range g.Store().Inspect(fmt.Append(nil, "key", k)).Conflicts {
			listed[fmt.Sprint(k, " ", c.Version[:baseDigits])] = true
		}
	}
	return listed
}

func TestAListedLoserOutlastsAPowerCutAtAnyStep(t *testing.T) {
	exhaustive(t)
	for seed := range uint64(12) {
		h, listed := newHistory(seed, 60), map[string]bool{}
		g := newKeeper(t, memfs.New(seed), h, seed, smallLimit<<(seed%3*4))
		for next, step := 0, 0; next < len(h) || len(g.Accepted().Minus(g.Held())) > 0; step++ {
			g.now += 10 * time.Millisecond
			switch choice := g.random.IntN(24); {
			case next == len(h) || choice > 3:
				g.Step(g.now)
				if !g.advance(Lane(choice % Lanes)) {
					continue
				}
			case choice == 0:
				end := min(next+4, len(h))
				g.AddParcel(g.now, h.parcel(next, end))
				next = end
			default:
				g.Add(g.now, h[next], true)
				next++
			}
			g.list(listed)
			after := newKeeper(t, g.fs.Synced(), h, seed+uint64(step), g.cfg.CheckpointBytes)
			kept := after.list(map[string]bool{})
			for loser := range listed {
				if !kept[loser] {
					t.Fatalf("seed %d, step %d: %s is lost", seed, step, loser)
				}
			}
			if g.random.IntN(40) == 0 { // it goes on from this start
				g, next = after, 0
				for next < len(h) && g.Held().HasRange(h[next].Range) {
					next++
				}
			}
		}
	}
}

// rivals gives three batches: a value, a later one from another island, and the first island's next.
func rivals() (loser, winner, replacement record.Batch) {
	set := func(on record.State, origin frontier.Origin, seq uint64, stamp int64) (record.State, record.Batch) {
		b, key := record.NewBuilder(frontier.Dot{Origin: origin, Seq: seq}), []byte("key0")
		state, hidden, _ := on.Apply(record.Op{Key: key, Value: fmt.Append(nil, stamp)}, record.Write{Dot: b.Next(), Stamp: stamp})
		b.Add(key, state, hidden)
		return state, b.Finish()
	}
	first, loser := set(record.State{}, 1, 1, 10)
	_, winner = set(record.State{}, 2, 1, 20)
	_, replacement = set(first, 1, 2, 30)
	return loser, winner, replacement
}

func TestALoserOutlastsAPowerCutInTheParcelThatMadeItLose(t *testing.T) {
	loser, winner, replacement := rivals()
	h := history{loser, winner, replacement}
	g := newKeeper(t, memfs.New(1), h, 0, 0)
	g.addAll(h[:1])
	g.addUnjoined(h.parcel(1, 2))
	g.stuck[BulkLane] = false
	g.advance(BulkLane) // joined, but not yet reported
	listed := g.list(map[string]bool{})
	g.Add(g.now, replacement, true)
	g.advance(LogLane)
	for range 2 { // the second start has the first one's notes
		g = newKeeper(t, g.fs.Crash(), h, 0, 0)
		if kept := g.list(map[string]bool{}); len(listed) != 1 || len(kept) != 2 {
			t.Fatalf("it listed %v, and now lists %v", listed, kept)
		}
		g.wait(0)
	}
}

func TestARestartListsNoValueThatOnlyPassedBy(t *testing.T) {
	loser, winner, replacement := rivals()
	h := history{loser, winner, replacement}
	for _, asParcel := range []bool{false, true} {
		g := newKeeper(t, memfs.New(1), h, 0, 0)
		if g.addAll(h[:2]); asParcel {
			g.AddParcel(g.now, h.parcel(2, 3))
		} else {
			g.Add(g.now, replacement, true)
		}
		g.wait(0)
		newKeeper(t, g.fs.Crash(), h, 0, 0).wantHeld(h.records())
	}
}
