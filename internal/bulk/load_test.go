package bulk_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"atoll/client"
	"atoll/internal/bulk"
	"atoll/internal/drill/meshtest"
	"atoll/internal/sheet"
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
