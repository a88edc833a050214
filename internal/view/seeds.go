package view

import (
	"net/netip"
	"slices"
)

// SetSeeds replaces the seeds, as when their names resolve anew.
func (m *Mesh) SetSeeds(seeds []netip.AddrPort) {
	p := &m.probes
	p.seeds, p.seedTurn, p.seedsView, p.at = slices.Clone(seeds), 0, nil, longAgo
}
