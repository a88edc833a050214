package load

import (
	"slices"

	"atoll/test/drill/check"
)

const (
	minRoamers  = 8   // of a worker; it adds more while all are busy
	maxRoamers  = 256 // past this, the nodes' own clients take the work
	jobsPerStay = 100 // on average
)

// roamer is a client that moves between nodes with its token. It does one job
// at a time. After a move it is on trial: if the new node refuses its first
// command, it goes back with the same token, which is still all that it has seen.
type roamer struct {
	conn    *conn // nil if its node has gone, and its session with it
	node    int   // where it is, or last tried to be
	busy    bool
	token   string // during a trial
	from    int
	lastKey uint32
}

func (r *roamer) onTrial() bool { return r.token != "" }

// idleRoamer takes a roamer for one job, or returns nil. One that needs a new
// session begins it at the given node.
func (w *worker) idleRoamer(node int) *roamer {
	var r *roamer
	for tries := len(w.roamers); r == nil && tries > 0 && len(w.roamers) >= minRoamers; tries-- {
		w.nextRoamer = (w.nextRoamer + 1) % len(w.roamers)
		if next := w.roamers[w.nextRoamer]; !next.busy && (next.conn == nil || next.conn.waiting() == 0) {
			r = next
		}
	}
	if r == nil && len(w.roamers) < min(maxRoamers, w.maxConns*len(w.home)/2) {
		r = new(roamer)
		w.roamers = append(w.roamers, r)
	}
	if r == nil || r.conn == nil && !w.connect(r, node, nil, "") {
		return nil
	}
	r.busy = true
	return r
}

// connect gives a roamer a connection in place of the one that it has.
func (w *worker) connect(r *roamer, node int, session *check.Session, token string) bool {
	c := w.dial(node, session)
	if c == nil {
		return false
	}
	if r.conn != nil {
		w.close(r.conn)
	}
	r.conn, r.node, c.roamer = c, node, r
	if token != "" {
		c.out = appendWords(c.out, "ATOLL.SESSION", token)
		w.push(c, command{purpose: forAdopt})
	}
	return true
}

// release ends a roamer's job. Now and then it asks for its token, to move on.
func (w *worker) release(r *roamer) {
	r.busy = false
	if c := r.conn; c != nil && c.fd >= 0 && !r.onTrial() && len(w.g.Home) > 1 && w.chance.IntN(jobsPerStay) == 0 {
		c.out = appendWords(c.out, "ATOLL.SESSION")
		w.push(c, command{purpose: forToken})
	}
}

// move takes a token to any other node of this generator, whatever lies between them.
func (w *worker) move(c *conn, token reply) {
	if token.kind != kindBulk && token.kind != kindStatus {
		w.oddity(c.node, "ATOLL.SESSION", token)
		return
	}
	r, text := c.roamer, string(token.text)
	home := w.g.Home
	here, _ := slices.BinarySearch(home, c.node)
	to := home[(here+1+w.chance.IntN(len(home)-1))%len(home)]
	if w.connect(r, to, c.session, text) {
		r.token, r.from = text, c.node
		w.log.Moves++
	}
}

// roamerHeard ends a trial at the first answer to a read or a write.
func (w *worker) roamerHeard(r *roamer, op check.Op) {
	switch {
	case op.Outcome != check.Refused:
		r.token, r.lastKey = "", op.Key
	case r.onTrial():
		w.log.RoamingRefusals++
		w.abandon(r.conn)
	}
}

// strand handles the end of a roamer's connection. It goes back if it has a token to go with.
func (w *worker) strand(c *conn) {
	r := c.roamer
	token := r.token
	r.conn, r.token = nil, ""
	if token != "" {
		r.node = r.from
		w.connect(r, r.from, c.session, token)
	}
}
