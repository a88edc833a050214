package auditor

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"
)

// How a command ended. The error prefixes stand for themselves.
const (
	ok        = "OK"
	unmet     = "UNMET" // a failed condition, or DEL of a missing key: not a write
	tryAgain  = "TRYAGAIN"
	uncertain = "UNCERTAIN"
	stale     = "STALE"
	lost      = "LOST" // the connection ended first
)

// An op is one command and its answer. No client writes an empty value, so "" means nil.
type op struct {
	Session, Node        int
	Cmd, Key             string        // see args
	Arg                  string        `json:",omitempty"`
	Prev                 string        `json:",omitempty"` // what a swap returned, a cas asked for, or the version that a restore has seen
	Start, End           time.Duration // since the run began
	Status               string
	Error                string `json:",omitempty"`
	Value, Version       string `json:",omitempty"`
	Epoch, Host, Standby string `json:",omitempty"`

	If     string        `json:",omitempty"` // the version that a condition, restore or dismissal names
	ID     string        `json:",omitempty"` // of ATOLL.ONCE, ATOLL.OUTCOME or UNCERTAIN
	List   []string      `json:",omitempty"` // the values, keys or versions that a read listed
	IDs    []string      `json:",omitempty"` // of a log's entries
	Reader int           `json:",omitempty"` // of a log, across its sessions
	Via    string        `json:",omitempty"` // see commands
	Heard  time.Duration `json:",omitempty"` // when the notification came that led to this read
	Dialed time.Duration `json:",omitempty"` // when its connection was opened
	Life   time.Duration `json:",omitempty"` // of a value that expires
	Units  int64         `json:",omitempty"` // of a stock's command, or how many increments of a flood it stands for
	Web    bool          `json:",omitempty"` // sent over HTTP
	Roams  bool          `json:",omitempty"` // the session may have brought a token
	Repeat bool          `json:",omitempty"` // not the first attempt under its ID

	place int // in the record
}

// named says whether o is a take that the client sent under an ID.
func (o *op) named() bool { return o.Cmd == "take" && family(o.ID) == "take" }

func (o *op) write() bool {
	return !slices.Contains([]string{"get", "peek", "mget", "outcome", "losers", "scan", "multi", "members", "items",
		"xread", "xrange", "publish", "balance", "visit", "forbidden", "filtered"}, o.Cmd)
}

func (o *op) live() bool   { return o.saved() || o.maybe() }
func (o *op) saved() bool  { return o.write() && o.Status == ok }
func (o *op) served() bool { return o.Cmd == "get" && o.Status == ok }
func (o *op) maybe() bool  { return o.write() && (o.Status == uncertain || o.Status == lost) }

func (o *op) String() string {
	text, _ := json.Marshal(o)
	return string(text)
}

func family(key string) string {
	name, _, _ := strings.Cut(key, ":")
	return name
}

// A phase is a time in which the faults in force are known. Gaps between phases are the
// moments in which a fault was being applied.
type phase struct {
	From, To time.Duration
	Event    string
	Side     []int  // by node
	Off      []bool // killed or paused
	Disk     []int  // rises when the node's disk is emptied or rolled back
	Strained bool   `json:",omitempty"` // a node is slow, a disk bad or a link too thin, or the mesh is recovering from that
	Ailing   []int  `json:",omitempty"` // if there are any, the strain is only on these nodes and their islands
	Behind   []int  `json:",omitempty"` // if there are any, the strain is only on these nodes
	Guessing []int  `json:",omitempty"` // nodes whose island has started by wrong wall clocks, and has yet to merge
}

func firstPhase(nodes int) phase {
	return phase{To: never, Event: "up", Side: make([]int, nodes), Off: make([]bool, nodes), Disk: make([]int, nodes)}
}

// next gives a copy of p that begins at the given time and has no end yet.
func (p *phase) next(from time.Duration, event string) phase {
	return phase{from, never, event, slices.Clone(p.Side), slices.Clone(p.Off), slices.Clone(p.Disk), p.Strained, p.Ailing, p.Behind, p.Guessing}
}

func (p *phase) stop(nodes []int, off bool) {
	for _, n := range nodes {
		p.Off[n] = off
	}
}

