package bulk_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/internal/api/sheet"
	"atoll/test/drill/meshtest"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

// A deafConn loses the answer to the first ATOLL.FILL of all its kind.
type deafConn struct {
	net.Conn
	lost *atomic.Bool
}

func (c deafConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if bytes.Contains(p, []byte("ATOLL.FILL")) && c.lost.CompareAndSwap(false, true) {
		_, _ = io.CopyN(io.Discard, c.Conn, 1)
		c.Close()
	}
	return n, err
}

func TestALostAnswerIsCountedAsUnsure(t *testing.T) {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	lost := new(atomic.Bool)
	c, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Keeper), Dial: func(_ context.Context, network, addr string) (net.Conn, error) {
		conn, err := net.Dial(network, addr)
		return deafConn{conn, lost}, err
	}})
	meshtest.Must(t, err)
	defer c.Close()
	prefix := meshtest.Prefix(t)
	meshtest.Must(t, c.Set(t.Context(), prefix+"a", "0"))
	spool, err := bulk.SpoolSheet(strings.NewReader("key,value\na,1\nb,2\nc,3\n"), sheet.Options{KeyColumn: "key", ValueColumn: "value"}, prefix)
	meshtest.Must(t, err)
	defer spool.Close()
	done, err := spool.Load(t.Context(), c, bulk.LoadOptions{Progress: func(int) {}})
	if err != nil || done.Keys != 0 || done.Kept != 3 || done.Unsure != 2 {
		t.Errorf("got %+v, %v", done, err)
	}
}

// Together, the values that one batch replaces are more than a host takes in a request.
func TestSmallValuesReplaceLargeOnes(t *testing.T) {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	c, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Cache)})
	meshtest.Must(t, err)
	defer c.Close()
	prefix, large, rows := meshtest.Prefix(t), strings.Repeat("x", 64<<10), "key,value\n"
	var keys []string
	for i := range 40 {
		keys, rows = append(keys, prefix+strconv.Itoa(i)), rows+strconv.Itoa(i)+",small\n"
		meshtest.Must(t, c.Set(t.Context(), keys[i], large))
	}
	spool, err := bulk.SpoolSheet(strings.NewReader(rows), sheet.Options{KeyColumn: "key", ValueColumn: "value"}, prefix)
	meshtest.Must(t, err)
	defer spool.Close()
	_, err = spool.Load(t.Context(), c, bulk.LoadOptions{Existing: bulk.Archive, Progress: func(int) {}})
	meshtest.Must(t, err)
	for _, key := range keys {
		if losers, err := c.Conflicts(t.Context(), key); err != nil || len(losers) != 1 || losers[0].Value != large {
			t.Fatalf("%s has %d conflicts: %v", key, len(losers), err)
		}
	}
}
