// One Client at its defaults, with no watch. After a line of input it makes four Sets and four Gets:
// together, or one after another if the first argument is "serial". Then it tries one more of each.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"atoll/client"
)

func main() {
	c, err := client.New(client.Options{Addrs: os.Args[2:]})
	if err != nil {
		panic(err)
	}
	try := func(write bool, key string) (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), 7*time.Second)
		defer cancel()
		if write {
			return c.Set(ctx, key, "pier")
		}
		_, err = c.Get(ctx, "beds")
		return err
	}
	if err := try(true, "beds"); err != nil {
		panic(err)
	}
	fmt.Println("ready")
	bufio.NewReader(os.Stdin).ReadString('\n')
	var calls sync.WaitGroup
	for i := range 8 {
		if calls.Go(func() { try(i%2 == 1, fmt.Sprint("team:", i)) }); os.Args[1] == "serial" {
			calls.Wait()
		}
	}
	calls.Wait()
	calls.Go(func() { fmt.Println("Set:", try(true, "team:9")) })
	calls.Go(func() { fmt.Println("Get:", try(false, "")) })
	calls.Wait()
}
