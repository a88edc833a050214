package view

import "time"

// A round costs every node a new view and tree, and its neighbours a packet each.
// So the first news after a lull waits for nothing, and the longer a storm
// lasts, the larger its batches. Only the election's notices never slow down.
const (
	leastRoundGap = 3 * time.Millisecond
	leastCalmGap  = 15 * time.Millisecond
	// Each round past freeRounds adds roundCost to the gap. Their count fades over coolTime.
	freeRounds = 8
	roundCost  = 3 * time.Millisecond
	coolTime   = time.Second
	// A node that steps late is short of processor time, and rounds must not take
	// the rest. It adds lateFactor times the usual lateness to the gap.
	lateFactor = 8
	mostLate   = 30 * time.Millisecond
)

// pace spaces the rounds. An endless storm gets about 23 a second.
type pace struct {
	lastRound time.Duration
	heat      float64 // recent rounds
	heatAt    time.Duration

	due  time.Duration // when the last Step asked to be called again
	late time.Duration // smoothed
}

func (p *pace) stepping(now time.Duration) {
	if now >= p.due {
		p.late += (min(now-p.due, mostLate) - p.late) / 4
	}
}

func (p *pace) beginRound(now time.Duration) {
	p.heat = p.heat/(1+(now-p.heatAt).Seconds()/coolTime.Seconds()) + 1
	p.lastRound, p.heatAt = now, now
}

// urgentGap is the least time between rounds for failures and standings.
func (p *pace) urgentGap() time.Duration {
	stormy := min(max(p.heat-freeRounds/2, 0), 1)
	return leastRoundGap + time.Duration(max(p.heat-freeRounds, 0)*float64(roundCost)+stormy*float64(lateFactor*p.late))
}

// calmGap is the same for other news.
func (p *pace) calmGap() time.Duration { return max(leastCalmGap, 2*p.urgentGap()) }
