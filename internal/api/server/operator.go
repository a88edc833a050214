package server

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"atoll/internal/data/status"
)

// An Operator is a Backend that also takes an operator's commands. Its methods
// block, so these commands hold up their own connection.
type Operator interface {
	// Forget retires an absent node, and reports whether that is news. lost also writes off its folder.
	Forget(ctx context.Context, node string, lost bool) (bool, error)
	// Report describes the mesh.
	Report(ctx context.Context) (*status.Status, error)
}

var operatorCommands = []*command{
	{name: "atoll.forget", arity: -2, run: (*conn).forget, summary: "Stops the mesh from missing a retired node."},
	{name: "atoll.mesh", arity: 1, run: (*conn).mesh, summary: "Describes the whole mesh, as JSON."},
}

func (c *conn) mesh(args [][]byte) {
	c.leave()
	ctx, cancel := context.WithTimeout(context.Background(), c.server.hold)
	defer cancel()
	report, err := c.server.backend.(Operator).Report(ctx)
	var text []byte
	if err == nil {
		text, err = json.Marshal(report)
	}
	if err != nil {
		c.out.Error("STALE " + err.Error())
		return
	}
	if refusal := c.refusalNow(running(args)); refusal != "" {
		c.out.Error(refusal)
		return
	}
	c.out.Bulk(text)
}

func (c *conn) forget(args [][]byte) {
	lost := len(args) == 3 && strings.EqualFold(string(args[2]), "lost")
	if len(args) > 2 && !lost {
		c.out.Error(errSyntax)
		return
	}
	c.leave()
	ctx, cancel := context.WithTimeout(context.Background(), c.server.hold)
	defer cancel()
	switch changed, err := c.server.backend.(Operator).Forget(ctx, string(args[1]), lost); {
	case errors.Is(err, context.DeadlineExceeded):
		c.out.Error("UNCERTAIN forget this node has not saved it in time; it is safe to send again")
	case err != nil:
		c.out.Error("ERR cannot forget '" + excerpt(args[1]) + "': " + err.Error())
	default:
		c.out.Int(int64(bit(changed)))
	}
}
