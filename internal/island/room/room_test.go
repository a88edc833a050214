package room

import (
	"math"
	"strings"
	"testing"

	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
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

// A folder is a model of a node's files, on a disk of their own.
type folder struct {
	Gauge
	replica.Files
	t           *testing.T
	total, size int64
	checkpoints int
}

// weigh gives the budget, in an island of equal disks.
func (f *folder) weigh() replica.Budget {
	f.Measured(Machine{Memory: 1 << 40, Disk: disk.Space{Total: f.total, Free: f.total - f.Checkpoint - f.Logs, Checkpoint: f.Checkpoint, Logs: f.Logs}})
	f.Wrote(f.Files, f.size)
	own := f.Own(f.size, true, true)
	f.SetView(island(own, own))
	return f.Budget(f.size)
}

func (f *folder) checkpoint(parts int, keys int64) {
	f.t.Helper()
	next := keys + parities(parts)
	beside := next
	if parts > 0 {
		beside = max(0, next-f.InParts) + min(next, f.InParts)/int64(parts)
	}
	if f.Checkpoint+f.Logs+beside > f.total {
		f.t.Fatalf("no room for a checkpoint of %d in %d parts, in %+v of %d", keys, parts, f.Files, f.total)
	}
	if f.Files = (replica.Files{Checkpoint: next, Parts: parts, Saved: f.size}); parts > 0 {
		f.InParts = next
	}
	f.checkpoints++
}

// log writes as late a checkpoint as the budget allows, of values that do not compress.
func (f *folder) log(bytes int64) {
	f.t.Helper()
	b := f.weigh()
	if b.Cramped {
		f.t.Fatalf("%+v leaves %d cramped", f.Files, f.total)
	}
	if f.Logs += bytes; f.Logs > min(b.Most, max(32*mib, f.Checkpoint)*3/2) {
		f.checkpoint(b.Parts, f.size)
	}
}

// fill writes until that is refused, and then writes over the values.
func (f *folder) fill() {
	f.t.Helper()
	for range 2000 {
		if f.weigh(); f.Refusal(f.size) == "" {
			f.size += f.total / 1000
		}
		f.log(f.total / 1000)
	}
}

func TestADiskNeverFillsWithAStoresOwnWrites(t *testing.T) {
	for _, total := range []int64{16 * mib, 128 * mib, 4000 * mib} {
		f := folder{t: t, total: total}
		if f.fill(); f.size < total/5 {
			t.Errorf("a disk of %d took only %d", total, f.size)
		}
	}
}

func TestTwoFullIslandsMergeAndDeleteWithNoRewrite(t *testing.T) {
	for _, total := range []int64{128 * mib, 300 * mib, 768 * mib, 4000 * mib, 100_000 * mib} {
		f := folder{t: t, total: total}
		f.fill()
		parcel := f.size / 100 * 97
		f.Unfit = parcel
		if b := f.weigh(); b.Parcel.Now < parcel && f.WantsCheckpoint(f.size) {
			f.checkpoint(b.Parts, parcel)
		}
		if room := f.weigh().Parcel; room.Now < parcel {
			t.Fatalf("a disk of %d has %+v for a parcel of %d", total, room, parcel)
		}
		f.Unfit, f.size, f.Logs = 0, 2*parcel, f.Logs+parcel
		for range 3000 { // of deletes that free nothing yet
			f.log(total / 1000)
		}
		if f.weigh(); f.Shortage(f.size) != order.NoValues {
			t.Errorf("on a disk of %d the shortage is %d", total, f.Shortage(f.size))
		}
		f.Unfit = parcel
		if f.weigh(); !strings.Contains(f.MergeWaits(f.size), "a merge brings") {
			t.Errorf("a disk of %d takes a third island", total)
		}
	}
}

func TestAStoreThatCompressesFillsItsDiskWithNoRewriting(t *testing.T) {
	f := folder{t: t, total: 100 * mib}
	for range 1000 {
		if b := f.weigh(); f.WantsCheckpoint(f.size) {
			f.checkpoint(b.Parts, f.size/2)
		} else if f.Refusal(f.size) == "" {
			f.size, f.Logs = f.size+mib/4, f.Logs+mib/8
		}
	}
	if f.size < 50*mib || f.checkpoints > 10 {
		t.Errorf("it took %d MiB, with %d checkpoints", f.size/mib, f.checkpoints)
	}
}

func TestNoCheckpointIsTriedOnADiskThatAnotherProgramHasFilled(t *testing.T) {
	var g Gauge
	g.Measured(Machine{Disk: disk.Space{Total: 100 * mib, Free: mib, Checkpoint: 10 * mib, Logs: 5 * mib}})
	g.Wrote(replica.Files{Checkpoint: 10 * mib, Logs: 5 * mib}, 10*mib)
	if b := g.Budget(10 * mib); !b.Cramped || b.MayRewrite || b.Soon != math.MaxInt64 || g.WantsCheckpoint(10*mib) {
		t.Errorf("the budget is %+v", b)
	}
}

func TestAWholeCopyGivesWayOnlyToTwoThatHaveRoom(t *testing.T) {
	var g Gauge
	g.Measured(Machine{Store: mib})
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
