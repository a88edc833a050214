package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/timers"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/role/member"
	"atoll/internal/storage/replica"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

var (
	secret = []byte("the secret of a simulated mesh..")
	// wallAtZero is the true wall time when a run starts.
	wallAtZero = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

const (
	// maxHeld stands for the socket buffer of a paused process.
	maxHeld = 500
	// maxStepsAtOnce catches a node that keeps asking to be stepped with no time passing.
	maxStepsAtOnce = 1000

	forever = time.Duration(1 << 60)
)

// A Machine is one node's hardware: its clocks, its disk and, at times, its process.
type Machine struct {
	ID    string
	spec  scenario.Node
	w     *World
	index int

	joinsLate   bool          // see firstOfSite
	copyOf      string        // the node that its disk was made for, if it is another
	release     level.Release // that it next starts; this one if it is zero
	Disk        *memfs.FS
	oldDisk     *memfs.FS
	lostDisks   []lostDisk
	wentSolo    bool
	longestTrip timers.Trip // in place of the scenario's
	damaged     bool
	hungUntil   time.Duration // disk jobs wait for this
	filesLag    time.Duration // how much longer it takes to write a file than to add to a log
	bulkLag     time.Duration // added to each job on a parcel, as when that gives way to live work
	askedAt     time.Duration // when it last got commands from another node

	lag time.Duration // added to its packets to and from other sites

	work     work
	commands uint64  // of its apps, in this run
	slowness float64 // how many more times as long its work takes, after Charge

	bootOffset time.Duration // boot clock at true time zero
	bootID     string        // empty while the power is off
	drift      float64
	wallOffset time.Duration

	generation byte          // of its addresses
	movedAt    time.Duration // see Move
	knownFrom  time.Duration // when every node in its view must know them

	copyAtDeath frontier.Frontier // unless its disk has been lost since

	// These are for breaks.go.
	heldAtDeath           frontier.Frontier
	stoppedAt, timingFrom time.Duration
	followedUntil         map[string]time.Duration // by epoch
	lastEpoch             string

	// These are for Charge.
	pool *pool
	nice int
	used Usage

	Node *member.Node // nil while down
	*process
}

// A process is one run of a node. Whatever is planned for it is dropped once it has died.
type process struct {
	parting   bool   // at its last step
	id        uint64 // in session tokens
	follows   pair
	paused    bool
	starved   bool     // see Starve
	held      []func() // what came while it was paused
	wakeAt    time.Duration
	stepping  bool          // a step is planned for this instant
	deafUntil time.Duration // packets are lost until then
	spins     int
	startedAt time.Duration
	copying   bool // see copiesFromAfar
	debts     debts
	shown     shown
	loop      *loop // nil while work takes no time
}

func newMachine(w *World, index int, spec scenario.Node) *Machine {
	return &Machine{ID: spec.ID, spec: spec, w: w, index: index, followedUntil: map[string]time.Duration{}, Disk: memfs.New(w.rand.Uint64()), drift: (2*w.rand.Float64() - 1) * w.Drift}
}

// Clock is the machine's boot clock.
func (m *Machine) Clock() time.Duration {
	return m.bootOffset + m.w.now + time.Duration(float64(m.w.now)*m.drift)
}

// Fresh reports whether the node would serve a read now.
func (m *Machine) Fresh() bool { return m.Running() && m.Node.Serving(m.Clock()) }

// Serves reports whether the node would serve a read of keys from its own store now.
func (m *Machine) Serves(keys ...[]byte) bool {
	return m.Fresh() && !m.Node.Gate().Bars(m.Node.Store(), keys, false)
}

// settled reports whether the node is a cache or a ready keeper, and means to stay so.
func (m *Machine) settled() bool {
	s := m.Node.Status()
	return s.Settled && (s.Ready || s.Role == "cache")
}

// noteRole keeps the record of when the node had a whole copy, and when it served through another all the same.
func (m *Machine) noteRole() {
	m.w.noteSpan(&m.w.record.Keepers[m.index], m.Node.Status().Joined)
	m.w.noteSpan(&m.w.record.Detours[m.index], m.Node.Detouring())
}

// noteSpan begins or ends the last of spans, so that it is open while on.
func (w *World) noteSpan(spans *[]check.Span, on bool) {
	last := len(*spans) - 1
	if open := last >= 0 && (*spans)[last].To == forever; on && !open {
		*spans = append(*spans, check.Span{From: w.now, To: forever})
	} else if open && !on {
		(*spans)[last].To = w.now
	}
}

// Read hands the node a read that it cannot serve from a store of its own.
func (m *Machine) Read(r *cache.Read) {
	m.fromApp(appSend{keys: len(r.Keys), read: true}, func() {
		began, watched := m.w.now, *r
		watched.Deadline, watched.Done = m.Clock()+commandLimit, func(a cache.Answer) {
			if !m.w.Unjudged {
				m.checkAnswer(began, r, a)
			}
			r.Done(a)
		}
		m.Node.Read(m.Clock(), &watched)
	})
}

func (m *Machine) role() cache.Role {
	if roles := m.w.Roles; len(roles) > 0 {
		return roles[min(m.index, len(roles)-1)]
	}
	return cache.RoleAuto
}

// Running reports whether the node is neither down nor paused.
func (m *Machine) Running() bool { return m.Node != nil && !m.paused }

func (m *Machine) wall() time.Time { return wallAtZero.Add(m.w.now + m.wallOffset) }

func (m *Machine) found() error {
	return member.FoundAs(cmp.Or(m.w.Release, level.This), m.Disk, m.ID, secret)
}

func (m *Machine) boot() {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], m.w.rand.Uint64())
	if offset := time.Second + m.w.upTo(time.Hour) - m.w.now; m.bootID == "" {
		m.bootOffset, m.bootID = offset, string(seed[:8])
	}
	p := &process{id: binary.LittleEndian.Uint64(seed[:]), startedAt: m.w.now, shown: shown{versions: map[string]string{}}}
	m.process = p
	node, err := member.New(member.Config{
		ID: m.ID, CopyOf: m.copyOf, Site: m.w.scenario.Sites[m.spec.Site].Name, RAM: uint64(m.spec.RAMGiB) << 30, Secret: secret, Role: m.role(), CacheBytes: m.w.CacheBytes,
		Addresses: m.w.network.addresses(m), Seeds: m.w.network.seeds(m), CheckpointBytes: m.w.CheckpointBytes, HistoryAge: m.w.HistoryAge, Solo: m.spec.Solo, LongestTrip: cmp.Or(m.longestTrip, timers.Trip(m.w.scenario.LongestTrip)), Release: cmp.Or(m.release, m.w.Release), FreesEagerly: m.w.FreesEagerly,
	}, member.Env{
		FS: m.Disk, Runner: runner{m, p}, Pacer: jobPacer{p}, Rand: rand.NewChaCha8(seed), Wall: m.wall, Boot: m.bootID, Scripts: server.NewScripts(), Log: slog.New(logHandler{m}), Heard: m.noteMessage,
		Send: func(to netip.AddrPort, packet []byte) {
			if p.loop != nil && p.loop.passing {
				p.loop.send(to, packet)
			} else {
				m.w.network.send(m, to, packet)
			}
		},
	}, m.Clock())
	if err != nil {
		m.w.failf("%s did not start: %v", m.ID, err)
		return
	}
	m.commands = 0
	node.CountCommands(func() uint64 { return m.commands })
	if m.Node = node; m.pool != nil {
		m.startLoop()
	}
	m.checkRestart()
	m.noteLook()
	m.noteRole()
	m.planStep()
}

