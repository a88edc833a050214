// Twenty go-redis clients at their defaults add one to new keys for 24 s. Argument: the address.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	var all sync.WaitGroup
	var calls, twice atomic.Int64
	end := time.Now().Add(24 * time.Second)
	for app := range 20 {
		all.Go(func() {
			r := redis.NewClient(&redis.Options{Addr: os.Args[1]})
			for n := 0; time.Now().Before(end); n++ {
				if calls.Add(1); r.Incr(context.Background(), fmt.Sprint(app, ":", n)).Val() > 1 {
					twice.Add(1)
				}
				time.Sleep(rand.N(20 * time.Millisecond))
			}
		})
	}
	all.Wait()
	fmt.Println(calls.Load(), twice.Load())
}
