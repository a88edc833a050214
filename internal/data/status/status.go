// Package status is what one node knows of its mesh, as plain data. It is the
// JSON of GET /v1/status, so its names are a public interface.
package status

import "time"

// Status is one node's account. Another island's nodes give another.
type Status struct {
	Time    time.Time `json:"time"`
	Started time.Time `json:"started"`
	Version string    `json:"version"`

	Node    string `json:"node"`
	Site    string `json:"site"`
	Role    string `json:"role"`    // keeper or cache
	Serving bool   `json:"serving"` // it answers reads now

	// Host, Standby and Epoch are "" unless the node has confirmed an open epoch.
	Host    string `json:"host"`
	Standby string `json:"standby"`
	Epoch   string `json:"epoch"`
	// Partial says that the host has no whole copy, because the island has no keeper.
	Partial bool `json:"partial"`
	// Unmirrored says that the host or its standby lacks a whole copy, or something that this node holds.
	Unmirrored bool `json:"unmirrored"`
	// UnsharedWrites counts those that this node saved alone, and that no other is known to have.
	UnsharedWrites uint64 `json:"unshared_writes"`
	// Merging says that another island has joined this one, and that this node cannot yet show all of its writes, or all the losers that others list.
	// A cache goes by the last answer that its keeper gave it.
	Merging bool `json:"merging"`
	// BehindS is the age of this node's data in seconds, if a split has left it without writes that were due before. It is -1 if that is unknown.
	BehindS int64 `json:"behind_s"`
	// StoreFull is why writes that would grow the store are refused.
	StoreFull string `json:"store_full,omitempty"`
	// StoreRoom is about how many bytes it may still grow by.
	StoreRoom int64 `json:"store_room"`
	// MergeWaits is why this node has no room to take in a merge.
	MergeWaits string `json:"merge_waits,omitempty"`
	// Outgrown says that this node should keep a copy and is too small to, with no two others that have room in its place. It shows in a warning.
	Outgrown bool `json:"-"`
	// Route is the hops from this node to the host, which is the last of them.
	Route   []string `json:"route"`
	Members int      `json:"members"` // how many of Nodes are reachable
	// Unaccounted lists the forgotten nodes, and those on a new folder, whose old folder has not been written off.
	Unaccounted []string `json:"unaccounted"`
	// Uncorrected says why a command that two islands ran may stay doubled. It shows in a warning.
	Uncorrected string `json:"-"`
	// HeldOff lists the sites that this node keeps out until their path is steady. They show in a warning.
	HeldOff []string `json:"-"`
	// Obstacles say why an address that this node tries gives no link. They show in a warning.
	Obstacles []string `json:"-"`
	// DeadPaths and ThinPaths name pairs of sites. They show in warnings.
	DeadPaths, ThinPaths []string `json:"-"`

	Level       Level        `json:"level"`
	Warnings    []Warning    `json:"warnings"` // gravest first
	Sites       []Site       `json:"sites"`    // by name
	Nodes       []Node       `json:"nodes"`    // all ever met, best rank first
	Links       []Link       `json:"links"`    // the main one of each pair of sites
	Neighbours  []Link       `json:"neighbours"`
	WriteTime   []Delay      `json:"write_time"`   // from this node to the standby
	Merges      []Merge      `json:"merges"`       // under way
	LastMerge   *LastMerge   `json:"last_merge"`   // null if there has been none since this node started
	HostChanges []HostChange `json:"host_changes"` // the last few, oldest first
	Store       *Store       `json:"store"`        // null on a cache
	Traffic     Traffic      `json:"traffic"`      // in the last 10 s
	Totals      Totals       `json:"totals"`
}

// Level is the mesh's feature level, and what keeps it from rising.
type Level struct {
	Mesh  int `json:"mesh"`
	Reads int `json:"reads"` // the highest that this node's release has
	Bound int `json:"bound"` // what a release must read to open this node's folder
	// Older lists the nodes that are not known to read all that this one does.
	Older []string `json:"older"`
	// Unbound lists, once there are none of those, the nodes that have yet to confirm the rise.
	Unbound []string `json:"unbound"`
}

// Site sums up the nodes of one local network.
type Site struct {
	Name      string `json:"name"`
	Nodes     int    `json:"nodes"`
	Reachable int    `json:"reachable"`
	Keepers   int    `json:"keepers"` // reachable ones
	// UnreachableSince is when the last of its nodes was lost. It is null if one is
	// reachable, or if none has been since this node started.
	UnreachableSince *time.Time `json:"unreachable_since"`
	Behind           int        `json:"behind"` // nodes that cannot answer reads from their own copy or their keeper's
}