func (p *phase) together(a, b int) bool { return !p.Off[a] && !p.Off[b] && p.Side[a] == p.Side[b] }

func (p *phase) strains(n int) bool {
	if len(p.Behind) > 0 {
		return slices.Contains(p.Behind, n)
	}
	return p.Strained && (len(p.Ailing) == 0 || slices.ContainsFunc(p.Ailing, func(other int) bool { return other == n || p.together(n, other) }))
}

// size counts the nodes of n's island.
func (p *phase) size(n int) (count int) {
	for other := range p.Side {
		if p.together(n, other) {
			count++
		}
	}
	return count
}

type node struct {
	ID   string
	Site string
	RAM  float64 `json:"ram_gib"`
	Resp string
	HTTP string

	password string
}

func (n node) outranks(m node) bool { return n.RAM > m.RAM || n.RAM == m.RAM && n.ID > m.ID }

type loser struct{ Value, Version, Time, Node string }

type entry struct {
	Value, Version string
	History        []loser
	Trios          []string `json:",omitempty"` // of a collection, or a log's values
	IDs            []string `json:",omitempty"` // of a log
}

// A record is all that the checks see. Each session's ops are in the order sent.
type record struct {
	Nodes       []node
	Remote      bool          // made with -nodes, so the phases come from a faults file
	Stalls      bool          // it played stalls, mishaps or jams, and not the episodes
	Jams        bool          // it played the jams
	Blind       bool          // the faults are not known, so a read owes only its own session's writes
	Lacking     []string      // events that the binary did not know, so that stalls were left out
	Began       time.Time     // time 0, by the wall clock
	Drift       time.Duration // the most that the wall clock strayed from the record's times
	Stopped     time.Duration // when the load ended
	Phases      []phase
	Statuses    [][]status // by node
	Ops         []*op
	Scans       []*op // whole scans, from the first page to the last
	Streams     []*stream
	Subscribers []*stream // to messages
	Accounts    []*account
	Errands     []errand
	Stops       []stop
	Examples    []int            // the rows of examples whose writes were all saved
	Final       map[string]entry // the first node's copy, after the writes stopped
	Differ      []string         // how the nodes still differed at the deadline
	Stuck       []string         // tokens that were still refused then
	Hosts       []string         // the host that each node named then
	Agreed      time.Duration    // from the last write until the nodes were seen to agree
	Late        time.Duration    // the worst delay of this process's own timer
}

func (r *record) write(dir string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "record.json"), text, 0o644)
}

func readRecord(path string) (*record, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r record
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(r.Nodes) == 0 || len(r.Statuses) != len(r.Nodes) {
		return nil, fmt.Errorf("%s is not a record of this version of the audit", path)
	}
	return &r, nil
}

func (r *record) index(id string) int {
	return slices.IndexFunc(r.Nodes, func(n node) bool { return n.ID == id })
}

// during gives the phase that holds all of o and began at least age before it, or nil.
func (r *record) during(o *op, age time.Duration) *phase {
	for i := range r.Phases {
		if p := &r.Phases[i]; o.Start >= p.From+age && o.End <= p.To {
			return p
		}
	}
	return nil
}

// phaseAt gives the first phase that has not ended at a time: a node can answer before its start is known.
func (r *record) phaseAt(at time.Duration) *phase {
	return &r.Phases[sort.Search(len(r.Phases)-1, func(i int) bool { return at <= r.Phases[i].To })]
}

// A stop is one SIGTERM: when it was sent, when the process was gone, and when its restart was over.
type stop struct {
	Node             int
	Sent, Gone, Back time.Duration
}

type span struct{ from, to time.Duration }

// spans gives the longest stretches in which holds is true of every phase.
func (r *record) spans(holds func(*phase) bool) (all []span) {
	open := false
	for i := range r.Phases {
		p := &r.Phases[i]
		now := holds(p)
		if now && open {
			all[len(all)-1].to = p.To
		} else if now {
			all = append(all, span{p.From, p.To})
		}
		open = now
	}
	return all
}

// running says whether o's node was neither killed nor paused while o was under way.
func running(up []span, o *op) bool {
	return slices.ContainsFunc(up, func(s span) bool { return s.from <= o.Start && o.End <= s.to })
}
