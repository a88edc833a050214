// An app that writes one key every 10 ms. Every tenth call has a deadline that ends before its answer.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"atoll/client"
)

func main() {
	c, err := client.New(client.Options{Addrs: os.Args[2:]})
	if err != nil {
		log.Fatal(err)
	}
	for n := 1; ; n++ {
		limit := time.Minute
		if n%10 == 0 && os.Args[1] == "cancels" {
			limit = time.Millisecond
		}
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		_ = c.Set(ctx, "team:7", "base")
		cancel()
		time.Sleep(10 * time.Millisecond)
	}
}
