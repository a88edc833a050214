// Package check judges the record of a run against Atoll's promises. It uses
// what clients sent and got and the faults applied, and nothing of the product.
//
// To make a record: give each client a Session and Add every attempt to it,
// with values from AppendValue and increments from Delta. When the writes have
// stopped, read a Dump from each running node. Then call Check.
//
// All times are on one monotonic clock, from any origin. Nodes and keys are
// indexes. docs/internals/checker.md describes each check.
package check

import "time"

// Run is the whole record of a drill or a simulation.
type Run struct {
	Nodes   []string // node IDs, by index
	Solo    []bool   // by node; optional. Such a keeper goes on alone
	Keys    []Key
	KeyName func(key uint32) string // for messages; optional

	Sessions []*Session
	Sequels  []Sequel
	Resends  []Resend
	Dumps    []Dump // one for each node that runs at the end, in an island with a keeper

	// Changes are the true islands over time, oldest first. Before the first,
	// all nodes are one settled island that serves the preloaded keys.
	// Faults that join or split nothing (swap, readdress, clock) are left out.
	Changes []Change
	// Starts lists every restart. A node that leaves -1 without one was paused.
	Starts []Start
	// Turmoil lists the spans in which the islands are not well defined: loss
	// heavy enough to break links, or a link that lives on over two opposite
	// one-way paths. Any nodes may then have been together or apart, and no
	// progress is due. Ordinary loss is not turmoil, and nor is a bad disk.
	Turmoil []Span
	// Hindered lists the spans in which something that splits nothing, such as a
	// failing or hung disk, may hold the mesh up. A write's 5 s and a merge's 30 s
	// start anew after each. They excuse no old answer and no second order.
	Hindered []Span
	// Slowed gives, by node, the spans in which it was starved of processor time.
	// They excuse only its own clients' waits. It may be empty.
	Slowed [][]Span
	// Keepers gives, by node, the spans in which it held a whole copy, oldest
	// first. At other times it is a cache. A span may run on while its node is
	// down, and past the end of the run. If Keepers is empty, all nodes always keep.
	Keepers [][]Span
	// Detours gives, by node, the spans in which a keeper served through another while its
	// own copy caught up. A write is due there as usual, but such a read does not show that the
	// node holds it. It may be empty.
	Detours [][]Span
	// Gated gives, by key and node, the spans in which a keeper lacked a due write of that key and refused it.
	// A read of another key then does not show that it holds that key's writes. It may be empty.
	Gated map[uint32][][]Span

	Limits Limits
}

// Key says how a key is used. A counter gets only Get and Incr; any other key
// gets Get, Set, SetIf and Del.
type Key struct {
	Counter bool
	// Preloaded keys hold AppendValue(nil, key, Preload, size), or for a counter
	// CounterStart(key) in decimal, on every node before the first operation.
	// Loading is not recorded: send each key once, and again only if refused.
	// Other keys start absent.
	Preloaded bool
}

// Change gives the islands from At until the next change.
type Change struct {
	At      time.Duration
	Islands []int // by node: any label that its island shares, or -1 if down or paused
	// Found is when the nodes that it joined had found each other. If it is zero,
	// Limits.Finding is allowed for that.
	Found time.Duration
}

// Start is a node's process starting again.
type Start struct {
	At       time.Duration
	Node     int
	DiskLost bool // it returns with an empty, old or damaged disk
}

// Span is a stretch of time.
type Span struct{ From, To time.Duration }

// Limits describes the test bench. The promises' own limits (2, 5 and 30 s)
// are fixed. The zero value suits a drill over fast links.
type Limits struct {
	// Lag bounds how long after a Change the old islands may still act: packets
	// in flight, and the error in Change.At. Use the greatest round trip plus
	// jitter and queueing. A broken link is also taken to carry data for 1 s more
	// than twice this, as one that fails in one direction does. Default 500 ms.
	Lag time.Duration
	// ClockError bounds how far two hosts' stamps may disagree with true time:
	// a few round trips, plus drift over the run. Default 2 s.
	ClockError time.Duration
	// Finding bounds how long nodes take to find each other once a path is back.
	// Default 500 ms plus Lag.
	Finding time.Duration
	// Linearize also gives each settled island's writes to Porcupine, for keys
	// with at most this many of them. About 200 suits the simulator.
	Linearize int

	padding time.Duration // by how much AllowSkew may have lengthened a wait
}

// linger is how long a broken link may still carry data. One that fails in one
// direction works in the other until it times out.
func (l Limits) linger() time.Duration { return time.Second + 2*l.Lag }

// Dump is what one node held at the end, after all writes and faults. Nodes of
// an island are compared on their fingerprints and on the keys that they share.
// Between them, an island's dumps must hold every key that was written; a big
// drill can give each node a share, and every node the same sample.
type Dump struct {
	Node int
	// At is when the node was first seen in this final state: when its
	// fingerprint was read, however long the entries took after that.
	At          time.Duration
	Fingerprint string // atoll_fingerprint; optional
	Entries     []Entry
}

// Entry is one key's final state, from ATOLL.GET and ATOLL.CONFLICTS.
type Entry struct {
	Key     uint32
	Value   Value   // as for a Get
	History []Value // the conflicts' values in the node's order; Absent for a delete
	Digest  uint64  // any hash of the rest of those answers (versions, times, writers); optional
}
