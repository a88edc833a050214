// Package link carries ordered, reliable, encrypted messages between peers
// over lossy UDP paths. It does no I/O: packets and the time go in, and
// packets and events come out, so one seed replays a run exactly.
//
// An Endpoint is not safe for concurrent use. docs/internals/links.md has the protocol.
package link

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"atoll/internal/data/level"
	"atoll/internal/data/timers"
)

// A Class is one ordered, reliable stream of messages on a link.
type Class uint8

// The classes, most urgent first.
const (
	Control Class = iota // adverts, and a standby's answers
	Write                // writes, proposals and elections
	Feed                 // committed batches
	Backlog              // catch-up: takes only spare capacity
	classes
)

const (
	// MaxMessage is the most bytes in one message. A larger one closes the link.
	// A key's state is never split, and this holds one with a value of the greatest size from each of a thousand islands.
	MaxMessage = 64 << 20
	// LargeMessage is the most that a sender should put in one, if it has a choice.
	LargeMessage = 4 << 20
	// MaxQueued is the most unsent bytes in one class. More closes the link.
	MaxQueued = 256 << 20
	// MaxPacket fits a 1280-byte MTU with IPv6 and UDP headers.
	MaxPacket = 1280 - 40 - 8
	// LongestTrip is the round trip, with its jitter, for which a handshake allows in any mesh.
	LongestTrip = time.Duration(timers.Satellite) * 11 / 10
)

// The causes given to Handler.Refused.
var (
	ErrSecret       = errors.New("the peer has another mesh's secret")
	ErrVersion      = errors.New("the peer speaks another wire version; upgrade whichever has the older release")
	ErrOutdated     = errors.New("this node's release is too old for the mesh's feature level; upgrade it, and keep its folder, whose data will then merge")
	ErrPeerOutdated = errors.New("the peer's release is too old for the mesh's feature level; upgrade it")
	ErrDuplicateID  = errors.New("another live process has this node's ID")
	ErrUpgrading    = errors.New("the peer was founded apart, at a feature level that would cut off this mesh's older nodes; upgrade them")
)

// Config is all that an Endpoint needs from outside.
type Config struct {
	ID     string // at most 255 bytes
	Boot   uint64 // differs in each run of the process
	Mesh   string // the same on all nodes, whatever their secrets
	Secret []byte
	// OldSecret, if there is one, makes links with peers that lack Secret.
	OldSecret []byte
	Release   level.Release // level.This if it is zero
	Rand      *rand.ChaCha8 // the source of keys: seed it from crypto/rand
	Log       *slog.Logger
	// Send transmits a packet, which is valid only during the call.
	Send    func(to netip.AddrPort, packet []byte)
	Handler Handler
	// Borrows, which may be nil, says by a message's first byte that the handler will keep none of it.
	Borrows func(first byte) bool
	// Weight, which may be nil, decides first between two processes with one ID. The greater stays.
	Weight func() uint64
	// Accepts, which may be nil, says whether a dial is still worth a handshake, once it has been answered.
	Accepts func(now time.Duration, peer string, addr netip.AddrPort, rtt time.Duration) bool
	// Admits, which may be nil, says whether a peer with a higher feature level than this node's may bring that.
	Admits func(peer string, l level.Level) bool
	// Probed, which may be nil, is told where each probe for this node came from. It must not call the Endpoint.
	Probed func(now time.Duration, from netip.AddrPort)
}

// A Handler hears an Endpoint's events. It may call Send, Dial and Close.
type Handler interface {
	// LinkUp says that both ends hear each other. A replaced session gives
	// LinkDown, then LinkUp.
	LinkUp(now time.Duration, peer string)
	// LinkDown says that undelivered messages are gone for good.
	LinkDown(now time.Duration, peer string)
	// Message hands over msg, which the handler then owns unless it Borrows it.
	Message(now time.Duration, peer string, class Class, msg []byte)
	// Observed gives an address at which a peer sees this node. It repeats
	// every few seconds.
	Observed(now time.Duration, self netip.AddrPort)
	// Refused says why a dialled address gave no link. Only ErrDuplicateID is
	// authenticated: the other causes may inform but must change nothing.
	Refused(now time.Duration, addr netip.AddrPort, cause error)
}

// A Path is one address of a peer, and the round trip to it.
type Path struct {
	Addr netip.AddrPort
	RTT  time.Duration
}

// Info describes a live link.
type Info struct {
	Session uint64         // unique, and the same at both ends
	Boot    uint64         // the peer's
	Wire    uint8          // the newest wire version that both ends speak
	Addr    netip.AddrPort // the path in use
	RTT     time.Duration  // smoothed
	MinRTT  time.Duration  // the path's recent least: steadier, so a better cost
	Loss    float64        // share of sent packets lost lately
	Beat    time.Duration  // the longest time between two packets of an idle link
	Timeout time.Duration  // the silence after which a busy link drops
	// ReachedAt is when the newest packet that the peer is known to have got was sent.
	ReachedAt time.Duration
	// HeardAt is when the last packet came from the peer, by any path.
	HeardAt time.Duration
	// Breaking says that the path seems to be down, or has been lately.
	Breaking bool
	// Sparing says that the path is very thin, or the mesh idle, so that what repeats should go less often.
	Sparing bool
	// Rides says that the link expects short breaks, and outlives them.
	Rides bool
	// Breaks is when the last three breaks that the link outlived ended, or 0.
	Breaks [3]time.Duration
	// Thin says that the path in use cannot carry the feed, and LeftThin that another cannot.
	Thin, LeftThin bool
	// Delayed says that a long queue may be all that makes the path in use Thin.
	Delayed bool
	// Crammed says that the path has lately been full, and that this explains most of Loss.
	Crammed bool
	// Longest is the longest path that has answered on this link, or zero.
	Longest Path
	// Spare says that another path answers, and is not known to be thin.
	Spare bool
	// SpareSilence is the longest time for which another of the peer's addresses, which has worked, has given no answer.
	SpareSilence time.Duration
}