// inLoop runs do on the loop of process p, as soon as that runs, and then steps it.
func (m *Machine) inLoop(p *process, do func()) {
	switch {
	case m.process != p || m.Node == nil:
	case p.paused || p.starved:
		p.held = append(p.held, do)
	case p.loop != nil:
		p.loop.post(do)
	default:
		do()
		m.planStep()
	}
}

// fromApp is inLoop for what an app has sent.
func (m *Machine) fromApp(s appSend, do func()) {
	m.commands += uint64(s.keys)
	if s.do = do; m.Node != nil && m.loop != nil {
		m.loop.fromApp(s)
	} else if do != nil {
		m.inLoop(m.process, do)
	}
}

func (m *Machine) receive(from netip.AddrPort, packet []byte) {
	m.work.packets++
	switch {
	case m.Node == nil || m.w.now < m.deafUntil:
	case m.loop != nil:
		m.loop.receive(from, packet)
	case len(m.held) < maxHeld:
		arrived := m.w.now
		m.inLoop(m.process, func() { m.Node.Receive(m.Clock(), m.w.now-arrived, from, packet) })
	}
}

// Write hands the node a request, as its app server would.
func (m *Machine) Write(r *order.Request) {
	m.fromApp(appSend{keys: len(r.Ops)}, func() { m.submit(r) })
}

func (m *Machine) submit(r *order.Request) {
	began, watched := m.w.now, *r
	watched.Deadline, watched.Done = m.Clock()+commandLimit, func(o order.Outcome) {
		if o.Fate == order.Saved && !m.w.Unjudged {
			m.noteSaved(began, r.Ops, o)
		}
		r.Done(o)
	}
	m.Node.Write(m.Clock(), &watched)
}

