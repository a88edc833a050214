package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"atoll/client"
)

// In these examples, nodes lists a running mesh, and check stops at an error.

func Example() {
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: nodes()})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	check(c.Set(ctx, "beds:north", "12"))
	free, err := c.Add(ctx, "beds:north", -1)
	check(err)
	fmt.Println(free, "beds are free")

	_, err = c.Get(ctx, "beds:south")
	fmt.Println(errors.Is(err, client.ErrNotFound))
	// Output:
	// 11 beds are free
	// true
}

// A token carries a session to another process, on another node.
func ExampleClient_Token() {
	ctx := context.Background()
	here, err := client.New(client.Options{Addrs: nodes()[:1]})
	check(err)
	defer here.Close()
	check(here.Set(ctx, "team:7", "pier"))

	there, err := client.New(client.Options{Addrs: nodes()[1:], Token: here.Token()})
	check(err)
	defer there.Close()
	fmt.Println(there.Get(ctx, "team:7"))
	// Output: pier <nil>
}

func ExampleClient_Watch() {
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: nodes()})
	check(err)
	defer c.Close()
	check(c.Set(ctx, "road:coast", "flooded"))

	for event, err := range c.Watch(ctx, "road:") {
		check(err)
		switch event.Kind {
		case client.Changed:
			fmt.Println(event.Key, "is", event.Value)
		case client.Synced:
			_, err := c.Delete(ctx, "road:coast")
			check(err)
		case client.Interrupted:
			log.Print("the list may be out of date: ", event.Cause)
		case client.Deleted:
			fmt.Println(event.Key, "is clear")
			return
		}
	}
	// Output:
	// road:coast is flooded
	// road:coast is clear
}

func ExampleClient_Scan() {
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: nodes()})
	check(err)
	defer c.Close()
	check(c.SetMany(ctx, map[string]string{"stock:water": "40", "stock:rice": "25", "staff:cook": "2"}))

	for key, err := range c.Scan(ctx, client.Prefix("stock:")) {
		check(err)
		fmt.Println(key)
	}
	// Output:
	// stock:rice
	// stock:water
}

// Changing a value without overwriting another writer of the same island.
func ExampleClient_SetIfVersion() {
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: nodes()})
	check(err)
	defer c.Close()
	check(c.Set(ctx, "needs:pier", "fuel"))

	for saved := false; !saved; {
		entry, err := c.Inspect(ctx, "needs:pier")
		check(err)
		saved, err = c.SetIfVersion(ctx, "needs:pier", entry.Version, entry.Value+", rope")
		check(err)
	}
	fmt.Println(c.Get(ctx, "needs:pier"))
	// Output: fuel, rope <nil>
}

// The three ends of a write.
func ExampleUncertainError() {
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: nodes()})
	check(err)
	defer c.Close()

	_, err = c.Add(ctx, "meals:served", 1)
	if doubt, ok := errors.AsType[*client.UncertainError](err); ok {
		// Do not add again. Keep the ID, and ask until the outcome is not Unknown.
		outcome, _ := c.Outcome(ctx, doubt.ID)
		fmt.Println("so far:", outcome)
	} else if err != nil {
		fmt.Println("not saved, and safe to repeat:", err)
	} else {
		fmt.Println("saved")
	}
	// Output: saved
}
