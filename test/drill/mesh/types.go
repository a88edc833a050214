package mesh

import (
	"io"
	"time"

	"atoll/test/drill/emulator"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// Options says where and how a mesh runs.
type Options struct {
	Dir       string    // holds a folder per node, and nodes.json
	Role      string    // every node's --role; "" for auto
	Direct    bool      // no emulator, so no network events
	Progress  io.Writer // lines about the start, and each event from Fault; may be nil
	Binary    string    // the atoll command; "" for this executable
	RedisPort bool      // on a folder's first use, give the first node port 6379 if it is free
	Faults    bool      // take events from Fault; time 0 is then when every node serves
}

// Node is one entry of nodes.json. Nodes are in the order of Scenario.Nodes.
type Node struct {
	ID     string `json:"id"`
	Site   string `json:"site"`
	RAMGiB int    `json:"ram_gib"`
	RESP   string `json:"resp"`
	HTTP   string `json:"http"`
	Dir    string `json:"dir"`
}

// Change is an instant at which the true islands changed. The first is the start.
type Change struct {
	Began    time.Time // before this, nothing of the change was in force
	At       time.Time // by this, all of it was
	Islands  []int     // per node; -1 if down or paused
	Topology *topology.Topology
	Events   []scenario.Event // the cause, with nodes resolved; may be the end of a pause or of a swap's gap
}

// Stats describes the traffic and the nodes' costs since MarkZero.
type Stats struct {
	emulator.Stats               // zero in a direct mesh
	Usage          []Usage       // per node
	BenchCPU       time.Duration // of this process: the emulator and any load
}

// Crash is a node that exited without being asked to.
type Crash struct {
	Node   string
	At     time.Time
	Status string // such as "exit status 2"
	Log    string // the end of its log
}

func (c Crash) Error() string {
	return "node " + c.Node + " exited (" + c.Status + "); its log ends:\n" + c.Log
}
