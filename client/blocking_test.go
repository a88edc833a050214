package client_test

import (
	"context"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestABlockingReadOutlastsTheTimeForAReply(t *testing.T) {
	t.Parallel()
	const replyTimeout = 3 * time.Second
	for name, read := range map[string]func(key string) []any{
		"XREAD": func(key string) []any { return []any{"XREAD", "BLOCK", 0, "STREAMS", key, "$"} },
		"XREADGROUP": func(key string) []any {
			return []any{"xreadgroup", "GROUP", "block", "ana", "block", "60000", "STREAMS", key, ">"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), meshtest.Patience)
			defer cancel()
			key, addrs := meshtest.Prefix(t), nodes()
			c, writer := open(t, client.Options{Addrs: addrs, ReplyTimeout: replyTimeout}), connect(t, addrs...)
			must(t, errOf(c.AddEntry(ctx, key, map[string]string{"n": "old"})))
			must(t, errOf(c.Do(ctx, "XGROUP", "CREATE", key, "block", "$")))
			id := make(chan any, 1)
			time.AfterFunc(replyTimeout+time.Second/2, func() { id <- writer.DoMany(ctx, []any{"XADD", key, "*", "n", "new"})[0].Value })
			replies := c.DoMany(ctx, []any{"XLEN", key}, read(key), []any{"XLEN", key}, []any{"XREAD", "BLOCK", 1000, "STREAMS", key, "$"})
			for i, want := range []any{int64(1), []any{[]any{key, []any{[]any{<-id, []any{"n", "new"}}}}}, int64(2), nil} {
				is(t, want)(replies[i].Value, replies[i].Err)
			}
			if c.Addr() != addrs[0] {
				t.Error("the client has left its node")
			}
		})
	}
}
