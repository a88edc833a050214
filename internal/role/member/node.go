// Package member is one whole node with no I/O: it wires links, views, the
// election, the write path, the feed, merges and freshness together. Packets,
// requests and the time go in; packets and disk jobs come out. The real process
// and the simulator run this same code.
//
// One goroutine, the loop, calls Receive, Write, SetAddresses and Step, and runs
// the Runner's completions. Reads bypass it; see reads.go.
package member

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/record"
	"atoll/internal/data/secret"
	"atoll/internal/data/status"
	"atoll/internal/data/timers"
	"atoll/internal/data/users"
	"atoll/internal/data/wire"
	"atoll/internal/island/credit"
	"atoll/internal/island/election"
	"atoll/internal/island/feed"
	"atoll/internal/island/fresh"
	"atoll/internal/island/health"
	"atoll/internal/island/merge"
	"atoll/internal/island/order"
	"atoll/internal/island/pubsub"
	"atoll/internal/island/reclaim"
	"atoll/internal/island/stock"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
	"atoll/internal/role/leaf"
	"atoll/internal/role/member/survey"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

// Config is a node's settings.
type Config struct {
	ID, Site         string
	CopyOf           string // the node that the folder was made for, if it is another
	RAM              uint64 // in bytes
	Role             cache.Role
	Secret           []byte
	OldSecret        []byte // also accepted, while the mesh changes its secret
	ChosenSecret     []byte // an old one that could be guessed, so it only opens carried files
	Addresses, Seeds []netip.AddrPort
	HistoryAge       time.Duration // past which this node, as host, removes history; 0 for never
	Capacity         int64         // the largest store that a start may load; 0 for any
	CheckpointBytes  int64         // 0 for the default
	CacheBytes       int           // of served states that a cache remembers; 0 for the default
	LongestTrip      timers.Trip   // 0 for the default
	Solo             bool          // see election/solo.go
	FreesEagerly     bool          // see reclaim.Reclaimer.Eager
	Release          level.Release // level.This if it is zero
}

// Env is the world outside a node.
type Env struct {
	FS     disk.FS
	Runner replica.Runner
	Pacer  replica.Pacer // may be nil
	// Send sends one packet, which is valid only during the call.
	Send func(to netip.AddrPort, packet []byte)
	Rand *rand.ChaCha8
	// Wall is the wall clock. It sets the mesh clock only as docs/internals/data.md describes.
	Wall func() time.Time
	// Boot names this boot of the machine, in which the times given to the node never start anew. It may be empty.
	Boot string
	Log  *slog.Logger
	// Scripts runs them while the node is the host.
	Scripts order.Scripts
	// Heard, which may be nil, is shown each message from a neighbour.
	Heard func(peer string, msg []byte)
}

// A Node is one member of a mesh.
type Node struct {
	cfg    Config
	env    Env
	rand   *rand.Rand
	writer record.Writer
	err    error // fatal

	links     *link.Endpoint
	mesh      *view.Mesh
	replica   *replica.Replica
	elector   *election.Elector
	standing  *election.Standing
	health    health.Monitor
	granter   *credit.Granter
	requester *order.Requester
	feed      *feed.Feed
	merger    *merge.Merger
	scout     *merge.Scout
	relay     *fresh.Relay
	lease     *fresh.Lease
	barrier   *fresh.Barrier
	boot      uint64
	clock     *fresh.Clock
	front     *cache.Front
	desk      *cache.Desk
	keeping   keeping
	commands  commands
	role      leaf.Role
	sentTo    cache.Source // its commands, at the last whole pass
	room      roominess
	expiry    expiry
	retries
	standstill fresh.Standstill
	surveyor   survey.Surveyor
	reclaimer  *reclaim.Reclaimer // nil unless it is a host
	holder     stock.Holder
	deposits   deposits
	markedFor  *stock.Host // see hasMarkedStandby
	marking    bool
	hostLog    hostLog
	mergeLog   mergeLog
	carries    []*Carry
	meeting    meeting
	contacts   contacts
	refusal    linkRefusal // the last of a link

	duty       duty // nil unless host or standby of the followed epoch
	view       *view.View
	epochText  string // the followed epoch, for Status
	route      route
	unrouted   unrouted
	lastWrites lastWrites
	tailOffer  order.TailOffer
	tailAt     time.Duration     // when to look at the tail next
	unsettled  frontier.Frontier // of the epochs that it has hosted; see markLate
	discards
	recovery

	reader     wire.Reader // see dispatch
	heldSynced []byte      // see wake.go

	followedAt  time.Duration
	hostlessAt  time.Duration // the last Step at which it had no open epoch
	comeback    comeback
	steppedAt   time.Duration
	sleep       time.Duration // the longest that it may have planned then
	wokeAt      time.Duration // from the last freeze
	aloneSince  time.Duration
	lastAlone   time.Duration
	inCompanyAt time.Duration // the last time that its view had another node
	unshared    unshared
	turnout     turnout
	stoodDown   bool          // see standsDown
	askedAt     time.Duration // by a peer, for its apps

	retiring          bool
	retiredAt, usedAt time.Duration // see Retire
	handover          handover

	meta        meta
	savedEpoch  epoch.Epoch // see epochSaved
	metaCheckAt time.Duration
	peerChanges uint64
	levels      levels
	users       users.Spreader
	seeking     seeking
	broker      pubsub.Broker
	newcomers   newcomers
	returns     returns
	lenders     lenders
	fallbacks   fallbacks
	offsite     offsite
	siteKeeper  hotKeeper
	timekeeping

	// For other goroutines.
	status    atomic.Pointer[status.Summary]
	names     atomic.Pointer[[]string] // of all nodes ever met
	served    atomic.Bool              // a cache has a keeper that can answer
	hopeless  atomic.Bool
	writeTrip atomic.Int64
	tripProof uint64 // the latest when the loop last measured that
	hostReads atomic.Uint64
}

