//go:build ignore

// Reads one key for 10 s through a new client, with a deadline for each call.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"atoll/client"
)

func main() {
	deadline, err := time.ParseDuration(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Options{Addrs: os.Args[2:]})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	var calls, served int
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), deadline)
		value, _ := c.Do(ctx, "GET", "beds")
		cancel()
		if calls++; value == "12" {
			served++
		}
	}
	fmt.Println(calls, served)
}
