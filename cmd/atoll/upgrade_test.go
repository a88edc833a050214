package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

// The folder's README says what it holds. A new node must get all of that from it too.
func TestANodeServesTheFolderOfRelease010(t *testing.T) {
	for name, offset := range map[string]string{"now": "0s", "in ten years": "87600h"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			meshtest.Must(t, os.CopyFS(dir, os.DirFS("../../internal/storage/replica/testdata/format4")))
			flags := append([]string{"--secret-file", successorOf(t, "only-for-the-format-4-fixture"),
				"--clock-offset-file", fileWith(t, "offset", offset)}, anyLoopbackPorts...)
			old := serveNode(t, append([]string{"--dir", dir}, flags...)...)
			added := serveNode(t, append([]string{"--dir", t.TempDir(), "--id", "new", "--site", "hq", "--ram-gib", "1", "--seed", old.mesh}, flags...)...)
			eventually(t, "a write", func() bool { return added.Set(t.Context(), "beds", 12, 0).Err() == nil })
			for _, n := range []*servingNode{old, added} {
				eventually(t, "a keeper", func() bool {
					return n.ready() && strings.Contains(n.Info(t.Context(), "atoll").Val(), "atoll_role:keeper")
				})
				expectFormat4(t, n)
			}
		})
	}
}

func expectFormat4(t *testing.T, n *servingNode) {
	u := user{t, n.Options().Addr}
	u.expect("\x00\xff\r\n", "get", "key19", "--raw")
	for _, round := range []int{0, 10} {
		key := func(i int) string { return fmt.Sprint("key", round+i) }
		for i, want := range []string{"plain", "", "126", "won", "kept", "won", "won", ""} {
			if want == "" {
				u.expectFailure("no such key", "get", key(i))
			} else {
				u.expect(want+"\n", "get", key(i))
			}
		}
		for i, want := range map[int]string{3: "won\n  lost: lost", 4: "kept\n  lost: (deleted)", 6: "won\n  lost: 7", 7: "(deleted)\n  lost: lost"} {
			u.expect(key(i)+" = "+want+"\n    written on c at 2027-01-05T", "conflicts", key(i))
		}
		u.expectFailure("has 0 conflicts", "conflicts", "dismiss", key(5))
		if first, err := n.Do(t.Context(), "ATOLL.ONCE", fmt.Sprint("id", round), "INCRBY", key(2), 5).Int(); first != 105 {
			t.Errorf("a repeat on %s gave %d, %v", key(2), first, err)
		}
		if err := n.Do(t.Context(), "ATOLL.ONCE", fmt.Sprint("unused", round), "INCR", key(2)).Err(); !strings.Contains(fmt.Sprint(err), "NOT_SAVED") {
			t.Errorf("a spent ID gave %v", err)
		}
	}
}
