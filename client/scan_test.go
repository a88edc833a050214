package client_test

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func collect(keys iter.Seq2[string, error]) (all []string, _ error) {
	for key, err := range keys {
		if err != nil {
			return all, err
		}
		all = append(all, key)
	}
	return all, nil
}

func TestScansTakeAPrefixLiterallyAndMoveBetweenNodes(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		ctx, prefix, values := t.Context(), p+`[a]*?\`, map[string]string{}
		for i := range 2300 {
			values[fmt.Sprint(prefix, i)] = "v"
		}
		must(t, c.SetMany(ctx, values))
		must(t, c.Set(ctx, p+`abc\1`, "not under the prefix"))
		want := slices.Sorted(maps.Keys(values))
		is(t, want)(collect(c.Scan(ctx, client.Prefix(prefix))))
		if size, err := c.Size(ctx); err != nil || size <= 2300 {
			t.Errorf("Size gave %d, %v", size, err)
		}

		m, _ := meshtest.Calm()
		var got []string
		for cursor, turn := "0", 0; turn == 0 || cursor != "0"; turn++ {
			next := open(t, client.Options{Addrs: []string{m.Nodes()[turn%7].RESP}, Token: c.Token()})
			keys, after, err := next.ScanPage(ctx, cursor, client.Prefix(prefix), 300)
			must(t, err)
			got, cursor = append(got, keys...), after
		}
		is(t, want)(got, nil)
		_, _, err := c.ScanPage(ctx, "nonsense", "*", 10)
		failsWith(t, client.ErrRejected, err)
	})
}

func TestWritesByVersion(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, key string) {
		ctx := t.Context()
		is(t, client.Entry{})(c.Inspect(ctx, key))
		must(t, c.Set(ctx, key, "1"))
		first, err := c.Inspect(ctx, key)
		must(t, err)
		is(t, true)(c.SetIfVersion(ctx, key, first.Version, "2"))
		is(t, false)(c.SetIfVersion(ctx, key, first.Version, "3"))
		is(t, false)(c.DeleteIfVersion(ctx, key, first.Version))
		second, err := c.Inspect(ctx, key)
		is(t, "2")(second.Value, err)
		is(t, true)(c.DeleteIfVersion(ctx, key, second.Version))
		failsWith(t, client.ErrNotFound, errOf(c.Get(ctx, key)))
	})
}

func TestConflictsAreListedRestoredAndDismissed(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	base, camp := patient(t, m.Addr(meshtest.Cache)), patient(t, m.Addr("camp-1"))
	m.Split(t)
	must(t, camp.MSet(ctx, map[string]string{"a": "camp", "b": "camp", "c": "camp"}))
	must(t, base.MSet(ctx, map[string]string{"a": "base", "b": "base"}))
	m.Fault(t, "{do: heal}")
	must(t, base.Resume(camp.Token()))
	is(t, []string{"a", "b"})(collect(base.Conflicted(ctx, "*")))
	for key, settle := range map[string]func(context.Context, string, string) (bool, error){"a": base.Restore, "b": base.Dismiss} {
		winner, err := base.Inspect(ctx, key)
		is(t, 1)(winner.Conflicts, err)
		losers, err := base.Conflicts(ctx, key)
		is(t, 1)(len(losers), err)
		is(t, [][]client.Conflict{{}, losers})(base.ConflictsMany(ctx, "c", key))
		loser := losers[0]
		if loser.Value == winner.Value || !loser.Exists || loser.Node[:4] != loser.Value || time.Since(loser.Time).Abs() > time.Hour {
			t.Fatalf("%+v lost to %+v", loser, winner)
		}
		is(t, true)(settle(ctx, key, loser.Version))
		is(t, map[string]string{"a": loser.Value, "b": winner.Value}[key])(base.Get(ctx, key))
	}
	is(t, false)(base.Dismiss(ctx, "c", "nonsense"))

	// Each plain restore keeps what it replaces, here a write that its caller has not seen.
	replaced, err := base.Conflicts(ctx, "a")
	is(t, 1)(len(replaced), err)
	seen, err := base.Inspect(ctx, "a")
	must(t, err)
	must(t, base.Set(ctx, "a", "newer"))
	is(t, false)(base.RestoreIfVersion(ctx, "a", seen.Version, replaced[0].Version))
	is(t, true)(base.Restore(ctx, "a", replaced[0].Version))
	is(t, replaced[0].Value)(base.Get(ctx, "a"))
	replaced, err = base.Conflicts(ctx, "a")
	is(t, 1)(len(replaced), err)
	is(t, "newer")(replaced[0].Value, nil)
	seen, err = base.Inspect(ctx, "a")
	must(t, err)
	is(t, true)(base.RestoreIfVersion(ctx, "a", seen.Version, replaced[0].Version))
	is(t, []string(nil))(collect(base.Conflicted(ctx, "a")))
	is(t, []string(nil))(collect(base.Conflicted(ctx, "b")))
}

func TestAScanThatChangesNodesPassesDeletedKeys(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		ctx := t.Context()
		must(t, c.MSet(ctx, map[string]string{p + "1": "v", p + "2": "v", p + "3": "v"}))
		is(t, any(int64(2)))(c.Do(ctx, "DEL", p+"1", p+"2"))
		m, _ := meshtest.Calm()
		var got []string
		for cursor, turn := "0", 0; turn == 0 || cursor != "0" && turn < 6; turn++ {
			next := open(t, client.Options{Addrs: []string{m.Nodes()[turn].RESP}, Token: c.Token()})
			keys, after, err := next.ScanPage(ctx, cursor, client.Prefix(p), 1)
			must(t, err)
			got, cursor = append(got, keys...), after
		}
		is(t, []string{p + "3"})(got, nil)
	})
}

func TestAHistoryTooLargeForOneReplyIsReadWhole(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, key string) {
		ctx := t.Context()
		for i := range 41 {
			is(t, any(int64(1)))(c.Do(ctx, "ATOLL.REPLACE", key, fmt.Sprintf("%060000d", i)))
		}
		losers, err := c.Conflicts(ctx, key)
		is(t, 40)(len(losers), err)
		is(t, []client.Dump{{Key: key, Value: fmt.Sprintf("%060000d", 40), Exists: true, Conflicts: losers}})(c.DumpMany(ctx, key))
		for i, loser := range losers {
			is(t, true)(loser.Value == fmt.Sprintf("%060000d", 39-i), nil)
		}
	})
}
