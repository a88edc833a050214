package client_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"atoll/client"
)

func TestValuesAndCounters(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		ctx := t.Context()
		failsWith(t, client.ErrNotFound, errOf(c.Get(ctx, p+"a")))
		must(t, c.Set(ctx, p+"a", "\x00\r\n\xff"))
		is(t, "\x00\r\n\xff")(c.Get(ctx, p+"a"))
		is(t, false)(c.SetIfAbsent(ctx, p+"a", "x"))
		is(t, true)(c.SetIfAbsent(ctx, p+"empty", ""))
		is(t, false)(c.SetIfEqual(ctx, p+"a", "wrong", "x"))
		is(t, true)(c.SetIfEqual(ctx, p+"a", "\x00\r\n\xff", "x"))
		is(t, map[string]string{p + "a": "x", p + "empty": ""})(c.MGet(ctx, p+"a", p+"none", p+"empty"))
		is[int64](t, -3)(c.Add(ctx, p+"n", -3))
		failsWith(t, client.ErrRejected, errOf(c.Add(ctx, p+"a", 1)))
		is[int64](t, 2)(c.Delete(ctx, p+"a", p+"n", p+"none"))
		is[any](t, []any{nil, ""})(c.Do(ctx, "mget", p+"a", []byte(p+"empty")))
		if seen, err := c.Peek(ctx, p+"empty"); err != nil || !seen.Exists || seen.Age < 0 {
			t.Errorf("Peek gave %+v, %v", seen, err)
		}
		if status, err := c.Status(ctx); err != nil || status.Host != "base-0" || status.Members != 7 || !strings.HasSuffix(t.Name(), status.Role) {
			t.Errorf("Status gave %+v, %v", status, err)
		}
	})
}

func TestBulkWritesNameTheKeysThatFailed(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		values := map[string]string{}
		for i := range 2500 {
			values[fmt.Sprint(p, i)] = fmt.Sprint(i)
		}
		for i := range 40 { // more than one reply of a cache can hold
			values[fmt.Sprint(p, "large", i)] = strings.Repeat("v", 64<<10)
		}
		values[p+"bad"] = strings.Repeat("v", 64<<10+1)
		err := c.SetMany(t.Context(), values)
		failsWith(t, client.ErrRejected, err)
		if failed, _ := errors.AsType[*client.BulkError](err); len(*failed) != 1 || (*failed)[p+"bad"] == nil {
			t.Fatal(err)
		}
		got, err := c.GetMany(t.Context(), slices.Collect(maps.Keys(values))...)
		must(t, err)
		if delete(values, p+"bad"); !maps.Equal(got, values) {
			t.Fatalf("read %d values back, which differ from the %d saved", len(got), len(values))
		}
	})
}
