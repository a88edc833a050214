package drill

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"atoll/test/drill/load"
)

// mergeTimer measures, from the outside, how long each merge takes to become
// visible: until every node of the merged island serves a token from each part.
type mergeTimer struct {
	d       *drill
	watcher *watcher
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	visible map[int]readable // by step
}

// readable is when each node, by its index, first served all of a merge.
type readable = map[int]time.Duration

// merge is an island, and the earlier islands that went into it.
type merge struct {
	nodes []int
	parts [][]int
}

func (d *drill) newMergeTimer(ctx context.Context, w *watcher) *mergeTimer {
	ctx, cancel := context.WithCancel(ctx)
	return &mergeTimer{d: d, watcher: w, ctx: ctx, cancel: cancel, visible: map[int]readable{}}
}

// findMerges lists the islands that hold nodes of several earlier ones. A node
// that starts or wakes was in none, so that alone is no merge.
func findMerges(before, after []int) (merges []merge) {
	for _, nodes := range members(after) {
		origins := slices.Repeat([]int{-1}, len(before))
		for _, node := range nodes {
			origins[node] = before[node]
		}
		parts := slices.DeleteFunc(members(origins), func(part []int) bool { return len(part) == 0 })
		if len(parts) > 1 {
			merges = append(merges, merge{nodes, parts})
		}
	}
	return merges
}

// begin starts timing a step's merges, and returns the islands that they join.
func (t *mergeTimer) begin(step int, at time.Duration, before, after []int) (parts [][]int) {
	merges := findMerges(before, after)
	if len(merges) == 0 {
		return nil
	}
	t.running.Go(func() {
		errs := make([]error, len(merges))
		var all sync.WaitGroup
		times := readable{}
		served := func(node int) {
			t.mu.Lock()
			defer t.mu.Unlock()
			times[node] = t.d.now() - at
		}
		for i, m := range merges {
			all.Go(func() { errs[i] = t.await(m, served) })
		}
		if all.Wait(); errors.Join(errs...) == nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.visible[step] = times
		}
	})
	return partsOf(merges)
}

func partsOf(merges []merge) (parts [][]int) {
	for _, m := range merges {
		parts = append(parts, m.parts...)
	}
	return parts
}

// await returns once each node serves all parts' tokens, or is itself out of
// service. If a later split interrupts the merge, that takes until the next heal.
func (t *mergeTimer) await(m merge, served func(node int)) error {
	var sources []int
	for _, part := range m.parts {
		sources = append(sources, t.source(part))
	}
	tokens := make([]string, len(sources))
	err := t.d.each(t.ctx, sources, len(sources), func(node int, c *load.Client) error {
		return t.persist(node, func() (err error) {
			tokens[slices.Index(sources, node)], err = c.Token()
			return err
		})
	})
	if err != nil {
		return err
	}
	if slices.Contains(tokens, "") {
		return errors.New("a part's node failed before it gave its token")
	}
	return t.d.each(t.ctx, m.nodes, len(m.nodes), func(node int, c *load.Client) error {
		defer served(node)
		return t.persist(node, func() error {
			_, err := c.Token(tokens...)
			return err
		})
	})
}

// source picks the node that holds every write saved in a part: its host.
func (t *mergeTimer) source(part []int) int {
	for _, node := range part {
		if t.watcher.status(node).Host == t.d.nodes[node].ID {
			return node
		}
	}
	return part[0]
}

// persist repeats try until it succeeds, or the node is down or paused.
func (t *mergeTimer) persist(node int, try func() error) error {
	for {
		err := try()
		if err == nil || !errors.Is(err, load.ErrRefused) && t.d.mesh.Topology().Islands()[node] < 0 {
			return nil
		}
		if !load.Sleep(t.ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// stop gives up on merges that are still not visible, and returns the others.
func (t *mergeTimer) stop() map[int]readable {
	t.cancel()
	t.running.Wait()
	return t.visible
}
