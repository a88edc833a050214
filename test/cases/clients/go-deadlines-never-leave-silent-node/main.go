// An app that gives each call a deadline. Arguments: the deadline, then addresses.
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
	if err := c.Set(context.Background(), "beds", "12"); err != nil {
		log.Fatal(err)
	}
	fmt.Println("ready")
	fmt.Scanln()
	calls, served := 0, 0
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), deadline)
		if calls++; calls%2 == 0 {
			err = c.Set(ctx, "beds", "11")
		} else {
			_, err = c.Get(ctx, "beds")
		}
		if cancel(); err == nil {
			served++
		}
	}
	fmt.Println(calls, served, c.Addr() != os.Args[2])
}
