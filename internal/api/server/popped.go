package server

import "atoll/internal/api/guard"

// notePops makes rivals of the pops that have got ahead of a closed client's request, or it would put their members back.
// It reports false while it waits for them to end. After a silence, an earlier pop is none: its app may be putting a job back.
func (c *conn) notePops(f *flight) bool {
	rivals := &c.server.rivals
	if !rivals.PoppedSince(max(f.sent.quietSince, f.sent.by-guard.LeastResend)) || c.justSeenOpen(c.server.backend.Now()) || !c.mayHaveLeft(f) {
		return true
	}
	pending := rivals.NotePops(f.sent.Writer, f.request.Ops, max(f.sent.quietSince, c.sentBy(f)-briefBurst))
	return !pending || c.now >= f.request.Deadline-c.server.hold/2
}
