// Twenty go-redis clients count and announce, each time on a new key, and repeat after TRYAGAIN. It prints the keys that were confirmed.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, publishes, end := context.Background(), os.Args[2] == "publish", time.Now().Add(9*time.Second)
	var workers sync.WaitGroup
	for w := range 20 {
		time.Sleep(11 * time.Millisecond)
		workers.Go(func() {
			r := redis.NewClient(&redis.Options{Addr: os.Args[1]})
			for i := 0; time.Now().Before(end); {
				key := fmt.Sprintf("count:%d:%d", w, i)
				_, err := r.TxPipelined(ctx, func(tx redis.Pipeliner) error {
					if tx.Incr(ctx, key); publishes {
						tx.Publish(ctx, "news", key)
					}
					return nil
				})
				if err != nil && strings.HasPrefix(err.Error(), "TRYAGAIN") {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				if i++; err == nil {
					fmt.Println(key)
				}
			}
		})
	}
	workers.Wait()
}
