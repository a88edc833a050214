package view

import (
	"log/slog"
	"net/netip"
	"slices"
	"time"
)

const (
	maxObserved   = 8
	maxConfigured = maxAddresses - maxObserved
	// An observed address that no peer has reported for this long is dropped.
	observedLife = 5 * time.Minute
	// A new address displaces only one that has gone unreported for this long.
	// Behind a NAT that gives each peer its own port, the list then stays still.
	observedIdle = 15 * time.Second
)

// An addressBook holds this node's own addresses. Each method that changes it
// reports whether the list may differ.
type addressBook struct {
	configured []netip.AddrPort
	observed   []sighting
}

type sighting struct {
	addr netip.AddrPort
	at   time.Duration
}

func (b *addressBook) configure(addrs []netip.AddrPort, log *slog.Logger) bool {
	before, seen := b.list(), map[netip.AddrPort]bool{}
	b.configured = nil
	for _, addr := range addrs {
		if dialable(addr) && !seen[addr] {
			seen[addr], b.configured = true, append(b.configured, addr)
		}
	}
	if has := len(b.configured); has > maxConfigured {
		b.configured = leastAlike(b.configured, maxConfigured)
		log.Warn("this node has too many addresses to advertise, so some of the most alike are left out; name those that matter with --advertise",
			"addresses", has, "limit", maxConfigured)
	}
	return !slices.Equal(before, b.list())
}

// leastAlike keeps one address of each range before a second of any. Containers and their services
// crowd into a few ranges, while a radio or a tunnel has its own, wherever it comes in the list.
func leastAlike(addrs []netip.AddrPort, count int) []netip.AddrPort {
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	shared := map[netip.AddrPort]int{} // leading bits, with the address before
	for i, addr := range addrs[1:] {
		for bits := addr.Addr().BitLen(); bits > 0 && shared[addr] == 0; bits-- {
			if netip.PrefixFrom(addr.Addr(), bits).Contains(addrs[i].Addr()) {
				shared[addr] = bits
			}
		}
	}
	slices.SortStableFunc(addrs, func(a, b netip.AddrPort) int { return shared[a] - shared[b] })
	return addrs[:count]
}

func dialable(addr netip.AddrPort) bool {
	return addr.IsValid() && !addr.Addr().IsUnspecified() && addr.Port() != 0
}

func (b *addressBook) observe(now time.Duration, addr netip.AddrPort) bool {
	if !dialable(addr) || slices.Contains(b.configured, addr) {
		return false
	}
	oldest := 0
	for i, s := range b.observed {
		if s.addr == addr {
			b.observed[i].at = now
			return false
		}
		if s.at < b.observed[oldest].at {
			oldest = i
		}
	}
	if len(b.observed) == maxObserved {
		if now-b.observed[oldest].at < observedIdle {
			return false
		}
		b.observed = slices.Delete(b.observed, oldest, oldest+1)
	}
	b.observed = append(b.observed, sighting{addr, now})
	return true
}

func (b *addressBook) expire(now time.Duration) bool {
	before := len(b.observed)
	b.observed = slices.DeleteFunc(b.observed, func(s sighting) bool { return now-s.at > observedLife })
	return len(b.observed) < before
}

func (b *addressBook) list() []netip.AddrPort {
	addrs := slices.Clone(b.configured)
	for _, s := range b.observed {
		if !slices.Contains(b.configured, s.addr) {
			addrs = append(addrs, s.addr)
		}
	}
	return addrs
}
