package view

import (
	"cmp"
	"time"

	"atoll/internal/mesh/link"
)

const (
	// A cost moves only after this many samples in a row, one for each choreGap,
	// have differed from it by half, and by costSlack more, in one direction.
	costSamples = 4
	// Inside a site a longer round trip changes no route, and most often means a busy node.
	localRiseSamples = 120
	costSlack        = 4 * time.Millisecond
)

// A cost is a link's advertised round trip. Queueing and jitter leave it still.
type cost struct {
	value  time.Duration
	lowest time.Duration // of all samples. A lasting queue raises the value, but not this

	run    int // samples in a row outside the band
	rising bool
	least  time.Duration // of that run
}

// roundTrip prefers the path's least round trip, which queues do not raise.
func roundTrip(info link.Info) time.Duration {
	if info.MinRTT > 0 {
		return info.MinRTT
	}
	return info.RTT
}

// sample reports whether the value has changed.
func (c *cost) sample(rtt time.Duration, local bool) bool {
	rtt = quantise(rtt)
	c.lowest = min(rtt, cmp.Or(c.lowest, c.value))
	rising := rtt > c.value
	if low, high := min(rtt, c.value), max(rtt, c.value); high <= low+low/2+costSlack {
		c.run = 0
		return false
	}
	if c.run == 0 || rising != c.rising {
		c.run, c.rising, c.least = 0, rising, rtt
	}
	c.run++
	c.least = min(c.least, rtt)
	if c.run < costSamples || local && rising && c.run < localRiseSamples {
		return false
	}
	*c = cost{value: c.least, lowest: c.lowest}
	return true
}

// quantise rounds to whole milliseconds with four significant bits.
func quantise(rtt time.Duration) time.Duration {
	units := max((min(rtt, maxCost)+costUnit/2)/costUnit, 1)
	shift := 0
	for units>>shift >= 16 {
		shift++
	}
	return units >> shift << shift * costUnit
}
