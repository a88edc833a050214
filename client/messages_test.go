package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/session"
)

// broker plays a node that calls itself stale, and may have a host all the same. One that has gives a message after a while.
func broker(t *testing.T, name string, hasHost bool) (addr string) {
	return listen(t, func(conn net.Conn) {
		say := func(words ...string) {
			reply := fmt.Sprintf("*%d\r\n", len(words))
			for _, word := range words {
				reply += "+" + word + "\r\n"
			}
			_, _ = io.WriteString(conn, reply)
		}
		for in := redis.NewConn(conn, 0, 0); ; {
			command, err := redis.Strings(in.Receive())
			switch {
			case err != nil:
				return
			case command[0] == "ATOLL.SESSION":
				_, _ = fmt.Fprintf(conn, "+%s\r\n", session.Token{}.Text(1))
			case command[0] == "PSUBSCRIBE" && command[1] == "__atoll__:status":
				say("psubscribe", command[1], "2")
				say("pmessage", command[1], command[1], "stale")
			case command[0] == "PSUBSCRIBE":
				if say("psubscribe", command[1], "1"); hasHost {
					time.AfterFunc(shortTimeout, func() { say("pmessage", command[1], "alerts", name) })
				}
			case command[0] == "PUBSUB" && !hasHost:
				_, _ = io.WriteString(conn, "-TRYAGAIN this node is alone\r\n")
			default:
				_, _ = io.WriteString(conn, "+OK\r\n")
			}
		}
	})
}

func TestASubscriberLeavesOnlyANodeThatHasNoHost(t *testing.T) {
	for want, firstHasHost := range map[string]bool{"first": true, "second": false} {
		c := open(t, client.Options{Addrs: []string{broker(t, "first", firstHasHost), broker(t, "second", true)}})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for m, err := range c.Subscribe(ctx, "alerts") {
			if must(t, err); !m.Subscribed {
				is(t, want)(m.Payload, nil)
				break
			}
		}
	}
}