// Node is one member of the mesh, in this island or not.
type Node struct {
	ID        string  `json:"id"`
	Site      string  `json:"site"`
	RAMGiB    float64 `json:"ram_gib"`
	Reachable bool    `json:"reachable"`
	// UnreachableSince is absent if it is reachable, or has not been since this node started.
	UnreachableSince *time.Time `json:"unreachable_since,omitempty"`

	// The rest is known only while it is reachable.
	Role       string `json:"role,omitempty"`
	Standing   string `json:"standing,omitempty"` // ready, lapsed, joined, member or empty
	DiskFailed bool   `json:"disk_failed,omitempty"`
	// Slow says that it is, or has lately been, much slower than its neighbours.
	Slow bool `json:"slow,omitempty"`
	// Behind says that its copy, or for a cache its keeper's, is too old for a read.
	Behind bool `json:"behind,omitempty"`
	// SyncMS is how long its disk takes for a sync. It is known only of the nodes that a survey asks.
	SyncMS    float64 `json:"sync_ms,omitempty"`
	HostRTTMS float64 `json:"-"` // it shows in a warning
	// ClockErrorS is how far its wall clock is ahead of the mesh clock, if they differ by over a minute.
	ClockErrorS int64 `json:"clock_error_s,omitempty"`
}

// Link is a live link between two nodes, as From measures it.
type Link struct {
	From     string  `json:"from"`
	To       string  `json:"to"`
	FromSite string  `json:"from_site"`
	ToSite   string  `json:"to_site"`
	InUse    bool    `json:"in_use"` // it is on the way between the host and some node
	RTTMS    float64 `json:"rtt_ms"`
	// QueueMS is what queues add to the least round trip, at the sender and on the way.
	QueueMS float64 `json:"queue_ms"`
	// Crammed says that most of its loss came while it was full. Only the warnings show that.
	Crammed bool `json:"-"`
	Thin    bool `json:"-"` // it cannot carry the feed
	// Path is the address at which From reaches To, and Loss the share of its
	// packets lost lately. They are "" and null until From has reported them.
	Path string   `json:"path"`
	Loss *float64 `json:"loss"`
}

// Merge is a backlog that one node is taking in.
type Merge struct {
	Node       string `json:"node"`
	Site       string `json:"site"`
	Records    uint64 `json:"records"` // writes that it stands for
	Chunks     int    `json:"chunks"`  // 0 while the sender is packing them
	ChunksDone int    `json:"chunks_done"`
}

// LastMerge is the island's latest merge, taken over all its keepers.
type LastMerge struct {
	Began    time.Time  `json:"began"`
	Ended    *time.Time `json:"ended"`     // null while it runs
	Percent  int        `json:"percent"`   // only rises
	CutShort bool       `json:"cut_short"` // nodes left before it was done
	Waiting  []string   `json:"waiting"`   // the keepers that are still catching up
}

// HostChange is one step from a host to another, as this node followed it.
type HostChange struct {
	Time  time.Time `json:"time"`
	From  string    `json:"from"` // "" for the first since this node started
	To    string    `json:"to"`
	Epoch string    `json:"epoch"`
	Why   string    `json:"why"`
}

// Store describes a keeper's copy.
type Store struct {
	Keys       int   `json:"keys"`
	Tombstones int   `json:"tombstones"`
	Bytes      int64 `json:"bytes"`
}

// Traffic is what this node's own apps did in a span that ended at Time.
type Traffic struct {
	Time   time.Time `json:"time"`
	Reads  Rates     `json:"reads"`
	Writes Rates     `json:"writes"`
}

// Rates describes the commands of one kind. Waits are null if none was answered.
type Rates struct {
	PerS       float64  `json:"per_s"`
	FailedPerS float64  `json:"failed_per_s"` // the part that got STALE, TRYAGAIN or UNCERTAIN
	WaitP50MS  *float64 `json:"wait_p50_ms"`
	WaitP99MS  *float64 `json:"wait_p99_ms"`
}

// Totals are counts since the node started.
type Totals struct {
	HostChanges uint64 `json:"host_changes"`
	HostReads   uint64 `json:"host_reads"` // keys read for other nodes while it was host
}
