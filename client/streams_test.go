package client_test

import (
	"context"
	"errors"
	"testing"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestFollowGetsEachEntryAndEndsWithItsContext(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		key, words, ids := meshtest.Prefix(t), []string{"fire", "", "\xff 3:out"}, make(chan string, 3)
		ctx, cancel := context.WithTimeout(t.Context(), meshtest.Patience)
		defer cancel()
		add := func(what string) {
			id, _ := c.AddEntry(ctx, key, map[string]string{"what": what, "by": "Ana"})
			ids <- id
		}
		go add(words[0])
		var got []client.StreamEntry
		for e, err := range c.Follow(ctx, key, "") {
			if len(got) == len(words) && errors.Is(err, context.Canceled) {
				break
			} else if err != nil || e.ID != <-ids || e.Field("what") != words[len(got)] {
				t.Fatalf("after %v came %v, %v", got, e, err)
			}
			if got = append(got, e); len(got) < len(words) {
				go add(words[len(got)])
			} else {
				cancel()
			}
		}
		if rest, err := c.Entries(t.Context(), key, got[0].ID, 1); err != nil || len(rest) != 1 || rest[0].ID != got[1].ID {
			t.Errorf("the page after the first entry is %v, %v", rest, err)
		}
	})
}
