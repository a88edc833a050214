package client_test

import (
	"errors"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestAListIsAQueue(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, key string) {
		ctx := t.Context()
		is(t, int64(3))(c.Push(ctx, key, "a", "b", "c"))
		is(t, "a")(c.Pop(ctx, key))
		is(t, []string{"b", "c"})(c.Items(ctx, key, 0, -1))
		is[any](t, []any{key, []any{"c", "b"}})(c.Do(ctx, "BLMPOP", 30, 1, key, "RIGHT", "COUNT", 2))
		is[any](t, nil)(c.Do(ctx, "BRPOP", key, 0.01))
		if _, err := c.Pop(ctx, key); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("an empty list gave %v", err)
		}
	})
}

func TestAwaitPopOutlastsTheTimeForAReply(t *testing.T) {
	t.Parallel()
	const replyTimeout = 3 * time.Second
	ctx, key, addrs := t.Context(), meshtest.Prefix(t), nodes()
	c, producer := open(t, client.Options{Addrs: addrs, ReplyTimeout: replyTimeout}), connect(t, addrs...)
	pushed := make(chan error, 1)
	time.AfterFunc(replyTimeout+time.Second/2, func() { pushed <- errOf(producer.Push(ctx, key, "job")) })
	from, item, err := c.AwaitPop(ctx, key+"other", key)
	is(t, [2]string{key, "job"})([2]string{from, item}, errors.Join(err, <-pushed))
	if c.Addr() != addrs[0] {
		t.Error("the client has left its node")
	}
}
