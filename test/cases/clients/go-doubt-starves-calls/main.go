// One Client at its defaults. Eight goroutines write all the time, unless the first argument is "quiet".
// After a line of input, new calls start every 100 ms for 9 s. Each prints its wait and its error.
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
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: os.Args[2:]})
	if err != nil {
		panic(err)
	}
	if err := c.Set(ctx, "beds", "1"); err != nil {
		panic(err)
	}
	for i := range 8 {
		go func() {
			for os.Args[1] != "quiet" {
				c.Set(ctx, fmt.Sprint("count:", i), "1")
			}
		}()
	}
	fmt.Println("ready")
	bufio.NewReader(os.Stdin).ReadString('\n')
	var calls sync.WaitGroup
	for i := range 90 {
		calls.Go(func() {
			start := time.Now()
			err := c.Set(ctx, fmt.Sprint("team:", i), "pier")
			fmt.Printf("%.2f %v\n", time.Since(start).Seconds(), err)
		})
		time.Sleep(100 * time.Millisecond)
	}
	calls.Wait()
}
