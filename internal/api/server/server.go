// Package server answers apps in the Redis protocol. Reads come straight from
// the local store if there is one. Other reads, and all writes, go to a Backend.
package server

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/api/guard"
	"atoll/internal/api/meter"
	"atoll/internal/api/watch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/secret"
	"atoll/internal/data/status"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/island/pubsub"
	"atoll/internal/role/cache"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
)

// A Backend is the node behind the app port. Its methods are called from many
// goroutines and do not block.
type Backend interface {
	// Now reads the clock of deadlines and freshness.
	Now() time.Duration
	// MeshTime is now on the mesh clock, or 0 until the node has met a host.
	MeshTime(now time.Duration) int64
	// Times is now as a deadline has it and by the wall clock, in milliseconds, and whether no host has yet set the first.
	Times(now time.Duration) (deadline, unix int64, guessed bool)
	// Corrected is how far the mesh clock is ahead of the deadlines'.
	Corrected() int64
	// TimeOf is the time that apps see for a stamp, or for MeshTime.
	TimeOf(stamp int64) int64
	// Write calls r.Done once, by r.Deadline. Requests take effect in call order.
	Write(r *order.Request)
	// Allowance is what the node's connections may have unanswered, in all.
	Allowance() order.Allowance
	// GiveUp says that the app of an earlier Write has been told UNCERTAIN, whatever its outcome.
	GiveUp(r *order.Request)
	// Read calls r.Done once, by r.Deadline. It checks freshness and r.Need itself.
	Read(r *cache.Read)
	// CatchUp calls done once reads will show all that was saved before a time, or there is no use in waiting.
	CatchUp(at time.Duration, done func())
	// Store is nil while reads must go through Read. Fresh and Held come first.
	Store() *store.Store
	// Serving reports whether the node answers reads, in either way.
	Serving(now time.Duration) bool
	// Fresh reports whether a read that arrived before now may be served.
	Fresh(now time.Duration) bool
	// Intact says whether several keys may be read from the store. The read stands if the mark is the same after it.
	Intact() (mark uint64, ok bool)
	// Gate says which keys may not be read from a fresh and intact store. It may be nil, and changes with the mark.
	Gate() *fresh.Gate
	// Age is the time since the last proof of freshness, if there was one.
	Age(now time.Duration) (time.Duration, bool)
	// Hopeless reports that holding a command would be in vain.
	Hopeless() bool
	// Held is what the store surely shows; Seen is the most that it may show.
	// Both can shrink. Seen covers an answer from when its Done is called.
	Held() frontier.Frontier
	Seen() frontier.Frontier
	Status() status.Summary
	HostReads() uint64
	WriterName(record.Writer) string
}

// Config sets up a Server. Zero numbers take the defaults.
type Config struct {
	// Mesh tells this mesh's session tokens from another's, and seals their floors. It is zero for a mesh with no name.
	Mesh secret.Mesh
	// Renamed says that tokens from before may have any name. Those of another mesh are then refused by their records.
	Renamed        bool
	Node           record.Writer // names this node in them
	Password       string        // empty for none
	Timeout        time.Duration // every command is answered this soon after it arrives
	MaxConnections int
	Memory         int64         // that the process may use; 0 if it is not known
	AuthWait       time.Duration // for a new connection to authenticate
	DeadWait       time.Duration // for a client with any unread replies to take some
	Folder         disk.FS       // for knowing resends after a kill; nil for none
	Boot           string        // tells one start of the machine from another
	Tight          func() bool   // whether the store may be full; nil for never
	// WriteTrip is how long a write's messages can travel with no fault. It may be nil.
	WriteTrip func() time.Duration
	// Lost reports whether a token names writes that the mesh was recovered without. It may be nil.
	Lost    func(token frontier.Frontier) bool
	Users   Users  // nil for a node that has only the default user
	Secret  string // the mesh's, which is the rescuer's password
	Version string
	// WithBroker runs a function on the node's loop, in call order. It is nil for a node that carries no messages.
	WithBroker func(do func(*pubsub.Broker))
	Log        *slog.Logger
}

