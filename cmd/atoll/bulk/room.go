package bulk

import (
	"context"
	"sync"

	"atoll/client"
	"atoll/internal/data/status"
)

// A meshRoom is how much the store may still grow, by the mesh's last word and the large keys that have begun since.
type meshRoom struct {
	mu   sync.Mutex
	left int64
}

// rowBytes is more than a store adds to a member's size.
const rowBytes = 100

// claim gives what a collection needs.
func (r *meshRoom) claim(one shape) (need int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	need = int64(one.bytes + one.members*rowBytes)
	r.left -= need
	return need
}

// has reports whether a claim fits, with room for the batches that are on their way.
func (r *meshRoom) has(ctx context.Context, c *client.Client, need int64) (bool, error) {
	const onTheirWay = stages * mostWindow
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left >= onTheirWay {
		return true, nil
	}
	s, err := status.FromReply(c.Do(ctx, "ATOLL.MESH"))
	if err != nil {
		return false, err
	}
	r.left = s.StoreRoom - need
	return r.left >= onTheirWay, nil
}
