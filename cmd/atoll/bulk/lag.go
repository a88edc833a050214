package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"atoll/client"
	"atoll/internal/data/status"
	"atoll/internal/island/fresh"
)

// A mesh keeps deadlines by its own clock, and a file by the true time. Where the mesh clock and most wall clocks differ, only the user can know which is true.

// A Clock is the one that the user says is right.
type Clock string

// The clocks. The zero one says nothing.
const (
	MeshClock Clock = "mesh"
	WallClock Clock = "wall"
)

// ErrClocksDiffer asks the user for a Clock.
var ErrClocksDiffer = errors.New("some keys have deadlines, and a mesh clock differs from the wall clocks")

const tolerance = fresh.WallTolerance * time.Millisecond

// clockLag is how far over half of the island's wall clocks are ahead of the mesh clock, or behind it if negative. It is not known if the user may not ask.
func clockLag(ctx context.Context, c *client.Client) (lag time.Duration, known bool, err error) {
	s, err := status.FromReply(c.Do(ctx, "ATOLL.MESH"))
	if errors.Is(err, client.ErrForbidden) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	var seconds []int64
	for _, n := range s.Nodes {
		if n.Reachable {
			seconds = append(seconds, n.ClockErrorS)
		}
	}
	if slices.Sort(seconds); len(seconds) == 0 {
		return 0, false, nil
	}
	ahead, behind := max(0, seconds[(len(seconds)-1)/2]), min(0, seconds[len(seconds)/2])
	return time.Duration(ahead+behind) * time.Second, true, nil
}

// suspectedLag is clockLag, or where that is not known, the lag behind this machine's clock. now is the mesh clock.
func suspectedLag(ctx context.Context, c *client.Client, now time.Time) (time.Duration, error) {
	lag, known, err := clockLag(ctx, c)
	if own := time.Since(now); !known && own.Abs() > tolerance {
		lag = own
	}
	return lag, err
}

// shift gives what to add to deadlines that are early by so much if the wall clocks are right.
func (right Clock) shift(early time.Duration) (time.Duration, error) {
	switch {
	case early.Abs() < tolerance, right == MeshClock:
		return 0, nil
	case right == WallClock:
		return early, nil
	}
	return 0, fmt.Errorf("%w by %v: give --clock wall or --clock mesh, whichever is right", ErrClocksDiffer, early.Abs().Round(time.Second))
}

// allowForLag moves the deadlines by as much as the file's mesh clock was slower than this one is. now is this one.
func (s *Spool) allowForLag(ctx context.Context, c *client.Client, now time.Time, right Clock) error {
	if s.fromServer { // its deadlines were times to live, and this machine's clock has timed them since
		s.delay = time.Until(now)
		return nil
	}
	lag, err := suspectedLag(ctx, c, now)
	if err != nil {
		return err
	}
	if right == "" && s.lag > 0 && lag == 0 { // which ends no key early
		right = WallClock
	}
	s.delay, err = right.shift(s.lag - lag)
	return err
}
