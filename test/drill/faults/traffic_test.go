package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// staleAfter is how long a read may miss a saved write.
const staleAfter = 2 * time.Second

// A traffic has one client on each node, which writes and reads without rest,
// and keeps what it was told.
type traffic struct {
	t       *testing.T
	mesh    mesh
	stop    func()
	clients []*client
}

// A client sets a new key and adds to its own counter in each round.
type client struct {
	*node
	saves atomic.Int64

	mu              sync.Mutex
	saved, refused  []string    // keys
	added           []time.Time // when each saved increment was answered
	uncertainAdds   int
	unexpectedError error
}

func (m mesh) startTraffic() *traffic {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	tr := &traffic{t: m[0].t, mesh: m, stop: func() { cancel(); running.Wait() }}
	tr.t.Cleanup(tr.stop)
	for _, n := range m {
		tr.clients = append(tr.clients, &client{node: n})
	}
	for _, c := range tr.clients {
		running.Go(func() { c.repeat(ctx, c.write) })
		running.Go(func() { c.repeat(ctx, tr.reader(c.node)) })
	}
	tr.awaitWrites(patience, m...)
	return tr
}

// repeat runs rounds until ctx ends, on a new connection after each broken one.
func (n *node) repeat(ctx context.Context, round func(*redis.Client, int) error) {
	conn := n.dial()
	for i := 0; ctx.Err() == nil; i++ {
		if err := round(conn, i); err != nil && !isReply(err) {
			conn.Close()
			conn = n.dial()
		}
		time.Sleep(5 * time.Millisecond)
	}
	conn.Close()
}

func isReply(err error) bool {
	_, ok := errors.AsType[redis.Error](err)
	return ok
}

func hasCode(err error, code string) bool {
	return err != nil && strings.HasPrefix(err.Error()+" ", code+" ")
}

func (c *client) write(conn *redis.Client, round int) error {
	ctx, key := context.Background(), fmt.Sprintf("%s-%d", c.id, round)
	if err := conn.Ping(ctx).Err(); err != nil {
		return err // nothing was sent, so nothing is in doubt
	}
	pipe := conn.Pipeline()
	set, incr := pipe.Set(ctx, key, key, 0), pipe.Incr(ctx, c.id)
	_, err := pipe.Exec(ctx)

	c.mu.Lock()
	defer c.mu.Unlock()
	if set.Err() == nil {
		c.saved = append(c.saved, key)
		c.saves.Add(1)
	} else if hasCode(set.Err(), "TRYAGAIN") {
		c.refused = append(c.refused, key)
	}
	if incr.Err() == nil {
		c.added = append(c.added, time.Now())
	} else if !hasCode(incr.Err(), "TRYAGAIN") {
		c.uncertainAdds++
	}
	if isReply(err) && !hasCode(err, "TRYAGAIN") && !hasCode(err, "UNCERTAIN") {
		c.unexpectedError = err
	}
	return err
}

// addedBy counts the increments that had been answered at a time.
func (c *client) addedBy(at time.Time) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, _ := slices.BinarySearchFunc(c.added, at, time.Time.Compare)
	return n
}

// reader returns a round that reads each counter. None may be stale, or go back
// within a connection.
func (tr *traffic) reader(n *node) func(*redis.Client, int) error {
	var session *redis.Client
	var last []int
	return func(conn *redis.Client, _ int) error {
		if conn != session {
			session, last = conn, make([]int, len(tr.clients))
		}
		for i, c := range tr.clients {
			least := max(last[i], c.addedBy(time.Now().Add(-staleAfter)))
			got, err := readCounter(conn, c.id)
			if err != nil {
				return err
			}
			if last[i] = got; got < least {
				tr.t.Errorf("%s shows counter %s at %d, want %d or more", n.id, c.id, got, least)
			}
		}
		return nil
	}
}

