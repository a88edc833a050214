// Package scenario reads, checks, writes and invents scenario files: a mesh's
// sites and links, the load on it, and the faults that strike it.
package scenario

import (
	"cmp"
	"slices"
	"strconv"
	"time"
)

// Scenario is one whole file. Treat it as immutable once it is parsed.
type Scenario struct {
	Name        string
	Seed        uint64
	Duration    time.Duration
	LongestTrip time.Duration // every node's setting, or 0
	Sites       []Site
	Links       []Link
	Load        LoadSpec
	Events      []Event // sorted by At; equal times keep the file's order
}

// Site is a group of nodes on one shared LAN.
type Site struct {
	Name   string
	Nodes  int
	RAMGiB []int // by node index; the last repeats
	LAN    Medium
	Solo   bool // a keeper of it that is alone goes on
}

// Medium is how a LAN or a link treats packets.
type Medium struct {
	RTT    time.Duration
	Jitter time.Duration // a random extra of up to this much on a round trip
	Loss   float64       // each way
	Burst  float64       // mean run of lost packets; 0 for independent losses
	Mbit   float64       // a link has this much each way; a LAN, in all
	MTU    int           // largest IP packet; 0 for no limit
	Queue  time.Duration // how much waits before packets are dropped; 0 for the usual
	// Crowd is the queue that other traffic keeps, by coming at twice the capacity whenever it is shorter.
	Crowd time.Duration
}

// Link joins two sites.
type Link struct {
	Name    string
	Between [2]string
	Ends    [2]string // the only nodes that have it, in the order of Between; or empty
	Kind    string    // wifi, radio or tunnel
	Medium
	Up bool
}

// LoadSpec is what the clients of a drill do.
type LoadSpec struct {
	WritesPerS float64
	ReadsPerS  float64
	Roaming    float64 // share of clients that move between nodes with their token
	Types      bool    // clients of the other data types run too
	Classes    []Class
}

// Op is how the keys of a class are written.
type Op string

// The operations of a class.
const (
	OpSet  Op = "set"
	OpIncr Op = "incr"
	OpCAS  Op = "cas" // read, then SET … IFEQ
	OpDel  Op = "del" // set and delete in turn
)

// Class is a family of keys that are used alike.
type Class struct {
	Prefix     string
	Keys       int // divided among the sites
	Op         Op
	ValueBytes [2]int // least and most
	WriteShare float64
	ReadShare  float64
	Zipf       float64 // within a site's slice; 0 is uniform
	Local      float64 // share of accesses to the client's own slice
}

// Node is one node of a scenario. Its place in Nodes is its index everywhere.
type Node struct {
	ID     string
	Site   int // index into Sites
	RAMGiB int
	Solo   bool
}

// CompareRank orders nodes as the election does: the greater one leads.
func CompareRank(a, b Node) int {
	return cmp.Or(cmp.Compare(a.RAMGiB, b.RAMGiB), cmp.Compare(a.ID, b.ID))
}

// Nodes lists every node, site by site.
func (s *Scenario) Nodes() []Node {
	var nodes []Node
	for i, site := range s.Sites {
		for n := range site.Nodes {
			ram := site.RAMGiB[min(n, len(site.RAMGiB)-1)]
			nodes = append(nodes, Node{ID: NodeID(site.Name, n), Site: i, RAMGiB: ram, Solo: site.Solo})
		}
	}
	return nodes
}

// NodeID names the nth node of a site.
func NodeID(site string, n int) string { return site + "-" + strconv.Itoa(n) }

// Founder is the index of the top-ranked node, which founds the mesh.
func (s *Scenario) Founder() int {
	nodes := s.Nodes()
	return slices.Index(nodes, slices.MaxFunc(nodes, CompareRank))
}

// NodeIndex is a node's place in Nodes, or -1.
func (s *Scenario) NodeIndex(id string) int {
	return slices.IndexFunc(s.Nodes(), func(n Node) bool { return n.ID == id })
}

// SiteIndex is a site's place in Sites, or -1.
func (s *Scenario) SiteIndex(name string) int {
	return slices.IndexFunc(s.Sites, func(site Site) bool { return site.Name == name })
}

// LinkIndex is a link's place in Links, or -1.
func (s *Scenario) LinkIndex(name string) int {
	return slices.IndexFunc(s.Links, func(l Link) bool { return l.Name == name })
}

// Steps groups the events that happen together, in order of time.
func (s *Scenario) Steps() [][]Event {
	var steps [][]Event
	for i, e := range s.Events {
		if i == 0 || e.At != s.Events[i-1].At {
			steps = append(steps, nil)
		}
		steps[len(steps)-1] = append(steps[len(steps)-1], e)
	}
	return steps
}

// Place is how many nodes of its site outrank a node: by RAM, then by ID as text.
func Place(nodes []Node, node int) (place int) {
	n := nodes[node]
	for _, other := range nodes {
		if other.Site == n.Site && cmp.Or(other.RAMGiB-n.RAMGiB, cmp.Compare(other.ID, n.ID)) > 0 {
			place++
		}
	}
	return place
}
