// Watches "pos" for 12 s, and takes the given time over each event. Values are the times at which they were written.
// At the end it reads the key, and takes one more event.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"atoll/client"
)

func main() {
	ctx := context.Background()
	c, err := client.New(client.Options{Addrs: os.Args[2:]})
	if err != nil {
		panic(err)
	}
	work, _ := time.ParseDuration(os.Args[1])
	end, told := time.Now().Add(12*time.Second), 0
	var read client.Entry
	for event, err := range c.Watch(ctx, "pos") {
		switch {
		case err != nil:
			panic(err)
		case event.Kind == client.Interrupted:
			told++
		case event.Kind != client.Changed:
		case read.Exists:
			written, _ := strconv.ParseInt(event.Value, 10, 64)
			fmt.Println(time.Now().UnixMilli()-written, event.Version < read.Version, told)
			return
		case time.Now().After(end):
			if read, err = c.Inspect(ctx, "pos"); err != nil {
				panic(err)
			}
		default:
			time.Sleep(work)
		}
	}
}
