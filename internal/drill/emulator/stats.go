package emulator

import "time"

// Stats describes the traffic since the start or the last ResetStats.
type Stats struct {
	Links     []Usage // in the scenario's order
	LANs      []Usage // per site
	Delivered uint64  // packets
	Dropped   Drops
	Late      Lateness
}

// Usage is the traffic on a link or a LAN, headers included.
type Usage struct {
	Name     string
	PeakMbit float64 // in the busiest second; for a link, of its busier direction
	Bytes    uint64
}

// Drops counts packets by why they were not delivered.
type Drops struct {
	Lost    uint64 // the medium's random loss
	Queue   uint64 // a queue held 100 ms already
	TooBig  uint64 // over the MTU
	NoPath  uint64 // a split, a link that is down, an old address or another site's network
	Overrun uint64 // not part of the scenario: the emulator could not keep up
}

// Lateness is how long after their due time packets were delivered.
type Lateness struct {
	P50, P99, P999, Max time.Duration
}
