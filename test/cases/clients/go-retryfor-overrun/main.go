// Makes the given number of Sets at once, with a RetryFor of 4 s. Prints the longest call's seconds.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"atoll/client"
)

func main() {
	c, err := client.New(client.Options{Addrs: os.Args[2:], RetryFor: 4 * time.Second})
	if err != nil {
		panic(err)
	}
	n, _ := strconv.Atoi(os.Args[1])
	var calls sync.WaitGroup
	start := time.Now()
	for i := range n {
		calls.Go(func() { c.Set(context.Background(), fmt.Sprint("team:", i), "pier") })
	}
	calls.Wait()
	fmt.Println(time.Since(start).Seconds())
}
