package server

import (
	"errors"

	"atoll/internal/frontier"
	"atoll/internal/record"
	"atoll/internal/session"
)

// memory is what a connection remembers between commands.
type memory struct {
	taken   session.Token     // the tokens that it took on, and its own ID and floor
	brought frontier.Frontier // what this node must hold for them
	seen    frontier.Frontier // covers all that this node has shown it
	receipt receipt

	authed  bool
	inMulti bool
	name    string
	replays bool // see replayingLibrary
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

// see adds to what the session has seen. The node's own frontier will not do,
// because it shrinks when a cache changes keeper.
func (c *conn) see(more frontier.Frontier) {
	if len(more) > 0 && (len(more) != len(c.seen) || &more[0] != &c.seen[0]) {
		c.seen = more.Union(c.seen) // more itself, as a rule
	}
}

// turn is that of the session's next request.
func (c *conn) turn() session.Turn {
	turn := c.taken.Turn()
	turn.Life = c.server.hold.Milliseconds()
	return turn
}

func (c *conn) token(args [][]byte) {
	if len(args) > 2 {
		c.out.Error(arityError("atoll.session"))
		return
	}
	taken, mesh, process := c.taken, c.server.cfg.Mesh, c.server.process
	if len(args) == 2 {
		more, err := decodeToken(mesh, args[1])
		if err != nil {
			c.out.Error("ERR " + err.Error())
			return
		}
		taken = taken.Join(more)
	}
	token, err := encodeToken(mesh, taken.Join(session.Token{Process: process, There: c.seen}))
	if err != nil {
		c.out.Error("ERR " + err.Error())
		return
	}
	c.taken, c.brought = taken, taken.Need(process)
	c.out.Bulk(token)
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

func decodeToken(mesh uint32, token []byte) (session.Token, error) {
	seen, from, err := session.Parse(token)
	if err == nil && from != mesh {
		err = session.ErrOtherMesh
	}
	return seen, err
}
