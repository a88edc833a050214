// Package view tells a node which island it is in.
package view

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"atoll/internal/link"
)

// Standing says how far a node has caught up.
type Standing uint8

const (
	Empty Standing = iota
	Joined
	Ready
)

// MaxNotice bounds Advert.Notice.
const MaxNotice = 64 << 10

// FirstForeignKind is the lowest first byte of a Control message that is not this package's.
const FirstForeignKind = 16

// A Link is one end's account of a live link.
type Link struct {
	Peer    string
	Session uint64
	Cost    time.Duration
}

// An Advert is what a node says about itself.
type Advert struct {
	ID, Site  string
	RAM       uint64
	Boot, Seq uint64
	Standing  Standing
	DiskOK    bool
	Notice    []byte
	Addresses []netip.AddrPort
	Links     []Link
}

// Outranks reports whether a ranks above b.
func Outranks(a, b *Advert) bool { return a.RAM > b.RAM || a.RAM == b.RAM && a.ID > b.ID }

// Transport is the part of link.Endpoint that a Mesh uses.
type Transport interface {
	Send(peer string, class link.Class, msg []byte)
}

// Config is a node's settings.
type Config struct {
	ID, Site         string
	RAM, Boot        uint64
	Addresses, Seeds []netip.AddrPort
	Peers            []byte
	Links            Transport
	Rand             *rand.Rand
	Log              *slog.Logger
}

// A Mesh keeps one node's view.
type Mesh struct{ view *View }

func New(cfg Config, now time.Duration) (*Mesh, error)                   { panic("unbuilt") }
func (m *Mesh) LinkUp(now time.Duration, peer string)                    {}
func (m *Mesh) LinkDown(now time.Duration, peer string)                  {}
func (m *Mesh) Observed(now time.Duration, addr netip.AddrPort)          {}
func (m *Mesh) Message(now time.Duration, peer string, msg []byte) error { return nil }
func (m *Mesh) Announce(standing Standing, diskOK bool, notice []byte)   {}
func (m *Mesh) SetAddresses(addrs []netip.AddrPort)                      {}
func (m *Mesh) Step(now time.Duration) (next time.Duration)              { return now }
func (m *Mesh) View() *View                                              { return m.view }
func (m *Mesh) Neighbours() []string                                     { return nil }
func (m *Mesh) SavePeers() (data []byte, changes uint64)                 { return nil, 0 }
func (m *Mesh) Known() []string                                          { return nil }
func (m *Mesh) Err() error                                               { return nil }

// A View is an island.
type View struct {
	Self    *Advert
	Members []*Advert
}

func (v *View) Member(id string) *Advert { return nil }
func (v *View) Tree(root string) *Tree   { return nil }

// A Tree is the routes to one root.
type Tree struct{}

func (t *Tree) Parent(id string) string           { return "" }
func (t *Tree) RoundTrip(id string) time.Duration { return 0 }
func (t *Tree) Radius() time.Duration             { return 0 }