func readCounter(conn *redis.Client, key string) (int, error) {
	got, err := conn.Get(context.Background(), key).Int()
	if errors.Is(err, redis.Nil) {
		return 0, nil
	}
	return got, err
}

// awaitWrites waits until each of the nodes has saved writes that began after now.
func (tr *traffic) awaitWrites(limit time.Duration, nodes ...*node) {
	tr.t.Helper()
	wants := map[*client]int64{}
	for _, n := range nodes {
		c := tr.clients[slices.Index(tr.mesh, n)]
		wants[c] = c.saves.Load() + 3
	}
	deadline := time.Now().Add(limit)
	for c, want := range wants {
		await(tr.t, time.Until(deadline), "writes through "+c.id, func() bool { return c.saves.Load() >= want })
	}
}

// verify ends the traffic once every node works. The keepers must then become
// identical, and every node must show all that was saved and nothing that was refused.
func (tr *traffic) verify() {
	tr.t.Helper()
	tr.awaitWrites(patience, tr.mesh...)
	tr.stop()
	deadline := time.Now().Add(30 * time.Second)
	awaitAgreement := func(nodes mesh) {
		await(tr.t, time.Until(deadline), "the copies to be identical", func() bool {
			want := tr.mesh[0].info("fingerprint")
			return want != "" && !slices.ContainsFunc(nodes, func(n *node) bool { return !n.agreesWith(want) })
		})
	}
	awaitAgreement(slices.DeleteFunc(slices.Clone(tr.mesh), func(n *node) bool { return n.role == "cache" }))
	// A cache may soon drop its copy, wrong or not, so it is read first, with a token that allows no lag.
	first := tr.mesh[0].dial()
	defer first.Close()
	tr.read(first, "any")
	token, err := first.Do(tr.t.Context(), "ATOLL.SESSION").Text()
	must(tr.t, err)
	for _, n := range tr.mesh {
		if n.role == "cache" {
			tr.expectAll(n, "ATOLL.SESSION", token)
		}
	}
	awaitAgreement(tr.mesh)
	for _, n := range tr.mesh {
		tr.expectAll(n, "PING")
	}
}

// expectAll reads every key through a node, in a session that opens with a command.
func (tr *traffic) expectAll(n *node, opening ...any) {
	conn := n.dial()
	defer conn.Close()
	must(tr.t, conn.Do(tr.t.Context(), opening...).Err())
	for _, c := range tr.clients {
		must(tr.t, c.unexpectedError)
		tr.expectKeys(conn, c.saved, true)
		tr.expectKeys(conn, c.refused, false)
		got, _ := strconv.Atoi(fmt.Sprint(tr.read(conn, c.id)[0]))
		if saved := len(c.added); got < saved || got > saved+c.uncertainAdds {
			tr.t.Errorf("%s shows counter %s at %d, after %d saved and %d uncertain increments", n.id, c.id, got, saved, c.uncertainAdds)
		}
	}
}

// agreesWith reports whether the node has a copy with that fingerprint, or is a cache with none.
// A cache keeps a copy for a while after it has carried the feed, and that copy may lag like any other.
func (n *node) agreesWith(fingerprint string) bool {
	info := n.infos()
	return info["atoll_fingerprint"] == fingerprint || n.role == "cache" && info["atoll_role"] == "cache" && info["atoll_settled"] == "1"
}

func (tr *traffic) expectKeys(conn *redis.Client, keys []string, saved bool) {
	for some := range slices.Chunk(keys, 1000) {
		for i, got := range tr.read(conn, some...) {
			if saved && got != some[i] || !saved && got != nil {
				tr.t.Fatalf("%v shows %s as %v; saved: %v", conn, some[i], got, saved)
			}
		}
	}
}

func (tr *traffic) read(conn *redis.Client, keys ...string) []any {
	var reply *redis.SliceCmd
	await(tr.t, outage, "a read", func() bool {
		reply = conn.MGet(tr.t.Context(), keys...)
		return reply.Err() == nil
	})
	return reply.Val()
}
