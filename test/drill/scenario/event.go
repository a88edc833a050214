package scenario

import (
	"strings"
	"time"
)

// Action is what an event does.
type Action string

// The actions of a scenario file.
const (
	DoSplit     Action = "split"
	DoHeal      Action = "heal"
	DoLink      Action = "link"
	DoSwap      Action = "swap"
	DoReaddress Action = "readdress"
	DoKill      Action = "kill"
	DoStart     Action = "start"
	DoPause     Action = "pause"
	DoSlow      Action = "slow"
	DoDisk      Action = "disk"
	DoClock     Action = "clock"
	DoRate      Action = "rate"

	// DoResume ends a pause. It is made by Event.Sequel, and is not in files.
	DoResume Action = "resume"
)

// Disk is what a node finds in its folder when it starts.
type Disk string

// The disks of a start event.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old" // a copy from time 0
)

// Words with a meaning of their own where a name is expected.
const (
	Rest    = "rest"    // in a split: every node that no side names
	None    = "none"    // one_way: packets pass both ways
	Host    = "host"    // a node; also host@SITE
	Standby = "standby" // a node; also standby@SITE
	Last    = "last"    // the node of the previous node event
)

// Event is one fault or change. Only the fields of its action are set.
type Event struct {
	At time.Duration
	Do Action

	Sides [][]string // split: sites, nodes or Rest. A node's own name beats its site's

	// link: nil or empty leaves a setting as it is.
	Name        string
	Up          *bool
	RTT, Jitter *time.Duration
	Loss, Burst *float64
	Mbit        *float64
	MTU         *int
	Crowd       *time.Duration
	OneWay      string // the site whose packets pass, or None

	// swap: From goes down at once, and To comes up after Gap.
	From, To string
	Gap      time.Duration

	Node   string        // readdress, kill, start, pause, slow, disk, clock. A site stands for its nodes
	Disk   Disk          // start
	For    time.Duration // pause, slow, disk
	CPU    float64       // slow: the share of the time for which it runs
	Sync   time.Duration // disk: added to each sync
	Full   bool          // disk
	Offset time.Duration // clock: from true time

	WritesPerS, ReadsPerS, SurgePerS *float64 // rate: nil leaves a rate as it is
	Capacity                         float64  // with a surge: the writes a second that the mesh can save
}

// Sequel is the event that completes a pause, or a swap with a gap. Its At is
// later than e's by the pause or the gap.
func (e Event) Sequel() (Event, bool) {
	switch {
	case e.Do == DoPause:
		return Event{At: e.At + e.For, Do: DoResume, Node: e.Node}, true
	case e.Do == DoSwap && e.Gap > 0:
		return Event{At: e.At + e.Gap, Do: DoLink, Name: e.To, Up: new(true)}, true
	}
	return Event{}, false
}

// Lasts is for how long the event goes on by itself.
func (e Event) Lasts() time.Duration { return max(e.For, e.Gap) }

// Ails reports whether the event hinders a node, and changes no path or island.
func (e Event) Ails() bool { return e.Do == DoSlow || e.Do == DoDisk }

// Role splits host, standby, host@SITE and standby@SITE. Other names give false.
func Role(node string) (role, site string, ok bool) {
	role, site, at := strings.Cut(node, "@")
	return role, site, (role == Host || role == Standby) && at == (site != "")
}
