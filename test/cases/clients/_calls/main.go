// One Client at its defaults. The first argument names what it does, and the others are its nodes. It prints a line for each result.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"atoll/client"
)

func main() {
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: os.Args[2:], User: os.Getenv("APP_USER"), Password: os.Getenv("APP_PASSWORD")})
	if err != nil {
		panic(err)
	}
	if os.Args[1] != "hurried" {
		_, err = c.Size(ctx)
	}
	fmt.Println("ready", err)
	bufio.NewScanner(os.Stdin).Scan()
	switch os.Args[1] {
	case "set":
		fmt.Println("result", c.Set(ctx, "beds", "99"))
	case "sets":
		fmt.Println("result", c.DoMany(ctx, []any{"SET", "other", "1"}, []any{"SET", "beds", "99"})[1].Err)
	case "transact":
		_, err := c.Transact(ctx, []any{"SET", "beds", "99"}, []any{"PUBLISH", "alerts", "beds"})
		fmt.Println("result", err)
	case "hurried":
		served := 0
		for range 20 {
			short, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
			if _, err := c.Get(short, "beds"); err == nil {
				served++
			}
			cancel()
		}
		fmt.Println("served", served)
	case "fields":
		fields, err := c.Fields(ctx, "ward")
		fmt.Println("result", len(fields), err)
	case "subscribe":
		for m, err := range c.Subscribe(ctx, "alerts") {
			fmt.Println("message", m.Subscribed, m.Payload, err)
		}
	case "mirror":
		for e, err := range c.Watch(ctx, "ward:") {
			var fields map[string]string
			for e.Kind == client.Changed && (fields == nil || err != nil) {
				fields, err = c.Fields(ctx, e.Key)
			}
			fmt.Println("event", e.Kind, e.Key, len(fields), err)
		}
	case "follow":
		for e, err := range c.Follow(ctx, "log", "$") {
			fmt.Println("entry", e.Field("n"), err)
		}
	}
}
