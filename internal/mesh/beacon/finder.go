package beacon

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// period is the least time between a node's beacons on one network.
	period = 2 * time.Second
	// On a new network the others may all be out of reach, and must be found before their split is real. So it begins at firstPeriod.
	firstPeriod = 300 * time.Millisecond
)

// Config is fixed for the life of a Finder.
type Config struct {
	Secret, OldSecret []byte
	Boot              uint64
	Port              uint16 // of the mesh
	Rand              *rand.ChaCha8
	// InIsland reports whether a run of a node is in this one's view.
	InIsland func(boot uint64) bool
	// Send gives a packet to all on the network of one of this node's addresses.
	Send func(from netip.Addr, packet []byte)
	// Dial tries for a link.
	Dial func(to netip.AddrPort)
}

// A Finder speaks for its island, as in Trickle (RFC 6206): a node that has heard one of its own island keeps quiet.
// So an island of any size sends about one beacon a period on each network, and dials at most one stranger with it.
// The turn goes round, since not all may be in a stranger's range.
// An island that misses nobody sends none, until it hears a stranger.
type Finder struct {
	Config
	keys     []key
	networks []*network
}

type network struct {
	own     netip.Prefix // with this node's address
	since   time.Duration
	spread  time.Duration // the span in which each node draws its moment, so that the first to speak can silence the others
	planned bool
	inTurn  bool // dueAt follows a beacon of the island
	dueAt   time.Duration
	heard   strangers // since this node last spoke
}

// pace is the network's period, which grows with its age.
func (n *network) pace(now time.Duration) time.Duration {
	return min(max(now-n.since, firstPeriod), period)
}

// strangers keeps one of its callers, drawn at random, so that those which cannot link do not hide the rest.
type strangers struct {
	count  uint64
	chosen Caller
}

// New returns a Finder that is on no network.
func New(cfg Config) *Finder {
	f := &Finder{Config: cfg, keys: []key{newKey(cfg.Secret)}}
	if len(cfg.OldSecret) > 0 {
		f.keys = append(f.keys, newKey(cfg.OldSecret))
	}
	return f
}

// SetNetworks takes this node's addresses, each with the length of its network's prefix.
func (f *Finder) SetNetworks(now time.Duration, addresses []netip.Prefix) {
	f.networks = slices.DeleteFunc(f.networks, func(n *network) bool { return !slices.Contains(addresses, n.own) })
	for _, own := range addresses {
		if f.networkOf(own.Addr()) == nil {
			f.networks = append(f.networks, &network{own: own, since: now})
		}
	}
}

func (f *Finder) networkOf(addr netip.Addr) *network {
	for _, n := range f.networks {
		if n.own.Contains(addr) {
			return n
		}
	}
	return nil
}

// Receive takes a packet that came to Port.
func (f *Finder) Receive(now time.Duration, from netip.Addr, packet []byte) {
	n := f.networkOf(from)
	for _, k := range f.keys {
		switch c, ok := k.open(from, packet); {
		case !ok || n == nil || c.Boot == f.Boot:
		case f.InIsland(c.Boot):
			n.spread = n.pace(now) / 2
			n.planned, n.inTurn, n.dueAt = true, true, now+n.pace(now)+f.turnAfter(c.Boot, n.spread)
		default:
			if n.heard.count++; f.Rand.Uint64()%n.heard.count == 0 {
				n.heard.chosen = c
			}
		}
	}
}

// turnAfter is this node's moment in the spread. The runs of all nodes stand in a ring, and the next one after the
// last speaker comes first. On this scale the first two are about as far apart in a large island as in a small one.
func (f *Finder) turnAfter(speaker uint64, spread time.Duration) time.Duration {
	const scatter, steps = 0x9e3779b97f4a7c15, 16
	distance := math.Log2(float64((f.Boot-speaker)*scatter - 1))
	return time.Duration(float64(spread) * max(distance-(64-steps), 0) / steps)
}

// Step sends what is due. seeking says that the island may lack a node.
func (f *Finder) Step(now time.Duration, seeking bool) (next time.Duration) {
	next = now + period
	for _, n := range f.networks {
		pace := n.pace(now)
		if next = min(next, now+pace); n.heard.count > 0 && now >= n.due() && f.InIsland(n.heard.chosen.Boot) {
			n.heard = strangers{}
		}
		if !seeking && n.heard.count == 0 {
			n.planned = false
			continue
		}
		if !n.planned {
			n.planned, n.dueAt = true, n.dueAt+max(now-n.due(), 0)+time.Duration(f.Rand.Uint64()%uint64(pace/2))
		}
		if now >= n.due() {
			f.speak(n)
			n.spread = pace / 2
			n.inTurn, n.dueAt, n.heard = true, now+pace+n.spread, strangers{}
		}
		next = min(next, n.due())
	}
	return next
}

// due puts a node that has heard a stranger ahead of the rest, which may be out of that one's range.
func (n *network) due() time.Duration {
	if n.heard.count > 0 && n.inTurn {
		return n.dueAt - n.spread
	}
	return n.dueAt
}

func (f *Finder) speak(n *network) {
	for _, k := range f.keys {
		f.Send(n.own.Addr(), k.seal(Caller{f.Boot, netip.AddrPortFrom(n.own.Addr(), f.Port)}, f.Rand))
	}
	if n.heard.count > 0 {
		f.Dial(n.heard.chosen.Addr)
	}
}
