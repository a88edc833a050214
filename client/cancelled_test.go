package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"atoll/client"
	"atoll/internal/data/session"
	"atoll/test/drill/meshtest"
)

// A slowConn ends its call's context as the value "held" is sent, and passes that write on late, closed or not.
type slowConn struct {
	net.Conn
	cancel context.CancelFunc
	delay  time.Duration
	passed chan struct{}
	held   atomic.Bool
}

func (c *slowConn) Write(p []byte) (int, error) {
	if !bytes.Contains(p, []byte("held")) {
		return c.Conn.Write(p)
	}
	c.held.Store(true)
	p = bytes.Clone(p)
	time.AfterFunc(c.delay, func() {
		_, _ = c.Conn.Write(p)
		close(c.passed)
	})
	return len(p), nil
}

func (c *slowConn) Read(p []byte) (int, error) {
	if c.held.Load() {
		c.cancel()
	}
	return c.Conn.Read(p)
}

func (c *slowConn) Close() error {
	if c.held.Load() {
		return c.SetReadDeadline(time.Unix(1, 0))
	}
	return c.Conn.Close()
}

// cancelSet gives a client whose Set of key was cancelled, and reaches the node after delay.
func cancelSet(t *testing.T, key string, delay time.Duration) (_ *client.Client, passed <-chan struct{}) {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	done := make(chan struct{})
	c := open(t, client.Options{Addrs: nodes()[:1], Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { conn.Close() })
		return &slowConn{Conn: conn, cancel: cancel, delay: delay, passed: done}, nil
	}})
	failsWith(t, client.ErrUncertain, c.Set(ctx, key, "held"))
	return c, done
}

func floorOf(t *testing.T, c *client.Client, key string) int64 {
	token, _, err := session.Parse([]byte(c.Token()))
	must(t, err)
	return token.Keys.Of([]byte(key))
}

func TestACancelledWriteThatIsAnsweredSoonLeavesNoFloor(t *testing.T) {
	for range 5 { // a busy machine may answer late
		key := meshtest.Prefix(t)
		c, _ := cancelSet(t, key, 0)
		if must(t, c.Set(t.Context(), key, "next")); floorOf(t, c, key) == 0 {
			is(t, "next")(c.Get(t.Context(), key))
			return
		}
	}
	t.Error("the next write is timed ahead of the clock")
}

func TestACancelledWriteThatIsHeldUpDoesNotReplaceTheNext(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Second} {
		for _, byToken := range []bool{false, true} {
			key := meshtest.Prefix(t)
			c, passed := cancelSet(t, key, delay)
			if byToken {
				c = open(t, client.Options{Addrs: nodes()[1:], Token: c.Token()})
			}
			must(t, c.Set(t.Context(), key, "next"))
			<-passed
			time.Sleep(100 * time.Millisecond)
			is(t, "next")(c.Get(t.Context(), key))
		}
	}
}

// Its node holds the next write until the floor has passed, which is longer than a call lingers as a rule.
func TestACallThatIsCancelledBehindAFloorRaisesNoOther(t *testing.T) {
	key := meshtest.Prefix(t)
	c, passed := cancelSet(t, key, 400*time.Millisecond)
	<-passed
	floor := floorOf(t, c, key)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_ = c.Set(ctx, key, "hurried") // a busy machine may be past the floor
	must(t, c.Set(t.Context(), key, "next"))
	if raised := floorOf(t, c, key) - floor; raised > 100 {
		t.Errorf("the floor has risen by %d ms", raised)
	}
}
