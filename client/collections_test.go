package client_test

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestCollections(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		ctx, p := t.Context(), meshtest.Prefix(t)
		gives := func(want string) func(any, error) {
			return func(got any, err error) {
				if t.Helper(); err != nil || fmt.Sprint(got) != want {
					t.Errorf("got %v, %v; want %s", got, err, want)
				}
			}
		}
		meshtest.Must(t, errors.Join(c.SetFields(ctx, p+"h", map[string]string{"lead": "Ana", "radio": "4"}), c.SetScore(ctx, p+"z", "b", 1.5), c.SetScore(ctx, p+"z", "a", 2),
			c.SetPosition(ctx, p+"g", "ana", -76.3, 36.85), c.SetPosition(ctx, p+"g", "bo", -76.2, 36.9)))
		gives("7")(c.AddToField(ctx, p+"h", "radio", 3))
		gives("Ana")(c.Field(ctx, p+"h", "lead"))
		gives("1")(c.DeleteFields(ctx, p+"h", "lead", "none"))
		gives("map[radio:7]")(c.Fields(ctx, p+"h"))
		gives("3")(c.AddMembers(ctx, p+"s", "c", "b", "a"))
		gives("1")(c.RemoveMembers(ctx, p+"s", "b"))
		gives("[a c]")(c.Members(ctx, p+"s"))
		gives("[b a]")(c.Between(ctx, p+"z", math.Inf(-1), math.Inf(1)))
		gives("[ana]")(c.Near(ctx, p+"g", -76.31, 36.855, 2000))
		gives("map[]")(c.GetMany(ctx, p+"h"))
		if _, err := c.Field(ctx, p+"h", "lead"); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a missing field gives %v", err)
		}
		if _, err := c.Get(ctx, p+"h"); !errors.Is(err, client.ErrWrongType) {
			t.Errorf("GET of a hash gives %v", err)
		}

		var events []string
		steps := [][]any{{"PING"}, {"HSET", p + "h", "lead", "Bo"}, {"HDEL", p + "h", "lead", "radio"}}
		for event, err := range c.Watch(ctx, p+"h") {
			meshtest.Must(t, err)
			if events = append(events, fmt.Sprint(event.Kind, event.Type, event.Value)); len(events) > len(steps) {
				break
			}
			_, err = c.Do(ctx, steps[len(events)-1]...)
			meshtest.Must(t, err)
		}
		gives(fmt.Sprintf("[%dhash %d %[1]dhash %[3]d]", client.Changed, client.Synced, client.Deleted))(events, nil)
	})
}
