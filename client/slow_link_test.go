package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

// A link is a connection with some trouble.
type link struct {
	net.Conn
	readGap time.Duration
	breaks  func(sent []byte) bool
}

func (l link) Read(b []byte) (int, error) {
	time.Sleep(l.readGap)
	return l.Conn.Read(b[:min(len(b), 512)])
}

func (l link) Write(b []byte) (int, error) {
	if l.breaks != nil && l.breaks(b) {
		return 0, io.ErrClosedPipe
	}
	return l.Conn.Write(b)
}

func (l link) dial(_ context.Context, network, addr string) (_ net.Conn, err error) {
	l.Conn, err = net.Dial(network, addr)
	return l, err
}

func TestAReplyThatKeepsComingIsNoSilence(t *testing.T) {
	key, value := meshtest.Prefix(t), strings.Repeat("v", 64<<10)
	meshtest.Must(t, connect(t, nodes()[0]).Set(t.Context(), key, value))
	c := open(t, client.Options{Addrs: nodes()[:1], ReplyTimeout: time.Second, RetryFor: -1, Dial: link{readGap: 12 * time.Millisecond}.dial})
	if got, err := c.Get(t.Context(), key); got != value {
		t.Error(err)
	}
}

func TestFollowFromNowKeepsItsPlaceBeforeTheFirstEntry(t *testing.T) {
	writer := connect(t, nodes()[0])
	for _, before := range [][]string{nil, {"old"}} {
		key := meshtest.Prefix(t) + strings.Join(before, "")
		add := func(what string) {
			meshtest.Must(t, errOf(writer.AddEntry(t.Context(), key, map[string]string{"what": what})))
		}
		for _, what := range before {
			add(what)
		}
		var once sync.Once
		c := open(t, client.Options{Addrs: nodes()[:1], Dial: link{breaks: func(sent []byte) (broken bool) {
			if bytes.Contains(sent, []byte("BLOCK")) {
				once.Do(func() { broken = true; add("during the break") })
			}
			return broken
		}}.dial})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for e, err := range c.Follow(ctx, key, "$") {
			if e.Field("what") != "during the break" {
				t.Errorf("after %q came %v, %v", before, e, err)
			}
			break
		}
	}
}
