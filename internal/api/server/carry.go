package server

import (
	"context"
	"errors"
	"strconv"

	"atoll/internal/island/carry"
)

// A Carrier is a Backend that can merge by file. Its methods block, and are safe to repeat.
// The client chooses an id for each file.
type Carrier interface {
	// CarryOut gives a piece of the file, or no data while that is being made.
	CarryOut(ctx context.Context, id string, piece int64) (_ carry.Progress, data []byte, _ error)
	// CarryIn takes a file's bytes in order. No data ends the file, and then asks how far its merge has come.
	CarryIn(ctx context.Context, id string, offset int64, data []byte) (carry.Progress, error)
}

// ErrCarrierBusy has a client ask again.
var ErrCarrierBusy = errors.New("this node is busy, perhaps with another carry")

var carryCommands = []*command{
	{name: "atoll.carryout", arity: 3, run: (*conn).carryFile, summary: "Gives a piece of a file of all the island's records."},
	{name: "atoll.carryin", arity: 4, run: (*conn).carryFile, summary: "Takes a piece of such a file, and merges it once it is whole."},
}

func (c *conn) carryFile(args [][]byte) {
	place, err := strconv.ParseUint(string(args[2]), 10, 62)
	if err != nil {
		c.out.Error(errSyntax)
		return
	}
	c.leave()
	ctx, cancel := context.WithTimeout(context.Background(), c.server.hold)
	defer cancel()
	var p carry.Progress
	var data []byte
	if carrier := c.server.backend.(Carrier); len(args) == 3 {
		p, data, err = carrier.CarryOut(ctx, string(args[1]), int64(place))
	} else {
		p, err = carrier.CarryIn(ctx, string(args[1]), int64(place), args[3])
	}
	if errors.Is(err, ErrCarrierBusy) {
		c.out.Error("STALE " + err.Error())
		return
	} else if err != nil {
		c.out.Error("ERR " + err.Error())
		return
	}
	if refusal := c.refusalNow(running(args)); refusal != "" && len(data) > 0 {
		c.out.Error(refusal)
		return
	}
	c.out.Array(8)
	for _, text := range []string{string(p.Step), p.Node, p.Site, p.Warning} {
		c.out.Bulk([]byte(text))
	}
	for _, n := range []int64{int64(p.Done), int64(p.Total), int64(p.News)} {
		c.out.Int(n)
	}
	c.out.Bulk(data)
}
