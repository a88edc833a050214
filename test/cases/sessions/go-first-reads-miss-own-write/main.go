// An app that saves a value, and then starts a new client on another node. Arguments: the readers, and the two addresses.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"atoll/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, readers, missed := context.Background(), must(strconv.Atoi(os.Args[1])), 0
	for i := range 10 {
		want := strconv.Itoa(i)
		first := must(client.New(client.Options{Addrs: os.Args[2:3]}))
		must(0, first.Set(ctx, "beds", want))
		first.Close()

		second := must(client.New(client.Options{Addrs: os.Args[3:4]}))
		var all sync.WaitGroup
		var old atomic.Bool
		for range readers {
			all.Go(func() {
				if must(second.Get(ctx, "beds")) != want {
					old.Store(true)
				}
			})
		}
		if all.Wait(); old.Load() {
			missed++
		}
		second.Close()
		time.Sleep(200 * time.Millisecond)
	}
	fmt.Println(missed)
}
