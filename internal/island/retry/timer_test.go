package retry

import (
	"testing"
	"time"

	"atoll/internal/data/session"
)

func TestAWriteThatMayHaveWaitedOutAStallIsRefusedAndNeverDatedBack(t *testing.T) {
	const stalledAt, wokeAt, meshTime = time.Second, 2400 * time.Millisecond, 1_000_000
	for name, c := range map[string]struct {
		turn  session.Turn
		after time.Duration
		taken bool
	}{
		"a session that can move":   {session.Turn{Session: 1}, 0, false},
		"the same, a little later":  {session.Turn{Session: 1}, 2 * stall, true},
		"one that agreed a ceiling": {session.Turn{Session: 1, Ceiling: meshTime + 100}, 0, false},
		"a plain connection":        {session.Turn{}, 0, true},
	} {
		var clock timer
		clock.tick(stalledAt)
		now := wokeAt
		for clock.tick(now); now < wokeAt+c.after; clock.tick(now) {
			now += 10 * time.Millisecond
		}
		if taken := clock.give(&c.turn, 2400*time.Millisecond, meshTime) && !clock.mayBeStale(c.turn); taken != c.taken || c.turn.At != meshTime {
			t.Errorf("%s: taken %v, at %d", name, taken, c.turn.At)
		}
	}
}