// A Server serves app connections.
type Server struct {
	cfg     Config
	backend Backend
	started time.Duration
	process uint64 // names this run in session tokens

	// These run from a command's arrival. The rest of Timeout is for its reply.
	hold     time.Duration // how long it may wait
	readHold time.Duration // for a fetch, which may have to follow a write that ran out of time
	backstop time.Duration // when to stop waiting for a backend that has missed its deadline

	writeBytes     atomic.Int64 // weight of the writes in flight
	readBytes      atomic.Int64 // and of the fetches
	buffered       atomic.Int64 // queued commands and unread replies of all connections
	backlogged     atomic.Int64 // input that they have read and not parsed
	turnedAway     atomic.Int64 // connections that wait for their handshake, to be refused
	blockedClients atomic.Int64
	toldMicros     atomic.Int64 // the last reply to TIME
	hurryUntil     atomic.Int64 // see noteUnsaved
	anyHeld        atomic.Bool  // held may have entries
	running        sync.WaitGroup
	hub            *watch.Hub
	subscribed     atomic.Int64            // bytes of all subscriptions
	classes        atomic.Pointer[classes] // nil until set
	admission      admission
	errands        errands
	popLines       popLines
	floors         comingFloors
	// heldForFloors has, by key and session, the top of a write that has waited for its token's floor.
	heldForFloors comingFloors
	cursors       cursors
	scripts       scripts
	audience      audience
	couriers      couriers
	slow          slowLog
	logins        logins
	gates         gates
	resends       *guard.Resends
	pulse         guard.Pulse
	meter         meter.Meter
	suspects      suspects

	unlistedBytes atomic.Int64 // see adoptLater

	poller   *Poller
	starting sync.Mutex   // see handOver
	rivals   guard.Rivals // under that
	waitlist waitlist     // and so is this

	mu     sync.Mutex      // guards the fields below
	conns  map[int64]*conn // by ID
	held   map[*conn]want
	lastID int64

	flying    waves        // under starting
	flushedTo atomic.Value // a string; see flushKeys
}

// New makes a server. Its owner must call Changed as the backend changes, and every 50 ms.
func New(cfg Config, backend Backend) (*Server, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, DefaultMaxConnections)
	cfg.AuthWait, cfg.DeadWait = cmp.Or(cfg.AuthWait, defaultAuthWait), cmp.Or(cfg.DeadWait, defaultDeadWait)
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	s := &Server{
		process: rand.Uint64(), gates: newGates(), poller: poller, waitlist: waitlist{byKey: map[uint64][]*ticket{}},
		cfg: cfg, backend: backend, started: backend.Now(),
		hold: cfg.Timeout * 96 / 100, readHold: cfg.Timeout * 98 / 100, backstop: cfg.Timeout * 99 / 100,
		hub:     watch.NewHub(backend, new(watch.Serial).After, maxUpdateBytes),
		errands: errands{byKey: map[popKey]*errandQueue{}}, conns: map[int64]*conn{}, held: map[*conn]want{},
	}
	s.popLines.server, s.popLines.byKey = s, map[popKey]*popLine{}
	s.FollowUsers()
	s.admission.intake.Life = s.hold
	s.scripts.room = scriptRoom(cfg.Memory)
	s.slow.micros.Store(defaultSlow.Microseconds())
	s.slow.length.Store(defaultSlowLength)
	s.resends = guard.NewResends(&s.pulse)
	s.resends.Saving.Trip = cfg.WriteTrip
	return s, nil
}

// Poller is what gives the connections their turns.
func (s *Server) Poller() *Poller { return s.poller }

// Close frees the poller, once Serve has returned and no loop borrows it.
func (s *Server) Close() { s.poller.close() }

// Serve accepts connections until l is closed. It then lets each connection
// answer the commands that it has read, and returns within Timeout, or a few seconds if that is less.
func (s *Server) Serve(l net.Listener) {
	s.resends.Open(s.cfg.Folder, s.cfg.Boot, s.backend.Now())
	defer s.resends.Close()
	// This socket is never used. It makes the kernel stamp input that comes before its connection is accepted.
	if fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err == nil {
		defer unix.Close(fd)
		askForStamps(uintptr(fd))
	}
	for {
		tcp, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err == nil {
			err = s.admit(tcp)
		}
		if err != nil {
			// Most likely out of file descriptors, until some client leaves.
			s.cfg.Log.Warn("cannot accept an app connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
	s.drain()
}

func (s *Server) admit(tcp net.Conn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) >= s.cfg.MaxConnections {
		if t, secure := tcp.(*tunnel); secure {
			return t.turnAway(&s.turnedAway)
		}
		return turnAway(tcp) // a new socket has room for that, so it does not block
	}
	sock, err := newSocket(tcp, s.cfg.DeadWait)
	if tcp.Close(); err != nil {
		return err
	}
	if err := s.poller.add(sock); err != nil {
		return errors.Join(err, sock.file.Close())
	}
	s.lastID++
	c := newConn(s, sock, s.lastID)
	s.conns[c.id] = c
	s.running.Add(1)
	sock.start(func() {
		defer s.running.Done()
		c.serve()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c.id)
		delete(s.held, c)
	})
	return nil
}

func turnAway(client net.Conn) error {
	_, _ = io.WriteString(client, "-ERR "+phrase.TooManyClients+" reached\r\n")
	return client.Close()
}

func (s *Server) each(do func(*conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		do(c)
	}
}

func (s *Server) connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

// Meter counts the commands that the server has answered.
func (s *Server) Meter() *meter.Meter { return &s.meter }
