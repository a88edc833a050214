package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestAStreamThatLostToAnotherTypeIsRestored(t *testing.T) {
	m := meshtest.Start(t)
	clients := map[string]*client.Client{}
	for _, node := range []string{meshtest.Cache, "camp-1"} {
		c, err := client.New(client.Options{Addrs: m.Addrs(node)})
		meshtest.Must(t, err)
		defer c.Close()
		clients[node] = c
	}
	base, camp := clients[meshtest.Cache], clients["camp-1"]
	do := func(c *client.Client, command ...any) string {
		t.Helper()
		reply, err := c.Do(t.Context(), command...)
		meshtest.Must(t, err)
		return fmt.Sprint(reply)
	}
	losers := func(key string) []client.Conflict {
		list, err := base.Conflicts(t.Context(), key)
		meshtest.Must(t, err)
		return list
	}
	winners := map[string][]any{"text": {"SET", "text", "won"}, "hash": {"HSET", "hash", "f", "won"},
		"by-hand": {"SET", "by-hand", "won"}, "begun-again": {"SET", "begun-again", "won"}, "stock": {"ATOLL.STOCK", "stock", "camp", 1}}
	m.Split(t)
	firstID, pending := map[string]string{}, map[string]string{}
	for key := range winners {
		firstID[key] = do(base, "XADD", key, "*", "n", "a")
		do(base, "XGROUP", "CREATE", key, "g", 0)
		do(base, "XREADGROUP", "GROUP", "g", "Ana", "STREAMS", key, ">")
		do(base, "XDEL", key, do(base, "XADD", key, "*", "n", "removed"))
		do(base, "XADD", key, "*", "n", "b")
		pending[key] = do(base, "XPENDING", key, "g")
	}
	time.Sleep(200 * time.Millisecond) // the islands' clocks may differ by a message's delay
	for _, command := range winners {
		do(camp, command...)
	}
	m.Fault(t, "{do: heal}")
	for key := range winners {
		meshtest.Await(t, key+" to lose its stream", func() bool { return do(base, "TYPE", key) != "stream" })
	}

	cli := user{t, m.Addr(meshtest.Cache)}
	cli.expectFailure("now a stock", "conflicts", "restore-stream", "stock")
	delete(winners, "stock")
	do(base, "DEL", "by-hand", "begun-again")
	do(base, "XADD", "begun-again", "*", "n", "c")
	for key := range winners {
		if key != "by-hand" {
			cli.expect("Restored.", "conflicts", "restore-stream", key)
		}
		for _, row := range losers(key) {
			if key == "by-hand" {
				do(base, "ATOLL.RESTORE", key, row.Version)
			}
		}
		cli.expectFailure("has no stream", "conflicts", "restore-stream", key)
		if key != "begun-again" {
			do(base, "XADD", key, "*", "n", "c")
		}
		for cursor, want := range map[string]int{"0": 3, firstID[key]: 2} {
			got := map[string]int{}
			meshtest.Await(t, key+"'s reader to get every entry", func() bool {
				entries, err := base.NextEntries(t.Context(), key, cursor, 1)
				meshtest.Must(t, err)
				for _, e := range entries {
					cursor = e.ID
					got[e.Fields[0].Value]++
				}
				return len(entries) == 0 && len(got) >= want
			})
			if len(got) != want || got["a"] != want-2 || got["b"] != 1 || got["c"] != 1 {
				t.Errorf("%s: a reader of %d entries got %v", key, want, got)
			}
		}
		if got := do(base, "XPENDING", key, "g"); got != pending[key] {
			t.Errorf("%s: its group has %s pending, want %s", key, got, pending[key])
		}
		do(base, "XREADGROUP", "GROUP", "g", "Bo", "STREAMS", key, ">")
		if got := do(base, "XPENDING", key, "g"); !strings.HasSuffix(got, "[[Ana 1] [Bo 2]]]") {
			t.Errorf("%s: its group went on to %s", key, got)
		}
	}
	for _, key := range []string{"text", "hash"} {
		if list := losers(key); len(list) != 1 || list[0].Value != "won" {
			t.Errorf("%s has the conflicts %v", key, list)
		}
	}
}
