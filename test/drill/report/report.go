// Package report turns the facts of a drill into figures, for people and for
// scripts. It does no I/O but printing. docs/internals/drills.md defines each figure.
package report

import (
	"math"
	"time"

	"atoll/test/drill/check"
)

// Report is the result of a drill. Its JSON names are a public interface.
type Report struct {
	Scenario  string  `json:"scenario"`
	Seed      uint64  `json:"seed"`
	DurationS float64 `json:"duration_s"`
	Nodes     int     `json:"nodes"`
	Keys      int     `json:"keys"`

	Violations     []check.Violation `json:"violations"`
	Checks         []check.Tally     `json:"checks"`
	Operations     int64             `json:"operations_checked"`
	Identical      bool              `json:"identical"`
	IdenticalS     *float64          `json:"identical_s"` // after the last write or fault; null if never
	Conflicts      int               `json:"conflicts"`   // losers in all keys' histories
	ConflictedKeys int               `json:"conflicted_keys"`

	Writes         Writes    `json:"writes"`
	Reads          Reads     `json:"reads"`
	Roaming        Roaming   `json:"roaming"`
	WriteWait      WriteWait `json:"write_wait_ms"`
	SlowestWrites  []string  `json:"slowest_writes"`
	ReadWait       ReadWait  `json:"read_wait_ms"`
	KeeperReadWait ReadWait  `json:"keeper_read_wait_ms"`
	CacheReadWait  ReadWait  `json:"cache_read_wait_ms"`
	Sites          []Site    `json:"sites"`
	Events         []Event   `json:"events"`
	Surges         []Surge   `json:"surges,omitempty"`
	Timeline       []Moment  `json:"-"` // for the HTML page

	NeedlessHostChanges int          `json:"needless_host_changes"`
	HostChanges         []HostChange `json:"host_changes"`
	HostReadsPeak       int64        `json:"host_reads_per_s_peak"`

	Roles       Roles       `json:"roles"`
	DiskWritten DiskWritten `json:"disk_written_mib"`
	CPU         CPU         `json:"cpu_s"`
	RSS         RSS         `json:"rss_mib"`
	Links       []Link      `json:"links"`
	LANs        []Link      `json:"lans"`
	Machine     Machine     `json:"machine"`
}

// Passed reports whether every promise held.
func (r *Report) Passed() bool { return len(r.Violations) == 0 && r.Identical }

// Writes counts writes: Offered = Saved + Unsaved + LeftOut + NoKeeper. Refused
// and Uncertain count answers, of which one write may get several before it is saved.
type Writes struct {
	Offered   int64 `json:"offered"`
	Saved     int64 `json:"saved"`
	Unsaved   int64 `json:"unsaved"`
	LeftOut   int64 `json:"left_out"`
	NoKeeper  int64 `json:"no_keeper"`
	Refused   int64 `json:"refused"`
	Uncertain int64 `json:"uncertain"`
}

// Reads counts reads: Offered = Served + Refused + LeftOut + NoKeeper.
type Reads struct {
	Offered  int64 `json:"offered"`
	Served   int64 `json:"served"`
	Refused  int64 `json:"refused"`
	LeftOut  int64 `json:"left_out"`
	NoKeeper int64 `json:"no_keeper"`
}

// Roaming counts the moves of clients between nodes.
type Roaming struct {
	Moves    int64 `json:"moves"`
	WentBack int64 `json:"went_back"`
}

// WriteWait is in milliseconds.
type WriteWait struct {
	FloorP99 float64 `json:"floor_p99"`
	CalmP50  float64 `json:"calm_p50"`
	CalmP99  float64 `json:"calm_p99"`
	CalmP999 float64 `json:"calm_p999"`
	AllP99   float64 `json:"all_p99"`
	AllP999  float64 `json:"all_p999"`
	Max      float64 `json:"max"`
}

// ReadWait is in milliseconds, of served reads.
type ReadWait struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
}

// Site is the waits of one site's clients.
type Site struct {
	Name      string    `json:"name"`
	WriteWait WriteWait `json:"write_wait_ms"`
	ReadWait  ReadWait  `json:"read_wait_ms"`
}

// Event is what one event cost.
type Event struct {
	AtS       float64  `json:"at_s"`
	Do        string   `json:"do"`
	Detail    string   `json:"detail"` // the whole event, with its node resolved
	OutageS   float64  `json:"outage_s"`
	Uncertain int64    `json:"uncertain"` // answers
	Merge     bool     `json:"merge"`
	VisibleS  *float64 `json:"visible_s"` // null unless it was a merge that became visible

	OutageByNode  *Spread `json:"outage_by_node,omitempty"`
	VisibleByNode *Spread `json:"visible_by_node,omitempty"`

	ChangedKeys   []int    `json:"changed_keys,omitempty"`   // on each side of a merge
	ContestedKeys int      `json:"contested_keys,omitempty"` // on several sides; counters aside
	KeeperS       *float64 `json:"keeper_s,omitempty"`       // after a start with an empty disk
}

// HostChange is an epoch whose host some node had not followed just before.
type HostChange struct {
	AtS      float64 `json:"at_s"`
	From     string  `json:"from"`
	To       string  `json:"to"`
	Needless bool    `json:"needless"`
}

// Roles counts nodes. One that was a keeper at any time counts as one.
type Roles struct {
	Keepers int `json:"keepers"`
	Caches  int `json:"caches"`
}

// DiskWritten is the MiB that all nodes wrote, and the most that one did, by role.
type DiskWritten struct {
	Total     float64 `json:"total"`
	KeeperMax float64 `json:"keeper_max"`
	CacheMax  float64 `json:"cache_max"`
}

// CPU is the processor seconds used under load: by all nodes of each role, and by the emulator and the load.
type CPU struct {
	Keepers float64 `json:"keepers"`
	Caches  float64 `json:"caches"`
	Bench   float64 `json:"bench"`
}

// RSS is the greatest resident memory of any node, by role, in MiB.
type RSS struct {
	KeeperMax float64 `json:"keeper_max"`
	CacheMax  float64 `json:"cache_max"`
}

// Link is the traffic on a link or a LAN.
type Link struct {
	Name         string  `json:"name"`
	PeakMbit     float64 `json:"peak_mbit"`
	CalmPeakMbit float64 `json:"calm_peak_mbit,omitempty"` // links only
	MiB          float64 `json:"mib"`
	Packets      uint64  `json:"packets"`
}

// Machine says whether the test bench kept up. If not, waits are too high.
type Machine struct {
	Limited         bool    `json:"limited"`
	Cores           int     `json:"cores"`
	LateGenerator   bool    `json:"late_generator"`
	LateEmulator    bool    `json:"late_emulator"`
	GeneratorP99    float64 `json:"generator_late_p99_ms"`
	GeneratorMax    float64 `json:"generator_late_max_ms"`
	GeneratorCores  float64 `json:"generator_cores"`
	EmulatorP99     float64 `json:"emulator_late_p99_ms"`
	EmulatorMax     float64 `json:"emulator_late_max_ms"`
	EmulatorOverrun uint64  `json:"emulator_overrun_packets"`
}

func milliseconds(d time.Duration) float64 { return round(d.Seconds() * 1000) }
func seconds(d time.Duration) float64      { return round(d.Seconds()) }
func round(x float64) float64              { return math.Round(x*1000) / 1000 }
