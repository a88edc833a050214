package room

import (
	"math"
	"strings"
	"testing"

	"atoll/internal/mesh/view"
	"atoll/internal/storage/disk"
)

const mib = 1 << 20

func island(rooms ...view.Room) *view.View {
	v := &view.View{}
	for i, r := range rooms {
		v.Members = append(v.Members, &view.Advert{ID: string(rune('a' + i)), DiskOK: true, Standing: view.Ready, Room: r})
		v.Core = v.Members
	}
	v.Self = v.Members[0]
	return v
}

func TestOneSmallDiskCostsOnlyItsNode(t *testing.T) {
	var g Gauge
	small, large := view.Room{Disk: 10 * mib}, view.Room{Disk: 100 * mib}
	if g.SetView(island(small, large, large)); g.Refusal(50*mib) != "" || g.Refusal(100*mib) == "" {
		t.Errorf("with two large disks the limit is %d", g.limit)
	}
	if g.SetView(island(large, small)); !strings.Contains(g.Refusal(50*mib), "disk of b has room for 10 MiB") {
		t.Errorf("with one: %q", g.Refusal(50*mib))
	}
}

func TestALoneNodesOwnDiskSetsItsLimit(t *testing.T) {
	var g Gauge
	if g.SetView(island(view.Room{Disk: 10 * mib})); !strings.Contains(g.Refusal(10*mib), "disk of a has room for 10 MiB") {
		t.Errorf("the refusal is %q", g.Refusal(10*mib))
	}
}

// A model of a folder: values that do not compress are written until they are refused, and then written over.
func TestADiskNeverFillsWithAStoresOwnWrites(t *testing.T) {
	for _, total := range []int64{16 * mib, 128 * mib, 4000 * mib} {
		var g Gauge
		var size int64
		d, write := disk.Space{Total: total}, total/200
		for range 2000 {
			d.Free = total - d.Checkpoint - d.Logs
			g.Measured(Machine{Memory: 1 << 40, Disk: d}, size)
			own := g.Own(size, true, true)
			if g.SetView(island(own, own)); g.Refusal(size) == "" {
				size += write
			}
			_, most := g.LogRoom(size)
			if d.Logs += write; d.Logs > min(most, max(32*mib, d.Checkpoint)*3/2) {
				if d.Checkpoint+d.Logs+size > total {
					t.Fatalf("no room for a checkpoint of %d in %+v", size, d)
				}
				d.Checkpoint, d.Logs = size, 0
			}
		}
		if size < total/5 {
			t.Errorf("a disk of %d took only %d", total, size)
		}
	}
}

func TestAStoreThatCompressesFillsItsDiskWithNoRewriting(t *testing.T) {
	var g Gauge
	var size int64
	d, checkpoints := disk.Space{Total: 100 * mib}, 0
	for range 1000 {
		d.Free = d.Total - d.Checkpoint - d.Logs
		if g.Measured(Machine{Memory: 1 << 40, Disk: d}, size); g.WantsCheckpoint(size) {
			d.Checkpoint, d.Logs = size/2, 0
			checkpoints++
			continue
		}
		own := g.Own(size, true, true)
		if g.SetView(island(own, own)); g.Refusal(size) == "" {
			size, d.Logs = size+mib/4, d.Logs+mib/8
		}
	}
	if size < 50*mib || checkpoints > 10 {
		t.Errorf("it took %d MiB, with %d checkpoints", size/mib, checkpoints)
	}
}

func TestNoCheckpointIsHurriedThatCannotFit(t *testing.T) {
	var g Gauge
	g.Measured(Machine{Disk: disk.Space{Total: 100 * mib, Free: mib, Checkpoint: 10 * mib, Logs: 5 * mib}}, 10*mib)
	if got, _ := g.LogRoom(10 * mib); got != math.MaxInt64 {
		t.Errorf("a checkpoint is due at %d", got)
	}
}

func TestAWholeCopyGivesWayOnlyToTwoThatHaveRoom(t *testing.T) {
	var g Gauge
	g.Measured(Machine{Store: mib}, 0)
	small, large := view.Room{Memory: mib, Stored: 10 * mib}, view.Room{Memory: 10 * mib, Stored: 10 * mib}
	if g.SetView(island(small, small, large)); g.Own(10*mib, true, true).Outgrown {
		t.Error("it gives way to one")
	}
	if g.SetView(island(small, large, large)); !g.Own(10*mib, true, true).Outgrown {
		t.Error("it does not give way to two")
	}
}

func TestANodeWithNoCopyLimitsTheStoreOnlyByWhatItHolds(t *testing.T) {
	large := view.Room{Memory: 100 * mib, Stored: 15 * mib, Keeps: true}
	for _, c := range []struct {
		name                     string
		whole, outgrown, refuses bool
		stored                   int64
	}{
		{"a keeper", true, false, true, mib},
		{"a relay", false, false, false, mib},
		{"an outgrown keeper", true, true, false, mib},
		{"a relay that the feed has filled", false, true, true, 4 * mib},
	} {
		v := island(large, view.Room{Memory: 4 * mib, Stored: c.stored, Keeps: true, Outgrown: c.outgrown})
		if !c.whole {
			v.Members[1].Standing = view.Member
		}
		var g Gauge
		if g.SetView(v); (g.Refusal(15*mib) != "") != c.refuses {
			t.Errorf("%s: the refusal is %q", c.name, g.Refusal(15*mib))
		}
	}
}

func TestARefusalNamesIDsThatFillADisk(t *testing.T) {
	small := view.Room{Disk: mib}
	for notes, want := range map[int64]string{33 * mib: "IDs of recent requests take 33 MiB", mib: "give it more"} {
		g := Gauge{Notes: notes}
		g.SetView(island(small, small))
		if got := g.Refusal(34 * mib); !strings.Contains(got, want) || strings.Contains(got, "IDs") != (notes > mib) {
			t.Errorf("with %d in IDs: %q", notes, got)
		}
	}
}

func TestAFolderThatAnIdleNodeCanLoadIsNotRefused(t *testing.T) {
	const memory = 86 << 20 // in which release 0.2.0 serves a store of 40 MiB
	if got := (Machine{Memory: memory}).Capacity(); got < 40<<20 || got >= memory {
		t.Errorf("it may load %d MiB", got>>20)
	}
}
