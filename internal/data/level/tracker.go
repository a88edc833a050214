package level

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/wire"
)

// The level rises in two rounds, since word that a node reads a level goes stale if the node goes back.
//
//  1. Each node claims the level that it reads. Once every known node has claimed one, a node
//     binds its folder to it, so that no earlier release opens it. It claims that when it is durable.
//  2. The level rises to the least to which any known node is bound.
//
// A node that goes back before it is bound so holds the level down, wherever it is. A claim
// that says no more than the level is dropped, so a mesh of one release keeps and sends none.

// newsGap lets the claims of many nodes travel in one message.
const newsGap = 50 * time.Millisecond

// Config is all that a Tracker needs from outside.
type Config struct {
	ID      string
	Release Release
	Saved   Saved
	// Known lists the nodes that count, with this one. Neighbours lists those that have a link to it.
	Known, Neighbours func() []string
	Send              func(peer string, msg []byte)
	// Rose is told each new level, before any neighbour is.
	Rose func(now time.Duration, l Level)
}

// A Tracker keeps one node's part in the level. Only State is safe for concurrent use.
type Tracker struct {
	cfg    Config
	mesh   Level
	bound  Level // as it is to be saved
	safe   Level // bound, as far as it is durable
	claims map[string]claim

	news    map[string]claim // to pass on
	stepAt  time.Duration
	changes uint64
	state   atomic.Pointer[State]
}

// NewTracker goes on from what an earlier run has saved.
func NewTracker(cfg Config) (*Tracker, error) {
	if err := cfg.Saved.Check(cfg.Release); err != nil {
		return nil, err
	}
	t := &Tracker{cfg: cfg, news: map[string]claim{}}
	t.mesh, t.safe, t.claims, _ = cfg.Saved.parse()
	t.bound = t.safe
	t.bind(cfg.Release.Needs)
	t.claim()
	t.publish(nil)
	return t, nil
}

// State returns the latest state. Any goroutine may call it.
func (t *Tracker) State() *State { return t.state.Load() }

// Save returns what the node must keep, and a count that moves whenever that changes.
func (t *Tracker) Save() (s Saved, changes uint64) {
	return appendClaims([]byte{byte(t.mesh), byte(t.bound)}, t.claims), t.changes
}

// Changes is Save's count alone.
func (t *Tracker) Changes() uint64 { return t.changes }

// Unsaved reports whether the folder is yet to be bound. That should not wait for a routine save.
func (t *Tracker) Unsaved() bool { return t.bound > t.safe }

// Durable says that a result of Save would now outlast a crash.
func (t *Tracker) Durable(s Saved) {
	_, bound, _, _ := s.parse()
	t.safe = max(t.safe, bound)
	t.claim()
}

// MayBeOlder reports whether a node is not known to read a level that the mesh has yet to reach.
func (t *Tracker) MayBeOlder(id string, l Level) bool { return t.claims[id].reads < l }

// LinkUp tells a new neighbour all. It must come before any other message on the link.
func (t *Tracker) LinkUp(peer string) { t.cfg.Send(peer, t.message(t.claims)) }

// Export is what LinkUp tells, for Message.
func (t *Tracker) Export() []byte { return t.message(t.claims)[1:] }

func (t *Tracker) message(claims map[string]claim) []byte {
	return appendClaims([]byte{wire.KindLevel, byte(t.mesh)}, claims)
}

// Message takes a KindLevel message, after its first byte.
func (t *Tracker) Message(now time.Duration, r *wire.Reader) error {
	theirs, claims := readLevel(r), readClaims(r)
	if err := r.Done(); err != nil {
		return err
	}
	if theirs > t.cfg.Release.Reads {
		return fmt.Errorf("the peer has feature level %d, and this program reads up to %d", theirs, t.cfg.Release.Reads)
	}
	t.rise(now, theirs)
	for id, c := range claims {
		// At the same level a claim may say little and yet count, since it takes back an earlier one.
		if (theirs == t.mesh || c.reads > t.mesh) && c.after(t.claims[id]) {
			t.note(id, c)
		}
	}
	t.claim()
	return nil
}

// Step does what is due, and needs a call every 100 ms or so. settled says that the node
// follows a host, and so knows of all the nodes that its island does.
func (t *Tracker) Step(now time.Duration, settled bool) {
	if now < t.stepAt || t.mesh == t.cfg.Release.Reads && len(t.news) == 0 {
		return
	}
	t.stepAt = now + newsGap
	if len(t.news) > 0 {
		t.tell(t.news)
		clear(t.news)
	}
	if t.mesh == t.cfg.Release.Reads {
		return
	}
	known := t.cfg.Known()
	if settled {
		reads, bound := t.cfg.Release.Reads, t.safe
		for _, id := range known {
			reads, bound = min(reads, t.claims[id].reads), min(bound, t.claims[id].bound)
		}
		t.bind(reads)
		t.rise(now, bound)
	}
	t.publish(known)
}

func (t *Tracker) tell(claims map[string]claim) {
	msg := t.message(claims)
	for _, peer := range t.cfg.Neighbours() {
		t.cfg.Send(peer, msg)
	}
}

func (t *Tracker) note(id string, c claim) {
	t.claims[id], t.news[id] = c, c
	t.changes++
}

// claim makes this node's claim true, whatever an earlier run or another folder has said.
func (t *Tracker) claim() {
	own, ok := t.claims[t.cfg.ID]
	reads := t.cfg.Release.Reads
	if (ok || reads > t.mesh) && (own.reads != reads || own.bound != t.safe) && own.turn+1 < maxTurn {
		t.note(t.cfg.ID, claim{own.turn + 1, reads, t.safe})
	}
}

func (t *Tracker) bind(l Level) {
	if l > t.bound {
		t.bound = l
		t.changes++
	}
}

func (t *Tracker) rise(now time.Duration, l Level) {
	if l <= t.mesh {
		return
	}
	t.mesh = l
	t.changes++
	t.bind(l)
	spent := func(_ string, c claim) bool { return c.reads <= l }
	maps.DeleteFunc(t.claims, spent)
	maps.DeleteFunc(t.news, spent)
	t.cfg.Rose(now, l)
	t.tell(nil)
	t.publish(nil)
}

func (t *Tracker) publish(known []string) {
	s := &State{Mesh: t.mesh, Bound: t.bound, Reads: t.cfg.Release.Reads}
	those := func(lacks func(claim) bool) []string {
		return slices.DeleteFunc(slices.Clone(known), func(id string) bool { return s.Mesh == s.Reads || !lacks(t.claims[id]) })
	}
	if s.Older = those(func(c claim) bool { return c.reads < s.Reads }); len(s.Older) == 0 && len(known) > 1 {
		s.Unbound = those(func(c claim) bool { return c.bound < s.Reads })
	}
	t.state.Store(s)
}
