// An app whose calls each have a deadline. It prints the seconds at which writes were saved.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"atoll/client"
)

func main() {
	c, err := client.New(client.Options{Addrs: os.Args[2:]})
	if err != nil {
		log.Fatal(err)
	}
	began := time.Now()
	repeat := func(limit time.Duration, write func(context.Context) error) {
		for time.Since(began) < 25*time.Second {
			ctx, cancel := context.WithTimeout(context.Background(), limit)
			err := write(ctx)
			fmt.Printf("%.2f %v\n", time.Since(began).Seconds(), err)
			cancel()
			time.Sleep(20 * time.Millisecond)
		}
	}
	if os.Args[1] == "bulk" {
		positions := map[string]string{}
		for team := range 200 {
			positions[fmt.Sprint("team:", team)] = "pier"
		}
		repeat(500*time.Millisecond, func(ctx context.Context) error { return c.MSet(ctx, positions) })
		return
	}
	var workers sync.WaitGroup
	for worker := range 64 {
		n := 0
		workers.Go(func() {
			repeat(250*time.Millisecond, func(ctx context.Context) error {
				n++
				return c.Set(ctx, fmt.Sprint("unit:", worker, ":", n%50), "pier")
			})
		})
	}
	workers.Wait()
}
