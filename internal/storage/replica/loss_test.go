package replica

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// harms are what another program may do to a file.
var harms = map[string]func(fs *memfs.FS, name string){
	"unlinked": (*memfs.FS).Unlink,
	"replaced": func(fs *memfs.FS, name string) { fs.Replace(name, make([]byte, len(fs.Bytes(name)))) },
	"emptied":  func(fs *memfs.FS, name string) { _ = fs.Truncate(name, 0) },
	"clipped": func(fs *memfs.FS, name string) {
		_ = fs.Truncate(name, int64(len(strings.TrimRight(string(fs.Bytes(name)), disk.Filler+"\x00"))/2))
	},
}

func emptyFolder(fs *memfs.FS) {
	names, _ := fs.List()
	for _, name := range names {
		fs.Unlink(name)
	}
}

// wantMended waits, and then requires a folder from which a start gets all that g has.
func (g *rig) wantMended() {
	g.t.Helper()
	g.wait(5 * time.Second)
	g.wantHealthy(true)
	restarted := newRig(g.t, g.fs.Synced(), g.history, 0)
	if restarted.Damaged() || string(restarted.Meta()) != string(g.Meta()) {
		g.t.Fatalf("damaged: %v; meta: %q", restarted.Damaged(), restarted.Meta())
	}
	restarted.wantHeld(g.Held())
	wantBatches(g.t, "the tail", restarted.Tail(), g.Tail())
}

// However much room the log has left, and whether or not the next frame makes it grow.
func TestNothingIsConfirmedInALostLog(t *testing.T) {
	h := newHistory(1, 100)
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			for n := 2; n < len(h)-1; n += 3 {
				g := newRig(t, memfs.New(1), h, 0)
				g.addAll(h[:n-1])
				g.hold(h[n-1])
				g.wait(0)
				harm(g.fs, "log-0000000001")
				g.hold(h[n])
				g.Add(g.now, h[n+1], true)
				g.wait(0)
				g.wantHealthy(false)
				wantBatches(t, "confirmed", g.confirmed, h[n-1:n])
				g.wantStore(g.Store(), h[:n-1].records())

				// With no checkpoint yet, a new log must have the whole tail and the new batch.
				g.stuck[CheckpointLane] = true
				g.wait(firstRetry)
				g.wantHealthy(false)
				wantBatches(t, "confirmed", g.confirmed, h[n-1:n+1])
				early := newRig(t, g.fs.Synced(), h, 0)
				want := g.confirmed
				if tail := early.Tail(); want[0].Range.Origin != want[1].Range.Origin && len(tail) > 0 && tail[0].Range == want[1].Range {
					want = history{want[1], want[0]} // only each origin's order counts
				}
				if wantBatches(t, "the tail", early.Tail(), want); !early.Damaged() && !early.Held().Covers(g.Held()) || !early.Held().HasRange(h[n+1].Range) {
					t.Fatalf("a crash would leave %v; damaged: %v", early.Held(), early.Damaged())
				}
				g.stuck[CheckpointLane] = false
				g.wantMended()
			}
		})
	}
}

func TestAnIdleNodeWritesAnyLostFileAgain(t *testing.T) {
	h := newHistory(1, 80)
	whole := fullFolder(t, h)
	names, _ := whole.List()
	for _, file := range append(names, "log-0000000004") {
		for name, harm := range harms {
			t.Run(file+" "+name, func(t *testing.T) {
				g := newRig(t, whole.Clone(), h, 0)
				g.wait(time.Second)
				harm(g.fs, file)
				g.wantMended()
				g.wantHeld(h.records())
			})
		}
	}
}

// A loss may fall anywhere among batches, parcels, checkpoints, and the mending of an earlier one.
func TestLossesAtAnyMoment(t *testing.T) {
	exhaustive(t)
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := newHistory(seed, 60), rand.New(rand.NewPCG(seed, 3))
			g, err := tryRig(t, memfs.New(seed), h, seed, []int64{0, smallLimit}[seed%2])
			if err != nil {
				t.Fatal(err)
			}
			g.SaveMeta([]byte("meta"))
			for i := 0; i < len(h); g.jiggle() {
				switch names, _ := g.fs.List(); random.IntN(12) {
				case 0:
					emptyFolder(g.fs)
				case 1:
					if len(names) > 0 {
						g.fs.Unlink(names[random.IntN(len(names))])
					}
				case 2, 3:
					end := min(len(h), i+3)
					g.AddParcel(g.now, h.parcel(i, end))
					i = end
				case 4:
					g.hold(h[i])
				default:
					g.Add(g.now, h[i], true)
					i++
				}
			}
			g.wantMended()
		})
	}
}
