package server

import (
	"context"
	"errors"
)

// An Operator is a Backend that also takes an operator's commands. Its methods
// block, so these commands hold up their own connection.
type Operator interface {
	// Forget retires an absent node, and reports whether that is news.
	Forget(ctx context.Context, node string) (bool, error)
}

var operatorCommands = []*command{
	{name: "atoll.forget", arity: 2, run: (*conn).forget, summary: "Stops the mesh from missing a retired node."},
}

func (c *conn) forget(args [][]byte) {
	ctx, cancel := context.WithTimeout(context.Background(), c.server.hold)
	defer cancel()
	switch changed, err := c.server.backend.(Operator).Forget(ctx, string(args[1])); {
	case errors.Is(err, context.DeadlineExceeded):
		c.out.Error("UNCERTAIN forget this node has not saved it in time; it is safe to send again")
	case err != nil:
		c.out.Error("ERR cannot forget '" + excerpt(args[1]) + "': " + err.Error())
	default:
		c.out.Int(int64(bit(changed)))
	}
}
