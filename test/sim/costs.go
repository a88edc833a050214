package sim

import (
	"time"

	"atoll/internal/mesh/view"
	"atoll/internal/storage/store"
)

// A Task is a kind of work that takes processor time.
type Task int

// The tasks. See costs.
const (
	Wake Task = iota
	Pass
	ColdPass
	Upkeep
	Packet
	PacketByte
	AppSend
	AppKey
	Order
	Join
	Sync
	RowRead
	ExportByte
	ImageByte
	Advert
	ViewMember
	TreeMember
	tasks
)

// coldAfter is the sleep after which other programs have pushed a loop out of the processor's caches.
const coldAfter = 3 * time.Millisecond

type cost struct {
	name string
	each time.Duration
}

// costs is the time of one unit of each task, with the kernel's share, on a busy virtual machine.
// The sources are profiles of real processes, which journal/decisions/simulated-processors.md lists.
var costs = [tasks]cost{
	Wake:       {"wake-ups", 27 * time.Microsecond},  // a bare program's; a follower's is the same
	Pass:       {"passes", 8 * time.Microsecond},     // a follower's profile
	ColdPass:   {"cold", 50 * time.Microsecond},      // fitted to idle and lightly loaded meshes; less after a shorter sleep
	Upkeep:     {"upkeep", 8 * time.Microsecond},     // a step of the view, election and roles: what skipping them saved
	Packet:     {"packets", 7 * time.Microsecond},    // each way: a relay's system calls and links
	PacketByte: {"bytes", 2 * time.Nanosecond},       // its encryption and copies
	AppSend:    {"app-sends", 60 * time.Microsecond}, // a write or a pipeline of reads, with its reply: the caches' profile
	AppKey:     {"app-keys", 2500 * time.Nanosecond}, // each key in one
	Order:      {"ordering", 4500 * time.Nanosecond}, // each record: the host's profile less a follower's
	Join:       {"joins", 1800 * time.Nanosecond},    // each record applied or imported, with the collector's share: the keepers' profile
	Sync:       {"syncs", 250 * time.Microsecond},    // a bare program's, into a hole
	RowRead:    {"rows", 100 * time.Nanosecond},      // for a list of keys or a parcel: the list's benchmark
	ExportByte: {"exports", 19 * time.Nanosecond},    // the rest of a parcel's time
	ImageByte:  {"checkpoints", 2 * time.Nanosecond}, // copying and writing: the replica's benchmark
	Advert:     {"adverts", 10 * time.Microsecond},   // these three: a profile of a split and a heal on 400 simulated nodes
	ViewMember: {"views", 1350 * time.Nanosecond},    // each member, in each recomputation
	TreeMember: {"trees", 370 * time.Nanosecond},     // each member, in each tree
}

// A Bill is processor time by task.
type Bill [tasks]time.Duration

// Total adds up the tasks.
func (b Bill) Total() (total time.Duration) {
	for _, d := range b {
		total += d
	}
	return total
}

// A meter turns one process's work into processor time.
type meter struct {
	m     *Machine
	owed  time.Duration
	views view.Work // as last read
	store store.Work
}

func (t *meter) add(task Task, units float64) {
	p := t.m.w.processors
	d := time.Duration(units * p.Factor[task] * (1 + t.m.slowness) * float64(costs[task].each))
	t.owed += d
	t.m.used.Bill[task] += d
}

// take gives the time of all the work since the last take.
func (t *meter) take() (owed time.Duration) {
	owed, t.owed = t.owed, 0
	return owed
}

// read adds what the product has counted since the last read, and gives the records that it has joined.
func (t *meter) read() (joined float64) {
	v, s := t.m.Node.Work()
	grew := func(now, was uint64) float64 { return float64(now - min(now, was)) }
	joined = grew(s.Joined, t.store.Joined)
	t.add(Join, joined)
	t.add(RowRead, grew(s.Read, t.store.Read))
	t.add(ExportByte, grew(s.Exported, t.store.Exported))
	t.add(ImageByte, grew(s.Copied, t.store.Copied))
	t.add(Upkeep, grew(v.Steps, t.views.Steps))
	t.add(Advert, grew(v.Adverts, t.views.Adverts))
	t.add(ViewMember, grew(v.Walked, t.views.Walked))
	t.add(TreeMember, grew(v.Routed, t.views.Routed))
	t.m.used.Views += int(v.Views - t.views.Views)
	t.m.used.Changes += int(v.Changes - t.views.Changes)
	t.views, t.store = v, s
	return joined
}