// New opens a node's disk, which blocks while it replays.
func New(cfg Config, env Env, now time.Duration) (*Node, error) {
	n := &Node{cfg: cfg, env: env, rand: rand.New(env.Rand), writer: record.WriterOf(cfg.ID), steppedAt: now, sleep: tick, aloneSince: now,
		lease: fresh.NewLease(now), barrier: fresh.NewBarrier(now, cfg.ID)}
	var err error
	n.replica, err = replica.Open(replica.Config{FS: env.FS, Mesh: MeshID(cfg.Secret), Node: cmp.Or(cfg.CopyOf, cfg.ID), Runner: env.Runner, Pacer: env.Pacer,
		Log: env.Log, CheckpointBytes: cfg.CheckpointBytes, MaxBytes: cfg.Capacity, KeepsOrphans: true, CheckMeta: opens(cfg.release()),
		Copied: n.metaOfCopy, Accepted: n.accepted, Showing: n.showing, Applied: n.applied})
	if err != nil {
		return nil, err
	}
	if n.meta, err = parseMeta(n.replica.Meta()); err != nil {
		return nil, err
	}
	n.discarded, n.stoodBy = n.replica.Discard(n.meta.discarded), n.meta.followed
	n.barrier.Resume(now, n.meta.debt.Minus(n.replica.Held()))
	record := n.meta.Record
	// A damaged copy would answer "no such key" for what it has lost, so it may not lead.
	record.Joined = record.Joined && !n.replica.Damaged()
	n.standing = election.NewStanding(record)
	n.resumeClock(now)
	last := n.replica.TakeLastBatches()
	n.resumeLastWrites(last)
	n.resumeUnshared(last)
	n.replica.Store().Review(n.replica.Seen(), true)

	n.boot = n.rand.Uint64()
	n.links = link.New(link.Config{ID: cfg.ID, Boot: n.boot, Mesh: secret.MeshOf(cfg.Secret).ID(), Secret: cfg.Secret, OldSecret: cfg.OldSecret,
		Release: cfg.release(), Rand: env.Rand, Log: env.Log, Send: env.Send, Handler: handler{n}, Weight: func() uint64 { return n.mesh.Weight() },
		Borrows: cache.Borrows, Admits: n.admitsLevel,
		Probed: func(now time.Duration, from netip.AddrPort) { n.mesh.Probed(now, from) },
		Accepts: func(now time.Duration, peer string, addr netip.AddrPort, rtt time.Duration) bool {
			return n.mesh.Accepts(now, peer, addr, rtt)
		}})
	n.mesh, err = view.New(view.Config{ID: cfg.ID, Site: cfg.Site, RAM: cfg.RAM, Boot: n.boot, Addresses: cfg.Addresses,
		LongestTrip: cfg.LongestTrip, Pinned: cfg.Role == cache.RoleCache, Seeds: cfg.Seeds, Peers: n.meta.peers, Links: n.links, Rand: n.rand, Log: env.Log}, now)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(n.mesh.ResumeAges(n.meta.ages), n.wireLevel(now)); err != nil {
		return nil, err
	}
	n.resumeContacts()
	n.wireUsers()
	n.broker = pubsub.Broker{Boot: n.boot, Links: n.links, Members: n.memberBoots, Log: env.Log}
	n.wireHealth()
	n.notePlace()
	n.elector = election.New(election.Config{ID: cfg.ID, Boot: n.boot, Floor: n.meta.followed, Resumed: n.resumedPartial(), ResumedDropped: n.meta.dropped,
		Node: member{n}, Clock: n.clock, Links: n.links, Log: env.Log})
	n.elector.Draining = n.draining
	n.wireDataPath(now)
	n.front.Inherit(now, n.meta.bequest)
	n.giveAccount(now)
	n.takeView(now)
	n.stepLenders(now)
	n.front.Step(now, n.source(), false)
	n.publishStatus()
	n.publishNames()
	n.newcomers.savedIn = map[string]uint64{}
	n.noteNames()
	return n, nil
}

