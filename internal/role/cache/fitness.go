package cache

import (
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
)

const (
	// A copy lags once it is too old for a read, and until it has this much to spare.
	fitMargin = 500 * time.Millisecond
	// A keeper that is in trouble again within maxRest is spared afterwards, twice as long each time.
	firstRest = 8 * time.Second
	maxRest   = time.Minute
)

// A Judge decides what a keeper says of its copy. The zero Judge has yet to catch up.
type Judge struct {
	keepingUp, sound bool
	restUntil        time.Duration
	nextRest         time.Duration
}

// Symptoms are what a Judge goes by.
type Symptoms struct {
	Lag time.Duration // since the copy last had all that its island had
	Cut bool          // it may lack anything, whatever Lag says
	// Hosted says that the island has a working host. With none no keeper could do better, so none begins to lag with time alone.
	Hosted bool
	// Stumbling says that the node holds up writes, though it may still answer reads.
	Stumbling bool
}

// Step returns the fitness to announce.
func (j *Judge) Step(now time.Duration, s Symptoms) view.Fitness {
	if j.keepingUp {
		j.keepingUp = !s.Cut && (!s.Hosted || s.Lag <= fresh.MaxAge)
	} else {
		j.keepingUp = !s.Cut && s.Lag < fresh.MaxAge-fitMargin
	}
	was := j.sound
	switch j.sound = j.keepingUp && !s.Stumbling; {
	case j.sound == was:
	case was && now-j.restUntil > maxRest:
		j.nextRest = 0
	case j.sound && j.restUntil == 0: // its start
		j.restUntil = now
	case j.sound:
		j.restUntil, j.nextRest = now+j.nextRest, min(max(2*j.nextRest, firstRest), maxRest)
	}
	switch {
	case !j.keepingUp:
		return view.Lagging
	case !j.sound || now < j.restUntil:
		return view.Resting
	}
	return view.KeepingUp
}
