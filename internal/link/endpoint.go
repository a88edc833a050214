package link

import (
	"net/netip"
	"time"
)

// An Endpoint is one node's end of all its links. Only the signatures are here so far.
type Endpoint struct{}

func New(Config) *Endpoint                                                    { return &Endpoint{} }
func (*Endpoint) Dial(now time.Duration, peer string, addrs []netip.AddrPort) {}
func (*Endpoint) SetAddresses(peer string, addrs []netip.AddrPort)            {}

// SetFar says that a linked peer is in another site, so that its link waits
// long enough for another transport to take over. Call it after each LinkUp.
func (*Endpoint) SetFar(peer string, far bool)                                  {}
func (*Endpoint) Close(now time.Duration, peer string)                          {}
func (*Endpoint) Receive(now time.Duration, from netip.AddrPort, packet []byte) {}
func (*Endpoint) Send(peer string, class Class, msg []byte)                     {}
func (*Endpoint) Queued(peer string, class Class) int                           { return 0 }
func (*Endpoint) Step(now time.Duration) (next time.Duration)                   { return now + time.Second }
func (*Endpoint) Peer(id string) (Info, bool)                                   { return Info{}, false }
