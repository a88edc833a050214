package drill

import (
	"context"
	"errors"
	"sync"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
)

// mergeSpotter times merges that nobody announces. While there are several
// hosts it keeps a new token from each. When one of them gains members, it waits
// until every node serves them all.
type mergeSpotter struct {
	d       *drill
	watcher *watcher
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	merges []check.Span
}

// split is the mesh at one poll.
type split struct {
	hosts, followers []int
	tokens           []string // by node, for hosts
	members          []int    // likewise
}

func (d *drill) newMergeSpotter(ctx context.Context, w *watcher, enabled bool) *mergeSpotter {
	ctx, cancel := context.WithCancel(ctx)
	s := &mergeSpotter{d: d, watcher: w, cancel: cancel}
	s.running.Go(func() {
		var last split
		for enabled && load.Sleep(ctx, 100*time.Millisecond) {
			if before := last; s.hasGrown(ctx, before) {
				s.running.Go(func() { s.await(ctx, before) })
			}
			last = s.poll(ctx)
		}
	})
	return s
}

// poll gives the zero split unless there are several hosts, and all give a token.
func (s *mergeSpotter) poll(ctx context.Context) split {
	nodes := s.d.nodes
	now := split{tokens: make([]string, len(nodes)), members: make([]int, len(nodes))}
	for node := range nodes {
		host := s.watcher.status(node).Host
		if host != "" {
			now.followers = append(now.followers, node)
		}
		if host == nodes[node].ID {
			now.hosts = append(now.hosts, node)
		}
	}
	if len(now.hosts) < 2 || s.d.each(ctx, now.hosts, len(nodes), func(node int, c *load.Client) error {
		status, err := c.Status()
		if now.members[node] = status.Members; err == nil {
			now.tokens[node], err = c.Token()
		}
		return err
	}) != nil {
		return split{}
	}
	return now
}

func (s *mergeSpotter) hasGrown(ctx context.Context, before split) bool {
	grown := errors.New("the host has more members")
	return s.d.each(ctx, before.hosts, len(before.hosts), func(node int, c *load.Client) error {
		if status, _ := c.Status(); status.Members > before.members[node] {
			return grown
		}
		return nil
	}) != nil
}

func (s *mergeSpotter) await(ctx context.Context, before split) {
	noticed := s.d.now()
	var tokens []string
	for _, host := range before.hosts {
		tokens = append(tokens, before.tokens[host])
	}
	s.d.each(ctx, before.followers, len(before.followers), func(_ int, c *load.Client) error {
		for { // until it serves them, or is out of service
			if _, err := c.Token(tokens...); !errors.Is(err, load.ErrRefused) || !load.Sleep(ctx, 20*time.Millisecond) {
				return nil
			}
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() == nil {
		s.merges = append(s.merges, check.Span{From: noticed, To: s.d.now()})
	}
}

// stop gives up on merges that are still not visible, and returns the others.
func (s *mergeSpotter) stop() []check.Span {
	s.cancel()
	s.running.Wait()
	return s.merges
}
