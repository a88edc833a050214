package sim

import (
	"fmt"

	"atoll/internal/api/server"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

var addScripts = map[record.Type]string{
	record.TypeHash:      "redis.call('HSET', KEYS[1], ARGV[1], ARGV[1])",
	record.TypeSet:       "redis.call('SADD', KEYS[1], ARGV[1])",
	record.TypeSortedSet: "redis.call('ZADD', KEYS[1], ARGV[1], ARGV[1])",
}

const transferScript = `
redis.call('HINCRBY', KEYS[1], ARGV[1], -ARGV[3])
redis.call('HINCRBY', KEYS[1], ARGV[2], ARGV[3])
redis.call('HINCRBY', KEYS[1], 'transfers', 1)`

// auditScript moves an amount between two of three counters. It gives their sum and the ledger's, which must both be 0.
const auditScript = `
redis.call('DECRBY', KEYS[math.random(3)], ARGV[1])
redis.call('INCRBY', KEYS[math.random(3)], ARGV[1])
local function sum(values)
	local total = 0
	for _, n in ipairs(values) do total = total + (n or 0) end
	return total
end
return {sum(redis.call('MGET', unpack(KEYS, 1, 3))), KEYS[4] and sum(redis.call('HMGET', KEYS[4], 'a', 'b', 'c', 'd')) or 0}`

func evalOps(source string, keys int, words ...string) []record.Op {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return server.EvalOps(source, keys, args...)
}

// orScript gives ops, or a script on one key that does the same.
func (w *World) orScript(ops []record.Op, source string, words ...string) []record.Op {
	if w.Scripts && w.oneIn(2) {
		return evalOps(source, 1, words...)
	}
	return ops
}

func (w *World) useScript(m *Machine) {
	if !w.Scripts || !w.oneIn(4) {
		return
	}
	keys, source := []string{"till:1", "till:2", "till:3", ledgerKey}[:3+w.rand.IntN(2)], auditScript
	if w.oneIn(10) { // it is stopped, and must leave no trace
		source = "redis.call('INCR', KEYS[1]) pcall(redis.call, 'HINCRBY', KEYS[4], 'a', 1) string.rep('x', 1e9)"
	}
	m.Write(&order.Request{Ops: evalOps(source, len(keys), append(keys, fmt.Sprint(w.rand.IntN(1e6)))...), Session: w.rand.Uint32(), Done: func(o order.Outcome) {
		if o.Fate == order.Saved && replyOf(o) != "*2\r\n:0\r\n:0\r\n" {
			w.failf("scripts: an audit on %s gave %q", m.ID, replyOf(o))
		}
	}})
}

// replyOf is that of a script, or else why it has none.
func replyOf(o order.Outcome) string {
	if o.Fate != order.Saved {
		return o.Reason.String()
	}
	return string(o.Results[len(o.Results)-1].Old)
}
