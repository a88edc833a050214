package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"atoll/internal/data/record"
)

var shareCommands = []*command{
	{name: "atoll.stock", arity: -4, lastKey: 1, kind: write, adds: true, ops: supplyOps, reply: newTotal, summary: "Adds units to sites' shares of a stock, which cannot go below zero."},
	{name: "atoll.take", arity: 3, lastKey: 1, kind: write, adds: true, ops: takeOps, reply: newTotal, summary: "Takes units from a stock."},
	{name: "atoll.put", arity: 3, lastKey: 1, kind: write, adds: true, ops: putOps, reply: newTotal, summary: "Returns units to a stock."},
	{name: "atoll.fillstock", arity: -4, lastKey: 1, kind: write, ops: fillStockOps, reply: tookEffect, summary: "Makes a key that has no value a stock."},
	{name: "atoll.shares", arity: 2, lastKey: 1, kind: write, ops: oneOp(record.Op{Kind: record.ListShares}), reply: shareList, summary: "Lists a stock's shares: site, holder and units."},
	{name: "atoll.reclaim", arity: 3, lastKey: 1, kind: write, ops: oneOp(record.Op{Kind: record.Reclaim}), reply: reclaimed, summary: "Moves a lost node's shares of a stock to this site."},
}

const (
	errIsStock = "WRONGTYPE a stock cannot be set, deleted, renamed or given a deadline, since a site that is cut off could still take its units: use ATOLL.TAKE to empty it"
	errNoStock = "ERR no such stock: make it with ATOLL.STOCK"
)

// wrongTypeFor words a record.WrongType.
func wrongTypeFor(kind record.Kind) string {
	if kind.MovesStock() || kind == record.ListShares {
		return errOtherType
	}
	return errIsStock
}

// Each of these can be an error, so none promises its first byte.
var (
	newTotal  = &wording{'-', func(c *conn, results []record.Result) { c.answerUnits(results[0]) }}
	reclaimed = &wording{'-', func(c *conn, results []record.Result) {
		switch results[0].Status {
		case record.NoShare:
			c.out.Error("ERR that node holds no share of this stock")
		case record.Outdated:
			c.out.Error("ERR that node is in this island, so its shares are not lost")
		default:
			c.answerUnits(results[0])
		}
	}}
	shareList = &wording{'-', func(c *conn, results []record.Result) {
		ledger := record.ReadLedger(results[0].Old)
		c.out.Array(len(ledger))
		for _, share := range ledger {
			c.out.Array(3)
			c.out.Value([]byte(share.Site), true)
			c.out.Value([]byte(share.Node), true)
			c.out.Int(share.Balance())
		}
	}}
)

func (c *conn) answerUnits(r record.Result) {
	switch {
	case r.Status == record.Applied:
		c.out.Int(r.Number)
	case r.Status == record.NoStock:
		c.out.Error("NOSTOCK too few are left")
	case r.Status == record.NoShare && r.Old == nil:
		c.out.Error("NOSHARE the rest is out of reach; see ATOLL.SHARES")
	case r.Status == record.NoShare:
		c.out.Error("ERR site '" + excerpt(r.Old) + "' has no share of this stock, and no node in this island")
	case r.Status == record.Overflow:
		c.out.Error("ERR this stock has had too many units or shares")
	default:
		c.out.Error(errNoStock)
	}
}

// listUnits gives each site and its units in turn, as ATOLL.FILLSTOCK takes them.
func (c *conn) listUnits(bySite map[string]int64) {
	c.out.Array(2 * len(bySite))
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		c.out.Text(site)
		c.out.Int(bySite[site])
	}
}

func parseUnits(arg []byte, least, most int64) (units int64, refusal string) {
	units, ok := record.ParseInt(arg)
	if !ok || units < least || units > most {
		refusal = fmt.Sprintf("%s: give %d to %d units", errNotInteger, least, most)
	}
	return units, refusal
}

func supplyOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return deliveryOps(ops, args, record.Always, record.MaxUnits)
}

func fillStockOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	again := len(args)%2 != 0 && strings.EqualFold(string(args[len(args)-1]), "again")
	if again {
		args = args[:len(args)-1]
	}
	ops, refusal := deliveryOps(ops, args, record.IfAbsent, record.MaxStock)
	if again && refusal == "" {
		ops[len(ops)-1].Again()
	}
	return ops, refusal
}

func deliveryOps(ops []record.Op, args [][]byte, cond record.Cond, most int64) ([]record.Op, string) {
	if len(args)%2 != 0 {
		return nil, arityError(strings.ToLower(string(args[0])))
	}
	var deliveries []record.Delivery
	room := int64(record.MaxStock)
	for rest := args[2:]; len(rest) > 0; rest = rest[2:] {
		units, refusal := parseUnits(rest[1], 0, min(most, room))
		if refusal != "" {
			return nil, refusal
		}
		deliveries, room = append(deliveries, record.Delivery{Site: string(rest[0]), Units: units}), room-units
	}
	op := record.SupplyOp(args[1], deliveries...)
	op.Cond = cond
	return append(ops, op), ""
}

func takeOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	units, refusal := parseUnits(args[2], 1, record.MaxUnits)
	return append(ops, record.Op{Kind: record.Take, Key: args[1], Delta: units}), refusal
}

func putOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	units, refusal := parseUnits(args[2], 1, record.MaxUnits)
	return append(ops, record.PutOp(args[1], units, record.IfPresent)), refusal
}
