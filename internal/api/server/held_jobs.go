package server

import (
	"slices"
	"sync/atomic"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// ATOLL.POPPED gets its list from the host in pages, and gives it whole.

func heldOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return append(ops, collection.HeldOp(args[1], nil)), ""
}

var heldList = &wording{'*', func(c *conn, results []record.Result) {
	switch found := foundIn(results[0]); {
	case found.Status != collection.OK:
		c.out.Error("TRYAGAIN the host has not given the whole list")
	case found.Next != nil:
		c.out.Error("ERR the list is too long for a transaction, a script or an ID; send the command alone")
	default:
		slices.SortStableFunc(found.Members, collection.NewestHeldFirst)
		c.out.Array(len(found.Members))
		for _, m := range found.Members {
			by := collection.HeldBy(m)
			c.out.Array(3)
			c.out.Text(c.server.backend.WriterName(by.Writer))
			c.out.Int(c.server.backend.TimeOf(by.Stamp))
			c.out.Bulk(m.Value)
		}
	}
}}

// heldPages is such a list on its way. A connection waits for one at a time.
type heldPages struct {
	found *collection.Found
	done  atomic.Bool
}

// awaitsPages reports whether a call that has landed must wait for the rest of its list. It then puts all in the call's result.
func (c *conn) awaitsPages(k *call) bool {
	f := k.flight
	if k.cmd.reply != heldList || f.outcome.Fate != order.Saved {
		return false
	}
	result := &f.outcome.Results[k.first]
	if c.heldPages == nil {
		pages := &heldPages{found: foundIn(*result)}
		if pages.found.Next == nil {
			return false
		}
		c.heldPages = pages
		go c.server.fetchPages(slices.Clone(k.args[1]), pages, c.sock.wake)
	}
	if !c.heldPages.done.Load() {
		return true
	}
	result.Old, c.heldPages = c.heldPages.found.Append(nil), nil
	return false
}

func (s *Server) fetchPages(key []byte, pages *heldPages, wake func()) {
	outcome := make(chan order.Outcome, 1)
	for all := pages.found; all.Next != nil; {
		s.send([]record.Op{collection.HeldOp(key, all.Next)}, func(o order.Outcome) { outcome <- o })
		if o := <-outcome; o.Fate == order.Saved {
			page := foundIn(o.Results[0])
			all.Members, all.Next = append(all.Members, page.Members...), page.Next
		} else {
			*all = collection.Found{Status: collection.Unsettled}
		}
	}
	pages.done.Store(true)
	wake()
}
