package server

import (
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// page answers the next request for held jobs with one, which was taken at some time.
func (h *popHost) page(from, job string, stamp int64, next []byte) {
	h.t.Helper()
	r, w := h.next()
	if w.Errand != collection.ListHeld || string(w.From) != from {
		h.t.Fatalf("got %+v, want the page from %q", w, from)
	}
	held := collection.HeldMember(record.TypeList, collection.Member{Value: []byte(job)}, record.Write{Stamp: stamp})
	found := collection.Found{Members: []collection.Member{held}, Next: next}
	r.Done(order.Outcome{Results: []record.Result{{Status: record.Skipped, Old: found.Append(nil)}}})
}

func TestPoppedGivesAllItsPagesOrNone(t *testing.T) {
	h := startPopHost(t)
	c := h.dial()
	c.send("ATOLL.POPPED jobs")
	h.page("", "old", 1, []byte("p"))
	h.page("p", "new", 3, []byte("q"))
	h.page("q", "mid", 2, nil)
	c.expect("[[n1 :3 new] [n1 :2 mid] [n1 :1 old]]")

	c.send("ATOLL.POPPED jobs")
	h.page("", "old", 1, []byte("p"))
	lost, _ := h.next()
	lost.Done(order.Outcome{Fate: order.Uncertain})
	c.expect("-TRYAGAIN...")
}
