package client_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/frontier"
	"atoll/internal/data/session"
)

const shortTimeout = time.Second

// hurry makes calls with deadlines far under shortTimeout, and reports whether one is served in time.
func hurry(t *testing.T, c *client.Client, within time.Duration, command ...any) bool {
	for end := time.Now().Add(within); time.Now().Before(end); {
		ctx, cancel := context.WithTimeout(t.Context(), shortTimeout/10)
		_, err := c.Do(ctx, command...)
		if cancel(); err == nil {
			return true
		}
	}
	return false
}

func TestCallsWithShortDeadlinesLeaveANodeThatDoesNotServe(t *testing.T) {
	good := side(t, 1, func([]string) string { return "" })
	mute := side(t, 1, func([]string) string { <-t.Context().Done(); return "" })
	holding := side(t, 1, func(command []string) string {
		if time.Sleep(shortTimeout / 2); command[0] == "SET" {
			return "-TRYAGAIN no host"
		}
		return "-STALE no host"
	})
	for name, bad := range map[string]string{"frozen": listen(t, silent), "mute": mute, "holding": holding} {
		for _, command := range [][]any{{"GET", "k"}, {"SET", "k", "v"}} {
			t.Run(name+command[0].(string), func(t *testing.T) {
				t.Parallel()
				c := open(t, client.Options{Addrs: []string{bad, bad, good}, ReplyTimeout: shortTimeout})
				if !hurry(t, c, 10*shortTimeout, command...) {
					t.Error("no call was served")
				}
			})
		}
	}
}

func TestCallsWithShortDeadlinesDoNotLeaveOrCrowdANodeThatIsOnlySlow(t *testing.T) {
	var probes atomic.Int32
	slow := side(t, 1, func(command []string) string {
		if command[0] != "GET" {
			probes.Add(1)
		}
		time.Sleep(shortTimeout / 4)
		return ""
	})
	c := open(t, client.Options{Addrs: []string{slow, side(t, 1, func([]string) string { return "" })}, ReplyTimeout: shortTimeout})
	hurry(t, c, 3*shortTimeout, "GET", "k")
	if c.Addr() != slow || probes.Load() > 9 {
		t.Errorf("the client is at %s, not %s, or made too many probes: %d", c.Addr(), slow, probes.Load())
	}
}

// A node holds the first read of a session that has seen nothing, until it has heard from its host.
func TestCallsWithShortDeadlinesGetPastTheFirstRead(t *testing.T) { getPastTheFirstRead(t, false) }

func TestCallsOfALimitedUserGetPastTheFirstRead(t *testing.T) { getPastTheFirstRead(t, true) }

func getPastTheFirstRead(t *testing.T, limited bool) {
	seen := string(session.Token{Process: 1, Elsewhere: frontier.Of(frontier.Range{Origin: 1, First: 1, Last: 1})}.Text(1))
	far := listen(t, func(conn net.Conn) {
		token := string(session.Token{Process: 1}.Text(1))
		for in := redis.NewConn(conn, 0, 0); ; {
			command, err := redis.Strings(in.Receive())
			if err != nil {
				return
			}
			reply := "OK"
			if command[0] == "ATOLL.SESSION" {
				if brought, _, _ := session.Parse([]byte(command[len(command)-1])); len(brought.Need(0)) > 0 {
					token = seen
				}
				reply = token
			} else if limited && command[1] != "k" {
				_, _ = io.WriteString(conn, "-NOPERM No permissions to access a key\r\n")
				continue
			} else if token != seen {
				time.Sleep(shortTimeout / 2)
				token = seen
			}
			_, _ = io.WriteString(conn, "+"+reply+"\r\n")
		}
	})
	if c := open(t, client.Options{Addrs: []string{far}, ReplyTimeout: shortTimeout}); !hurry(t, c, 10*shortTimeout, "GET", "k") {
		t.Error("no read was served")
	}
}
