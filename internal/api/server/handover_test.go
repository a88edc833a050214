package server

import (
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

// A popHost lets a test answer a node's tries and errands by hand.
type popHost struct {
	*fake
	requests chan *order.Request
}

func startPopHost(t *testing.T) *popHost {
	h := &popHost{start(t, Config{}), make(chan *order.Request, 1024)}
	h.diverted.Store(&h.requests)
	return h
}

// next gives a request, and the waiter of its last op.
func (h *popHost) next() (*order.Request, *collection.Waiter) {
	h.t.Helper()
	select {
	case request := <-h.requests:
		return request, waiterOf(request)
	case <-time.After(10 * time.Second):
		h.t.Fatal("the node sent nothing")
		return nil, nil
	}
}

func waiterOf(request *order.Request) *collection.Waiter {
	r := wire.NewReader(request.Ops[len(request.Ops)-1].Value)
	collection.ReadQuery(r)
	return collection.ReadWaiter(r)
}

// serve gives the next try a job.
func (h *popHost) serve(job string) record.TryName {
	h.t.Helper()
	r, w := h.next()
	found := collection.Found{Exists: true, Count: 1, Members: []collection.Member{{Name: "place", Value: []byte(job)}}}
	r.Done(order.Outcome{Results: []record.Result{{Existed: true, Old: found.Append(nil)}}})
	return w.Name()
}

// expectSettlement takes the next request for one, and has it done.
func (h *popHost) expectSettlement(try record.TryName, handed bool) collection.Settlement {
	h.t.Helper()
	r, w := h.next()
	if len(w.Settlements) != 1 || w.Settlements[0].Try != try || w.Settlements[0].Handed != handed {
		h.t.Fatalf("got %+v, want a settlement of %v with Handed %v", w, try, handed)
	}
	r.Done(order.Outcome{Results: []record.Result{{Old: []byte{1}}}})
	return w.Settlements[0]
}

func TestAPopInDoubtIsReleasedUnderAnIDToo(t *testing.T) {
	h := startPopHost(t)
	c := h.dial()
	c.send("ATOLL.ONCE id BLPOP jobs 0")
	try, w := h.next()
	try.Done(order.Outcome{Fate: order.Uncertain})
	c.expect("-UNCERTAIN id...")
	unsettled, _ := h.next()
	unsettled.Done(order.Outcome{Results: []record.Result{{Old: []byte{0}}}})
	if release := h.expectSettlement(w.Name(), false); string(release.Once) != string(record.KeyOfID([]byte("id"))) {
		t.Errorf("the release names the ID %q", release.Once)
	}
}

func TestAReceiptWaitsForTheClientsMachine(t *testing.T) {
	h := startPopHost(t)
	narrow := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}}
	c, job := h.dialWith(&narrow), strings.Repeat("x", 30_000)
	c.send("BLPOP jobs 0")
	try := h.serve(job)
	select {
	case <-h.requests:
		t.Fatal("the node has settled a reply that is still on its way")
	case <-time.After(1200 * time.Millisecond):
	}
	c.expect("[jobs " + job + "]")
	h.expectSettlement(try, true)
}

func TestAStopWaitsForTheLastReceipts(t *testing.T) {
	h := startPopHost(t)
	c := h.dial()
	c.send("BLPOP jobs 0")
	try := h.serve("a")
	c.expect("[jobs a]")
	c.Close()
	h.server.drain()
	if len(h.requests) == 0 {
		t.Fatal("the node has stopped with no receipt")
	}
	h.expectSettlement(try, true)
}
