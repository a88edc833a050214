package client_test

import (
	"fmt"
	"testing"

	"atoll/client"
)

func TestATransactionGivesEachCommandItsReply(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		ctx := t.Context()
		replies, err := c.Transact(ctx, []any{"DECRBY", p + "a", 5}, []any{"INCRBY", p + "b", 5}, []any{"INCRBY", p + "b", "x"}, []any{"MGET", p + "a", p + "b"})
		must(t, err)
		failsWith(t, client.ErrRejected, replies[2].Err)
		is(t, "-5 5 [-5 5]")(fmt.Sprint(replies[0].Value, replies[1].Value, replies[3].Value), nil)
		failsWith(t, client.ErrRejected, errOf(c.Transact(ctx, []any{"DEL", p + "a"}, []any{"NOSUCH"})))
		is(t, "-5")(c.Get(ctx, p+"a"))
	})
}

func TestAScriptGivesItsReplyOrItsError(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		ctx, keys := t.Context(), []string{p + "a"}
		reply, err := c.Eval(ctx, "return {redis.call('INCRBY', KEYS[1], ARGV[1]), 'x'}", keys, 5)
		is(t, "[5 x]")(fmt.Sprint(reply), err)
		failsWith(t, client.ErrRejected, errOf(c.Eval(ctx, "redis.call('INCR', KEYS[1]) return {err='TRYAGAIN later'}", keys)))
		failsWith(t, client.ErrRejected, errOf(c.Eval(ctx, "redis.call('INCR', KEYS[1]) while true do end", keys)))
		is(t, "6")(c.Get(ctx, p+"a"))
	})
}

func TestATransactionPublishes(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		var heard []string
		for m, err := range c.Subscribe(t.Context(), p) {
			if must(t, err); m.Subscribed {
				is(t, []client.Reply{{Value: "OK"}, {Value: int64(1)}})(c.Transact(t.Context(), []any{"SET", p, 1}, []any{"PUBLISH", p, "with a write"}))
				is(t, []client.Reply{{Value: int64(1)}})(c.Transact(t.Context(), []any{"PUBLISH", p, "alone"}))
			} else if heard = append(heard, m.Payload); len(heard) == 2 {
				break
			}
		}
		is(t, []string{"with a write", "alone"})(heard, nil)
	})
}
