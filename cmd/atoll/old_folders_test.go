package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

// The folder's three peers never come, and no command waits for them.
func TestAnOldFolderHonoursItsTokenAndTakesDeadlines(t *testing.T) {
	for _, name := range []string{"format4-final", "format5"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, path, dir := t.Context(), "../../internal/storage/replica/testdata/"+name, t.TempDir()
			read := func(ending string) string {
				data, err := os.ReadFile(path + ending)
				meshtest.Must(t, err)
				return string(data)
			}
			meshtest.Must(t, os.CopyFS(dir, os.DirFS(path)))
			meshtest.Must(t, os.Remove(dir+"/settings.json")) // its ports were those of another machine
			meshtest.Must(t, os.RemoveAll(dir+"/settings.json.spare"))
			flags := append([]string{"--secret-file", fileWith(t, "secret", read("/secret")), "--site", "a"}, anyLoopbackPorts...)
			old := serveNode(t, append([]string{"--dir", dir, "--id", "a-0", "--ram-gib", "32"}, flags...)...)
			added := serveNode(t, append([]string{"--dir", t.TempDir(), "--id", "new", "--ram-gib", "1", "--seed", old.mesh}, flags...)...)
			for _, n := range []*servingNode{old, added} {
				eventually(t, "a keeper", func() bool {
					return n.ready() && strings.Contains(n.Info(ctx, "atoll").Val(), "atoll_role:keeper")
				})
				session := n.Conn()
				defer session.Close()
				meshtest.Must(t, session.Do(ctx, "ATOLL.SESSION", strings.TrimSpace(read(".token"))).Err())
				if got, err := session.Get(ctx, "key18").Result(); got != "restored" {
					t.Errorf("with the token, key18 is %q, %v", got, err)
				}
				u := user{t, n.Options().Addr}
				u.expect(read(".values"), "export", "-", "--format", "csv")
				u.expect(read(".conflicts"), "conflicts", "--json")
			}

			u := user{t, old.Options().Addr}
			u.await("Yet to be upgraded: a-1, b-0, b-1.", "status")
			eventually(t, "a deadline", func() bool { return added.Expire(ctx, "key12", time.Hour).Val() })
			if got := added.Get(ctx, "key12").Val(); got != "126" || added.TTL(ctx, "key12").Val() < time.Minute {
				t.Errorf("key12 is %q, for %v", got, added.TTL(ctx, "key12").Val())
			}
		})
	}
}
