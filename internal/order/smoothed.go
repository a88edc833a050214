package order

import "time"

// smoothed is a moving average of how long an answer takes.
type smoothed time.Duration

func (s *smoothed) add(sample time.Duration) {
	if *s == 0 {
		*s = smoothed(sample)
	}
	*s += (smoothed(sample) - *s) / 8
}

// overdue is the wait after which an answer is probably not coming.
func (s smoothed) overdue() time.Duration { return 3*time.Duration(s) + 30*time.Millisecond }
