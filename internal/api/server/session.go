package server

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
)

// memory is what a connection remembers between commands.
type memory struct {
	taken    session.Token     // the tokens that it took on, and its own ID and floor
	firstID  uint64            // the ID that a token would get, if it has none yet
	brought  frontier.Frontier // what this node must hold for them
	seen     frontier.Frontier // covers all that this node has shown it
	ceiling  int64             // of its writes, once it has asked for one
	doubted  int64             // the highest floor that its own writes have left
	joined   int64             // see session.Turn
	resumed  bool              // it has taken on a token
	meshName uint32            // of its last token, since the Go client takes a change for another mesh
	receipt  receipt

	// These tell a session that two apps are using from one that has moved; see wentOn.
	outOfTurn   bool          // a write has been refused so, since the app last went on
	retries     int           // of such writes, since one was saved
	refusedAt   time.Duration // the first of those
	sharedUntil time.Duration

	floorAt   time.Duration // see awaitsFloor
	repliedAt time.Duration
	usedAt    time.Duration // of the last reply that its client has gone on from

	login
	tx *transaction // from WATCH or MULTI on, as far as the parser has got
	labels
}

// A receipt says who saved a write.
type receipt struct{ epoch, host, standby string }

// holdsToken reports whether this node holds all that the session saw elsewhere.
// Ask for each command: a node holds less once it has given up its copy.
func (c *conn) holdsToken() bool {
	return len(c.brought) == 0 || c.server.backend.Held().Covers(c.brought)
}

// awaitsToken reports whether writes must wait here for the session's token.
// With no store they take it along, and the backend judges.
func (c *conn) awaitsToken() bool { return !c.holdsToken() && c.server.backend.Store() != nil }

// finalIfLost makes a refusal final if no retry can work, since the session's token names writes that are gone.
func (c *conn) finalIfLost(refusal string) string {
	passing := strings.HasPrefix(refusal, "STALE ") || strings.HasPrefix(refusal, "TRYAGAIN ")
	if lost := c.server.cfg.Lost; passing && lost != nil && !c.holdsToken() && lost(c.brought) {
		return "ERR " + phrase.LostToken + ", from before the mesh was recovered: drop it, and connect again"
	}
	return refusal
}

// see adds to what the session has seen. The node's own frontier will not do,
// because it shrinks when a cache changes keeper.
func (c *conn) see(more frontier.Frontier) {
	if len(more) > 0 && (len(more) != len(c.seen) || &more[0] != &c.seen[0]) {
		c.seen = more.Union(c.seen) // more itself, as a rule
	}
}

// turn is that of the session's next request.
func (c *conn) turn(ops []record.Op) session.Turn {
	turn := order.TurnOf(c.taken, ops)
	turn.Life, turn.Ceiling = c.server.hold.Milliseconds(), c.ceiling
	switch {
	case c.machine == 0 && !c.resumed: // an HTTP request with no token cannot have moved
		turn.Session = 0
	case c.ceiling == 0 && c.joined != 0:
		turn.Since = max(c.joined, c.server.backend.MeshTime(c.usedAt))
		fallthrough
	default:
		turn.Joined, turn.Shared = c.joined, c.now < c.sharedUntil
	}
	if turn.Session == 0 { // it may yet take a token and move, and must then know these writes from other apps'
		turn.Author = uint32(record.AuthorOf(c.sessionID(), c.server.cfg.Node))
	}
	return turn
}

// sharedFor is how long it is believed that two apps are using a session.
const sharedFor = 5 * time.Second

// wentOn comes with input that follows the last reply. If the client has taken that, it has not left this connection.
// An app that stays, and is overtaken by its session again and again, has handed its token to another.
func (c *conn) wentOn() {
	if c.joined == 0 || c.ceiling != 0 && !c.outOfTurn || c.sock.delivered() < c.sock.sent {
		return
	}
	if c.usedAt = c.repliedAt; c.outOfTurn {
		if c.outOfTurn, c.retries = false, c.retries+1; c.retries > 1 {
			c.sharedUntil = c.now + sharedFor
		}
	}
}

// noteTurn takes in how a write has ended. One that was slow may have been refused for that alone.
func (c *conn) noteTurn(k *call, o *order.Outcome) {
	if o.Fate == order.Saved {
		c.retries = 0
	} else if o.Reason.Code == refusal.TooLate && c.now-k.arrived < c.server.hold*3/4 {
		if !c.outOfTurn {
			c.outOfTurn, c.refusedAt = true, c.now
		} else if k.arrived-c.refusedAt > c.server.hold/2 { // its pipeline never runs dry, so wentOn does not come
			c.usedAt, c.refusedAt = c.refusedAt, c.now
		}
	}
}

// turnAt is the latest turn that a request can have, if it has reached the loop by then.
func (c *conn) turnAt(now time.Duration, ops []record.Op) session.Turn {
	turn := c.turn(ops)
	turn.At = c.server.backend.MeshTime(now)
	turn.Ceiling = turn.At + turn.Span()
	return turn
}

