package credit

import (
	"cmp"
	"time"
)

// A pacer's rate falls by cut at each queue. It rises by creep each round, and ever faster after so many rounds as patience.
const cut, creep, patience = 0.05, 0.005, 12

// A pacer finds the room for large requests on a link. It stays below the rate at which a queue forms, and seldom tries more.
// A link with even a short queue sends no repairs, and then each lost packet holds up all writes for a round trip.
type pacer struct {
	rate   float64       // or 0 for no limit
	peak   float64       // the fastest that a queue has been served
	rounds float64       // since the last cut
	waited time.Duration // in the last tick
	lately float64       // the gauge's, in the last tick
}

func (p *pacer) room(g *gauge, inLink, onPath, elapsed, settle time.Duration) float64 {
	wait, round := max(inLink-linkQueue, 0)+onPath, min(elapsed, settle).Seconds()/settle.Seconds()
	// One batch makes a brief queue on a link with room, and so does a link that is only gathering speed.
	lasting := min(wait, p.waited) > largeQueue/2 && (p.rate > 0 || onPath > largeQueue)
	// The queue was there a tick ago, so a gap in the supply since then says nothing of the rate that made it.
	made := max(g.lately, p.lately)
	p.waited, p.lately, p.rounds = wait, g.lately, p.rounds+round
	if lasting {
		if p.rate > 0 && g.lately > p.rate { // the last cut has yet to show, as when an earlier link drains into this one
			p.rounds = min(p.rounds, 1)
		} else if p.rate == 0 || p.rounds > 1 {
			was := cmp.Or(p.rate, made)
			p.rate, p.rounds = max(min(was, made), was/2)*(1-cut), 0
		}
		// A large value makes a queue at any rate.
		p.peak = max(p.peak*31/32, g.served)
		p.rate = max(p.rate, p.peak*2/3)
	} else if p.rate *= 1 + creep*(1+p.rounds*p.rounds/(patience*patience))*round; p.rate > 4*g.lately && p.rounds > patience {
		*p = pacer{}
	}
	return cmp.Or(p.rate, unlimited) * max(1-max(wait-linkQueue, 0).Seconds()/settle.Seconds(), 0.5)
}
