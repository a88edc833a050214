package bulk

import (
	"context"
	"errors"
	"slices"
	"time"

	"atoll/client"
	"atoll/internal/data/status"
)

// A file's deadlines go by its mesh's clock. If that was slow, another clock would take them for past.

// clockLag is how far over half of the island's wall clocks are ahead of the mesh clock. It is 0 if the user may not ask.
func clockLag(ctx context.Context, c *client.Client) (time.Duration, error) {
	s, err := status.FromReply(c.Do(ctx, "ATOLL.MESH"))
	if errors.Is(err, client.ErrForbidden) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var seconds []int64
	for _, n := range s.Nodes {
		if n.Reachable {
			seconds = append(seconds, n.ClockErrorS)
		}
	}
	if slices.Sort(seconds); len(seconds) == 0 {
		return 0, nil
	}
	return time.Duration(max(0, seconds[(len(seconds)-1)/2])) * time.Second, nil
}

// allowForLag delays the deadlines by as much as the file's mesh clock was slower than this one is.
// None ever comes sooner, since it may be the wall clocks that are wrong.
func (s *Spool) allowForLag(ctx context.Context, c *client.Client) error {
	if s.lag == 0 {
		return nil
	}
	lag, err := clockLag(ctx, c)
	s.delay = max(0, s.lag-lag)
	return err
}
