package view

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"atoll/internal/data/timers"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// maxNodes bounds the directory, far above the size of any mesh.
const maxNodes = 1 << 16

// A node is all that this process knows about one ID. Nodes are never removed.
type node struct {
	id   string
	hash uint64 // of id
	slot int32

	// What is saved. Site is nil until the node has been a member.
	site      *site
	ram       uint64
	addresses []netip.AddrPort
	tenure    uint64   // odd while it is forgotten
	folders   []folder // sorted by ID
	strikes   uint64   // see stock.Bystander

	member      bool
	notSolo     bool        // as it last left the view
	longestTrip timers.Trip // of its last advert in the view
	lastAge     lastAge
	strayedAt   time.Duration // when its advert arrived, or it left the view
	unsent      bool          // its advert is news to the neighbours
	unseat      bool          // its advert has unseated another boot's
	from        *neighbour    // who sent that news; nil if no one did
	offered     bool          // it is in flood.offers
	held        bool          // it is in the held news
	asked       request

	neighbour *neighbour // nil without a live link
	hub       bool       // in the last plan
	wanted    bool
	dialAt    time.Duration // for a wanted link
	backoff   time.Duration
	dialledAt time.Duration
	soughtAt  time.Duration // when a search last dialled it
	waitedAt  time.Duration // when its answer was taken up after being put off
	heldAt    time.Duration // when a link to it was last kept shut
	failedAt  time.Duration // when this node's last link to it failed
	way       link.Path     // see ways.go
	inSite    int           // its rank among its site's known nodes
}

type site struct {
	name string
	near bool // this node's own, or has had a link with it

	longest  time.Duration // the cost of its dearest link to another site, when it last had any
	waveSize int           // of the search for it

	// Counted by each plan.
	known, members, absent int
}

// The directory holds every node that this one has heard of.
type directory struct {
	nodes []*node // by slot
	slots map[string]int32
	sites map[string]*site

	met    []*node // those with a site; read through ranked
	order  []int32 // their slots
	sorted bool

	hasLastAges bool // see HasLastAges

	changes  uint64
	saved    []byte              // nil once stale
	summed   *digest             // likewise
	networks map[siteNetwork]int // the addresses on each; likewise
}

func newDirectory() directory {
	return directory{slots: map[string]int32{}, sites: map[string]*site{}}
}

// node finds or adds an entry. It returns nil if the directory is full.
func (m *Mesh) node(id string) *node {
	if slot, ok := m.slots[id]; ok {
		return m.nodes[slot]
	}
	if len(m.nodes) == maxNodes {
		return nil
	}
	if m.view != nil && len(m.view.slots) == len(m.slots) {
		m.slots = maps.Clone(m.slots) // the view shares it
	}
	n := &node{id: id, hash: xxhash.Sum64String(id), slot: int32(len(m.nodes)), dialledAt: longAgo, soughtAt: longAgo, waitedAt: longAgo, failedAt: longAgo}
	m.slots[id], m.nodes, m.adverts, m.relays = n.slot, append(m.nodes, n), append(m.adverts, nil), append(m.relays, nil)
	return n
}

// find returns nil for an unknown ID.
func (d *directory) find(id []byte) *node {
	if slot, ok := d.slots[string(id)]; ok {
		return d.nodes[slot]
	}
	return nil
}

// nodeAt returns a node that has advertised an address, or nil. It prefers a member.
func (d *directory) nodeAt(addr netip.AddrPort) (found *node) {
	for _, n := range d.met {
		if (found == nil || n.member) && slices.Contains(n.addresses, addr) {
			found = n
		}
	}
	return found
}

func (d *directory) site(name string) *site {
	s := d.sites[name]
	if s == nil {
		s = &site{name: name}
		d.sites[name] = s
	}
	return s
}

// remember reports whether it changed anything. It keeps the old addresses of a
// node that has restarted and not yet learnt any.
func (d *directory) remember(n *node, site string, ram uint64, addrs []netip.AddrPort) bool {
	if len(addrs) == 0 {
		addrs = n.addresses
	}
	if n.site != nil && n.site.name == site && n.ram == ram && slices.Equal(n.addresses, addrs) {
		return false
	}
	if n.site == nil {
		d.met = append(d.met, n)
	}
	d.sorted = d.sorted && n.site != nil && n.ram == ram
	n.site, n.ram, n.addresses = d.site(site), ram, addrs
	d.touch()
	return true
}

func (d *directory) markNear(s *site) {
	if !s.near {
		s.near = true
		d.touch()
	}
}

func (d *directory) touch() { d.changes, d.saved, d.summed, d.networks = d.changes+1, nil, nil, nil }

// ranked returns every node that has been a member, best rank first.
func (d *directory) ranked() []*node {
	if !d.sorted {
		slices.SortFunc(d.met, func(a, b *node) int { return compareRanks(a.ram, a.id, b.ram, b.id) })
		d.sorted, d.order = true, make([]int32, len(d.met))
		for i, n := range d.met {
			d.order[i] = n.slot
		}
	}
	return d.met
}

// rankedSlots is ranked for loops that need look at only a few of the nodes. The list is never changed.
func (d *directory) rankedSlots() []int32 {
	d.ranked()
	return d.order
}

// savedMark begins the saved directory. That of disk format 4 begins with its count of peers, which is never 0.
const savedMark = 0

// SavePeers returns the directory and the identity of this folder, for Config.Peers,
// and a count that moves whenever they change. The caller must not change data.
func (m *Mesh) SavePeers() (data []byte, changes uint64) {
	if m.saved == nil {
		m.saved = m.appendEntries(m.own.next.folder.append(wire.AppendBytes([]byte{savedMark}, m.self.id)))
	}
	return m.saved, m.changes
}

// PeerChanges is SavePeers's count alone, which costs nothing in a storm.
func (m *Mesh) PeerChanges() uint64 { return m.changes }

// load keeps the entries that come before any damage. A folder that may have lost
// some, or has been copied for another ID, counts as a new one.
func (m *Mesh) load(data []byte) error {
	m.own.next.folder = folder{id: m.rand.Uint64()}
	if len(data) == 0 {
		return nil
	}
	r := wire.NewReader(data)
	owner, own, entries := readSaved(r, m.self.id)
	if r.Err() == nil && owner == m.self.id && own.turn < maxSeq/2 {
		m.own.next.folder = own.in(Running)
	}
	for _, e := range entries {
		if n := m.node(e.id); n != nil {
			m.join(n, e)
		}
	}
	return r.Done()
}

func readSaved(r *wire.Reader, self string) (owner string, own folder, entries []entry) {
	if count := r.Count(); count != savedMark {
		return self, folder{id: firstFolder}, readFormat4(r, count)
	}
	owner, own = r.Text(), readFolder(r)
	for r.Len() > 0 {
		if e := readEntry(r); r.Err() == nil {
			entries = append(entries, e)
		}
	}
	return owner, own, entries
}

// readFormat4 reads so many descriptions, and then tenures.
func readFormat4(r *wire.Reader, count int) (entries []entry) {
	for i := 0; i < count || r.Len() > 0; i++ {
		e := entry{id: r.Text(), described: i < count}
		if e.described {
			e.site, e.near, e.ram, e.addresses = r.Text(), r.Bool(), r.Uint(), readAddresses(r)
			e.folders = []folder{{id: firstFolder}}
		} else {
			e.tenure = r.Uint()
		}
		if r.Err() != nil || !validID(e.id) {
			r.Fail()
			break
		}
		entries = append(entries, e)
	}
	return entries
}