func (c *conn) token(args [][]byte) {
	if len(args) > 2 {
		c.out.Error(arityError("atoll.session"))
		return
	}
	mesh := cmp.Or(c.meshName, c.server.cfg.Mesh.Token())
	// IFLOST keeps a write that a lost connection left unanswered below the session's next; that gain was not measured. A
	// client must ask for it, since it has to keep the token. Use it in any client that moves a session between nodes, as
	// the Go client does. See journal/decisions/session-order.md.
	if len(args) == 2 && named(args[1], "iflost") {
		c.tokenIfLost(mesh)
		return
	}
	taken, process := c.taken, c.server.process
	if len(args) == 2 {
		more, from, err := session.Parse(args[1])
		if err == nil && from != c.server.cfg.Mesh.Token() && !c.server.cfg.Renamed {
			err = session.ErrOtherMesh
		}
		if err != nil {
			c.out.Error("ERR " + err.Error())
			return
		}
		var explained bool
		if more, explained = more.Checked(c.server.cfg.Mesh.ID(), taken.Seal, c.server.bestTime(c.now)); !explained {
			c.out.Error(errTokenAhead)
			return
		}
		// A pooled connection serves one session after another. A token from before
		// there were IDs must lead to the same one on every node.
		if more.ID != taken.ID {
			taken.Left = nil
		}
		taken, mesh = taken.Join(more), from
		taken.ID = cmp.Or(more.ID, session.NewID(more.Process))
	} else {
		taken.ID = c.sessionID()
	}
	meshTime := c.server.backend.MeshTime(c.now)
	taken = taken.Aged(meshTime).UsedAt(uint32(c.server.cfg.Node), process, meshTime)
	if taken.IsBurdened() {
		taken = c.dropSettled(taken, meshTime)
	}
	taken = c.sealed(taken)
	token, err := encodeToken(mesh, taken.Join(session.Token{Process: process, There: c.seen}))
	if err != nil {
		c.out.Error("ERR " + err.Error())
		return
	}
	c.taken, c.brought, c.joined = taken, taken.Need(process), meshTime
	c.resumed, c.meshName = c.resumed || len(args) == 2, mesh
	c.firstRead.spared = len(taken.There)+len(taken.Elsewhere) > 0
	c.out.Bulk(token)
}

// dropSettled takes out of a token the doubts of writes that can no longer turn up. They are all below its Floor, and so below any later doubt.
func (c *conn) dropSettled(t session.Token, meshTime int64) session.Token {
	settled := t.Settled(min(c.server.backend.Status().TurnedUp, meshTime-session.MaxLife.Milliseconds()))
	if !slices.Equal(settled.Overwrites, t.Overwrites) {
		c.see(c.server.backend.Seen()) // the session must not go on in an island that lacks them
	}
	return settled
}

// tokenIfLost sets a ceiling for the connection's next writes, and gives a token whose
// floor is above it. An app that gets no answer to them is then as safe as after UNCERTAIN.
func (c *conn) tokenIfLost(mesh uint32) {
	c.taken.ID, c.ceiling = c.sessionID(), c.server.ceilingAt(c.now)
	c.taken.Seal = c.sealed(session.Token{Floor: c.ceiling, Seal: c.taken.Seal}).Seal // an old client keeps only the ordinary token's
	c.out.Bulk(c.sealed(c.taken.IfLost(c.ceiling).AttemptedAny()).WithWait(c.waitFor(c.taken.Floor)).Text(mesh))
}

// Ceiling is the greatest stamp of a write that has come by now, unless its floor is higher.
func (s *Server) Ceiling() int64 { return s.ceilingAt(s.backend.Now()) }

func (s *Server) ceilingAt(now time.Duration) int64 {
	return s.backend.MeshTime(now) + session.Turn{Life: s.hold.Milliseconds()}.Span()
}

// sessionID is the one that the connection's token has, or will have.
func (c *conn) sessionID() uint64 {
	if c.firstID == 0 {
		c.firstID = session.NewID(rand.Uint64())
	}
	return cmp.Or(c.taken.ID, c.firstID)
}

func (c *conn) lastReceipt([][]byte) {
	if c.receipt == (receipt{}) {
		c.out.Null()
		return
	}
	c.out.Map(3)
	c.textField("epoch", c.receipt.epoch)
	c.textField("host", c.receipt.host)
	c.textField("standby", c.receipt.standby)
}

// A token must fit in an argument, or no node could take it on.
const maxTokenBytes = record.MaxValueBytes

var errTokenTooLarge = errors.New("session token too large")

func encodeToken(mesh uint32, seen session.Token) ([]byte, error) {
	token := seen.Text(mesh)
	if len(token) > maxTokenBytes {
		return nil, errTokenTooLarge
	}
	return token, nil
}