// planStep steps the node after all else that happens at this instant.
func (m *Machine) planStep() {
	if p := m.process; p != nil && !p.stepping {
		p.stepping = true
		m.w.After(0, func() { m.step(p) })
	}
}

func (m *Machine) step(p *process) {
	p.stepping = false
	if m.process != p || p.paused || p.starved {
		return
	}
	if p.loop != nil {
		p.loop.ring()
		return
	}
	wait, alive := m.stepNode(p)
	if !alive {
		return
	}
	// A timer fires a little late, which also covers a slow boot clock.
	at := m.w.now + max(wait, 0) + max(wait, 0)/64 + 20*time.Microsecond
	if p.wakeAt <= m.w.now || at < p.wakeAt {
		p.wakeAt = at
		m.w.After(at-m.w.now, func() {
			if p.wakeAt == at {
				m.step(p)
			}
		})
	}
}

// stepNode steps the node, checks it, and gives the time until its next step.
func (m *Machine) stepNode(p *process) (wait time.Duration, alive bool) {
	now := m.Clock()
	wait = m.Node.Step(now) - now
	if err := m.Node.Err(); err != nil {
		m.w.failf("%s exited: %v", m.ID, err)
		m.Node, m.process = nil, nil
		return 0, false
	}
	if m.noteWork(); m.w.Unjudged {
		return wait, true
	}
	m.noteRole()
	m.noteParting()
	m.noteWordLost()
	m.checkGrowth()
	m.checkCopy()
	if p.spins++; wait > 0 {
		p.spins = 0
	} else if p.spins == maxStepsAtOnce {
		m.w.failf("%s spins", m.ID)
	}
	return wait, true
}

// resume ends a pause.
func (m *Machine) resume() {
	if p := m.process; p != nil && p.paused {
		m.w.change(scenario.Event{Do: scenario.DoResume, Node: m.ID})
		p.paused = false
		// Which comes first after a wake, the timer or the socket, is chance.
		if m.w.oneIn(2) {
			m.step(p)
		}
		m.catchUp(p)
		m.planStep()
	}
}

// catchUp runs what came while a process did not.
func (m *Machine) catchUp(p *process) {
	held := p.held
	p.held = nil
	for _, do := range held {
		m.inLoop(p, do)
	}
}

// runner does a process's disk jobs. The replica gives a lane one job at a time.
type runner struct {
	m *Machine
	p *process
}

func (r runner) Run(lane replica.Lane, job func(), done func(now time.Duration)) {
	m, w := r.m, r.m.w
	if lane == replica.LogLane && !w.Unjudged {
		w.noteTail(m)
	}
	takes := w.SyncTime/2 + w.around(w.SyncTime/2)
	if lane == replica.BulkLane {
		takes += w.around(20 * time.Millisecond)
	}
	// The job takes effect somewhere within its time, so the loop and a crash can fall on either side.
	before := w.upTo(takes)
	if lane == replica.FileLane {
		before, takes = before+m.filesLag, takes+m.filesLag
	} else if lane == replica.BulkLane {
		before, takes = before+m.bulkLag, takes+m.bulkLag
	}
	var start func()
	start = func() {
		if w.now < m.hungUntil {
			w.After(m.hungUntil-w.now, start)
			return
		}
		work := func() {
			if job(); m.Disk.Crashed() {
				w.Kill(m, true)
			}
		}
		finish := func() { w.After(takes-before, func() { m.inLoop(r.p, func() { done(m.Clock()) }) }) }
		if l := r.p.loop; l != nil {
			l.runJob(lane, work, finish)
		} else {
			m.inLoop(r.p, func() { work(); finish() })
		}
	}
	if l := r.p.loop; l != nil && l.passing {
		l.outbox = append(l.outbox, func() { w.After(before, start) })
	} else {
		w.After(before, start)
	}
}

// logHandler shows a node's log to the disk watch, and prints it with the true time.
type logHandler struct{ m *Machine }

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHandler) WithGroup(string) slog.Handler          { return h }
func (h logHandler) Handle(_ context.Context, r slog.Record) error {
	h.m.noteLog(r)
	if h.m.w.Log == nil {
		return nil
	}
	line := fmt.Sprintf("%9.3f %-8s %s", h.m.w.now.Seconds(), h.m.ID, r.Message)
	for a := range r.Attrs {
		line += " " + a.String()
	}
	_, err := fmt.Fprintln(h.m.w.Log, line)
	return err
}
