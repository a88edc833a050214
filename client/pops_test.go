package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"regexp"
	"sync"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

// A tapped connection shows a test what passes. A hook that returns false breaks the connection instead.
type tapped struct {
	*net.TCPConn
	sent, read func([]byte) bool
}

func (c tapped) Write(p []byte) (int, error) {
	if c.sent != nil && !c.sent(p) {
		return 0, io.ErrClosedPipe
	}
	return c.TCPConn.Write(p)
}

func (c tapped) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if c.read != nil && !c.read(p[:n]) {
		return 0, io.ErrClosedPipe
	}
	return n, err
}

func openTapped(t *testing.T, sent, read func([]byte) bool) *client.Client {
	return open(t, client.Options{Addrs: nodes()[:1], MaxConns: 1, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return tapped{conn.(*net.TCPConn), sent, read}, nil
	}})
}

func awaitJob(ctx context.Context, c *client.Client, key string, limit time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, job, err := c.AwaitPop(ctx, key)
	return job, err
}

func TestAnAwaitPopThatHasEndedTakesNoJob(t *testing.T) {
	t.Parallel()
	key, worker, producer := meshtest.Prefix(t), connect(t, nodes()...), connect(t, nodes()...)
	for _, job := range []string{"a", "b", "c"} {
		failsWith(t, context.DeadlineExceeded, errOf(awaitJob(t.Context(), worker, key, 200*time.Millisecond)))
		must(t, errOf(producer.Push(t.Context(), key, job)))
		is(t, job)(awaitJob(t.Context(), worker, key, meshtest.Patience))
	}
}

func TestAPopWhoseContextEndsAsItsJobComesReturnsIt(t *testing.T) {
	t.Parallel()
	for _, pop := range [][]any{{"LPOP"}, {"BLPOP", 0}} {
		key := meshtest.Prefix(t)
		ctx, cancel := context.WithCancel(t.Context())
		c := openTapped(t, nil, func(p []byte) bool {
			if bytes.Contains(p, []byte("the job")) {
				cancel()
				time.Sleep(20 * time.Millisecond)
			}
			return true
		})
		must(t, errOf(c.Push(ctx, key, "the job")))
		if job, err := c.Do(ctx, append([]any{pop[0], key}, pop[1:]...)...); job == nil {
			t.Errorf("%s gave %v", pop[0], err)
		}
		cancel()
	}
}

func TestTheNextAwaitPopGetsAJobThatWasLeftInDoubt(t *testing.T) {
	t.Parallel()
	key := meshtest.Prefix(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := openTapped(t, nil, func(p []byte) bool {
		loses := ctx.Err() == nil && bytes.Contains(p, []byte("the job"))
		if loses {
			cancel()
		}
		return !loses
	})
	must(t, errOf(c.Push(ctx, key, "the job")))
	failsWith(t, client.ErrUncertain, errOf(awaitJob(ctx, c, key, meshtest.Patience)))
	is(t, "the job")(awaitJob(t.Context(), c, key, meshtest.Patience))
}

func TestIdleWorkersKeepNoIDs(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var ids []string
	key, form := meshtest.Prefix(t), regexp.MustCompile(`ATOLL.ONCE\r\n\$\d+\r\n(\S+)`)
	c := openTapped(t, func(p []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		if id := form.FindSubmatch(p); id != nil {
			ids = append(ids, string(id[1]))
		}
		return true
	}, nil)
	const count = 3
	var workers sync.WaitGroup
	for range count {
		workers.Go(func() { _, _ = c.Do(t.Context(), "BLPOP", key, 2) })
	}
	workers.Wait()
	if len(ids) < count {
		t.Fatalf("the workers have sent %d IDs", len(ids))
	}
	for _, id := range ids {
		is[any](t, "UNKNOWN")(connect(t, nodes()...).Do(t.Context(), "ATOLL.OUTCOME", id))
	}
}

func TestAPopUnderTheAppsIDOutlastsTheTimeForAReply(t *testing.T) {
	t.Parallel()
	key, addrs := meshtest.Prefix(t), nodes()
	c := connect(t, addrs...)
	pop := []any{"ATOLL.ONCE", key, "BLPOP", key, 3.5}
	is[any](t, nil)(c.Do(t.Context(), pop...))
	must(t, errOf(c.Push(t.Context(), key, "late")))
	if is[any](t, nil)(c.Do(t.Context(), pop...)); c.Addr() != addrs[0] {
		t.Error("the client has left its node")
	}
}
