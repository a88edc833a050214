package server

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/record"
)

// A proxy that has held a write and its app's close looks just like a script that closes its side and waits. Both are refused
// if their machine has surely overwritten the key during the silence. Otherwise they run, and
// what they replace stays as a conflict, if the app can have saved it meanwhile.

// overwrittenInSilence reports whether a connection that is still open has set or deleted a key while a proxy may have held the request.
func (c *conn) overwrittenInSilence(f *flight) bool {
	return f.sent.silence() >= briefBurst && slices.ContainsFunc(f.request.Ops, func(op record.Op) bool {
		rival, at := c.server.rivals.Last(f.sent.Writer, &op)
		set, deleted := c.server.rivals.Overwrote(f.sent.Writer, &op, f.sent.quietSince)
		return at > f.sent.quietSince && (set || deleted) && c.server.isOpen(rival)
	})
}

// awaitsProxy gives a proxy a moment to pass on the close behind a write, if that would undo one of its machine's.
func (c *conn) awaitsProxy(f *flight) bool {
	return f.contested && f.sent.silence() >= briefBurst && !c.hungUp && (c.ceiling == 0 || c.caller() != nil) && c.server.backend.Now() < f.sent.by+farewellPoll
}

// spared says which values a request that is starting must keep.
func (c *conn) spared(f *flight) record.Spared {
	since, own := c.heldSince(f)
	if since == 0 {
		return record.Spared{}
	}
	if f.sent.opening {
		c.look()
	}
	if caller := c.caller(); !c.hungUp && !c.sock.ended.Load() && (caller == nil || !caller.hungUp()) {
		return record.Spared{}
	}
	return record.Spared{Since: c.server.backend.MeshTime(since), OwnNodes: own}
}

// heldSince is the earliest that the app can have made its next write, if a proxy or its node has held this one, or else 0.
// own reports that none of the connection's earlier requests is as late.
func (c *conn) heldSince(f *flight) (since time.Duration, own bool) {
	silent := f.sent.silence() >= briefBurst
	if silent {
		since, own = f.sent.quietSince+briefBurst, f.sent.first
	} else if f.gone { // that write may be on another node
		since = c.sentBy(f)
	}
	for i := range f.request.Ops {
		if c.server.rivals.MayReplace(f.sent.Writer, &f.request.Ops[i], f.sent.by) {
			since, own = min(cmp.Or(since, f.sent.by), f.sent.by-briefBurst), true
		}
	}
	for i := 0; i < len(f.request.Ops) && (f.contested || f.sent.opening); i++ {
		// A proxy may connect only once it passes the write on. A rival that has closed too is rather the last of a series of scripts.
		rival, at := c.server.rivals.Last(f.sent.Writer, &f.request.Ops[i])
		meanwhile, justBefore := at > f.sent.quietSince, f.sent.opening && at > f.sent.by-c.server.hold
		if at != 0 && (meanwhile && silent || (meanwhile || justBefore) && c.server.isOpen(rival)) {
			since, own = min(cmp.Or(since, at), at-briefBurst), true // the host's clock may be a little behind
		}
	}
	return since, own
}

// isOpen reports whether a connection's client may yet send more.
func (s *Server) isOpen(id int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.conns[id]
	return c != nil && !c.sock.ended.Load()
}
