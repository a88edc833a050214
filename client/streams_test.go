package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"atoll/client"
	"atoll/internal/data/refusal"
	"atoll/test/drill/meshtest"
)

func TestFollowGetsEachEntryAndEndsWithItsContext(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		key, words, ids := meshtest.Prefix(t), []string{"fire", "", "\xff 3:out"}, make(chan string, 3)
		ctx, cancel := context.WithTimeout(t.Context(), meshtest.Patience)
		defer cancel()
		add := func(what string) {
			id, _ := c.AddEntry(ctx, key, map[string]string{"what": what, "by": "Ana"})
			ids <- id
		}
		go add(words[0])
		var got []client.StreamEntry
		for e, err := range c.Follow(ctx, key, "") {
			if len(got) == len(words) && errors.Is(err, context.Canceled) {
				break
			} else if err != nil || e.ID != <-ids || e.Field("what") != words[len(got)] {
				t.Fatalf("after %v came %v, %v", got, e, err)
			}
			if got = append(got, e); len(got) < len(words) {
				go add(words[len(got)])
			} else {
				cancel()
			}
		}
		if rest, err := c.Entries(t.Context(), key, got[0].ID, 1); err != nil || len(rest) != 1 || rest[0].ID != got[1].ID {
			t.Errorf("the page after the first entry is %v, %v", rest, err)
		}
	})
}

// A refusingConn turns each reply that found no entries into a refusal.
type refusingConn struct {
	net.Conn
	reason string
}

func (c refusingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:len(p)/2])
	reply := p[:n]
	for _, null := range []string{"*-1\r\n", "_\r\n"} {
		if rest, found := bytes.CutPrefix(reply, []byte(null)); found {
			reply = append([]byte("-STALE "+c.reason+"\r\n"), rest...)
		}
	}
	return copy(p, reply), err
}

func TestFollowWaitsOutAMergeButNotANodeThatIsCutOff(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		for reason, waits := range map[string]bool{refusal.OnItsWay.String(): true, "this node is alone": false} {
			c := open(t, client.Options{Addrs: []string{addr}, RetryFor: 500 * time.Millisecond, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, addr)
				return refusingConn{conn, reason}, err
			}})
			patience := meshtest.Patience
			if waits {
				patience = 2 * time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			for _, err := range c.Follow(ctx, meshtest.Prefix(t), "") {
				if errors.Is(err, context.DeadlineExceeded) != waits {
					t.Errorf("with %q, it ended in %v", reason, err)
				}
			}
		}
	})
}
