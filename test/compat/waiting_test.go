package compat

import (
	"net"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/phrase"
	"atoll/test/drill/meshtest"
)

func TestTheNilOfABlockedPopIsItsIDsAnswer(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		prefix, w := meshtest.Prefix(t), dial(t, addr, 2)
		for _, pop := range []string{"ATOLL.ONCE ~1 BLPOP ~other ~q 0.05", "ATOLL.ONCE ~2 BLMOVE ~q ~r LEFT LEFT 0.05"} {
			expect(t, pop, w.send(pop+"; RPUSH ~q a; "+pop+"; LPOP ~q", prefix)(), "*-1\r\n:1\r\n*-1\r\n$1\r\na\r\n")
		}
		expect(t, "the outcome", w.send("ATOLL.OUTCOME ~1", prefix)(), "+SAVED\r\n")
	})
}

// The first connection stands for one that is dead, though its node does not know.
func TestAWaitingRepeatGetsWhatItsIDTakesElsewhere(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	for _, timeout := range []string{"4", "0"} {
		t.Run(timeout, func(t *testing.T) {
			t.Parallel()
			prefix, addr := meshtest.Prefix(t), m.Addr(meshtest.Keeper)
			other := dial(t, addr, 2)
			first := dial(t, addr, 2).block(other, "ATOLL.ONCE ~id BLPOP ~q 0", prefix)
			dial(t, addr, 2).block(other, "BLPOP ~q 0", prefix)
			repeat := dial(t, addr, 2).block(other, "ATOLL.ONCE ~id BLPOP ~q "+timeout, prefix)
			time.Sleep(1500 * time.Millisecond) // past any try that follows the start of a watch
			other.pipeline(words("RPUSH ~q a", prefix))
			expect(t, "the repeat", repeat(), first())
		})
	}
}

func TestABlockedPopEndsAtItsConnectionsCeiling(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	got := dial(t, m.Addr(meshtest.Cache), 2).send("ATOLL.SESSION IFLOST; BLPOP ~q 0", meshtest.Prefix(t))()
	if !strings.Contains(got, "-TRYAGAIN "+phrase.PastCeiling) {
		t.Errorf("the pop gave %q", got)
	}
}

func TestNothingRunsBehindAClientThatClosesWhileBlocked(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		prefix, other := meshtest.Prefix(t), dial(t, addr, 2)
		other.pipeline(words("RPUSH ~jobs a", prefix))
		for _, blocked := range []string{"BLPOP ~wake 0", "XREAD BLOCK 0 STREAMS ~log 0"} {
			w := dial(t, addr, 2)
			w.block(other, blocked+"; LPOP ~jobs; MULTI; DEL ~jobs; EXEC", prefix)
			must(t, w.conn.(*net.TCPConn).CloseWrite())
			for buf, err := make([]byte, 1024), error(nil); err == nil; {
				_, err = w.conn.Read(buf)
			}
			expect(t, "LLEN after "+blocked, other.pipeline(words("LLEN ~jobs", prefix))[0], ":1\r\n")
		}
	})
}