func (n *Node) wireDataPath(now time.Duration) {
	n.requester = order.NewRequester(order.RequesterConfig{Replica: n.replica, Rand: n.rand, SendUp: n.sendUp, Lacks: n.lacks})
	n.requester.Floors.Own = n.writer
	n.feed = feed.New(feed.Config{Commands: n.commands.total, Links: n.links, Replica: n.replica, Urgent: n.isAwaited, CanWait: n.lease.Ample,
		Owed: n.readsWaitFor, Synced: n.standbyHas, Above: n.comesFromAbove})
	n.wireCredit()
	n.merger = merge.New(merge.Config{Links: n.links, Replica: n.replica, Rand: n.rand, Log: n.env.Log, Recent: n.feed.Recent, InTree: n.feed.InTree,
		BesideTree: n.besideTree,
		SourceFor:  n.feed.SourceFor})
	n.scout = merge.NewScout(merge.ScoutConfig{Links: n.links, Replica: n.replica, Rand: n.rand, Towards: n.towards, Progress: n.links.Progress})
	n.relay = fresh.NewRelay(n.links)
	n.scout.Learned = n.learned
	n.standstill = fresh.Standstill{Links: n.links, Barrier: n.barrier}
	n.front = cache.NewFront(cache.Config{ID: n.cfg.ID, Memory: cmp.Or(n.cfg.CacheBytes, cache.DefaultMemory), Links: n.links,
		Replica: n.replica, Barrier: n.barrier, Lease: n.lease, Requester: n.requester, MeshTime: n.clock.Now, Clock: n.deadlineClock, Way: func() int64 { return n.clock.Way() }, Trails: n.trails, Want: n.relay.Want,
		Answer: n.feed.Answer, Recent: n.feed.RecentBatches, Paused: n.feed.PausedChildren, TellBelow: n.tellBelow, IsMate: n.isMate})
	n.front.Lent, n.front.LeadsSaved, n.front.Bequeathed, n.lenders.startedAt = n.lent, n.leadsSaved, n.bequeathed, now
	n.desk = cache.NewDesk(n.front)
	n.wireRetries()
	n.holder = stock.Holder{Node: n.cfg.ID, Boot: n.boot, SendUp: n.sendUp, Directory: n.mesh, HasStock: func() bool { return n.replica.Store().HasStock() }}
	n.holder.Resume(n.meta.bystanders)
	n.surveyor = survey.Surveyor{ID: n.cfg.ID, Links: n.links, Own: n.ownReport}
	n.keeping = keeping{policy: cache.Policy{Role: n.cfg.Role, StartedAt: now}, inFeed: n.whole() || n.cfg.Role == cache.RoleKeeper}
}

// Receive takes a packet, which has waited in the socket, and may overwrite it.
func (n *Node) Receive(now, waited time.Duration, from netip.AddrPort, packet []byte) {
	n.noticeFreeze(now)
	n.links.Waited(waited)
	n.links.Receive(now, from, packet)
}

// Left tells when the packets of the last Step leave.
func (n *Node) Left(at time.Duration) { n.links.Left(at) }

// Write queues a request. A session's requests take effect in the order of these calls.
func (n *Node) Write(now time.Duration, r *order.Request) {
	r.Writer = n.writer
	n.clerk.Submit(now, r, n.elector.Following().Epoch.Tag())
}

// Read answers a read for which Store is no use.
func (n *Node) Read(now time.Duration, r *cache.Read) { n.front.Read(now, r) }

// SetAddresses replaces the addresses that the node advertises.
func (n *Node) SetAddresses(addrs []netip.AddrPort) {
	n.role.Stir()
	n.mesh.SetAddresses(addrs)
}

// SetSeeds replaces the addresses at which the node looks for its mesh.
func (n *Node) SetSeeds(seeds []netip.AddrPort) {
	n.role.Stir()
	n.mesh.SetSeeds(seeds)
}

// Boot names this run of the node. Any goroutine may call it.
func (n *Node) Boot() uint64 { return n.boot }

// InIsland reports whether a member has that Boot.
func (n *Node) InIsland(boot uint64) bool {
	return slices.ContainsFunc(n.view.Members, func(m *view.Advert) bool { return m.Boot == boot })
}

// Dial tries once for a link to whichever node has an address.
func (n *Node) Dial(now time.Duration, addr netip.AddrPort) {
	n.role.Stir()
	n.links.Dial(now, "", []netip.AddrPort{addr})
}

// Err is not nil once the node must exit.
func (n *Node) Err() error {
	if err := cmp.Or(n.err, n.mesh.Err()); err != nil || n.renewsCopy() {
		return err
	}
	return n.replica.Err()
}

// applied runs for each batch once it is durable here and in the store.
func (n *Node) applied(now time.Duration, b record.Batch) {
	if h, ok := n.duty.(*order.Host); ok {
		h.Applied(b)
	}
	n.noteOffsite(b.Range)
	n.unshared.count(b, answered)
	b = n.markLate(b)
	n.feed.Publish(now, b)
	n.desk.Applied(now, b)
	n.requester.Applied(now, b)
}
