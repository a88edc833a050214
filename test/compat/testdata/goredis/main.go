// This program uses an old go-redis at its defaults, as an app would. test/compat/install
// builds it once for each version.
//
//	ADDR transaction PREFIX   prints what a transaction gave, and what commands after it gave
//	ADDR incr N KEY...        pipelines N increments of each key, and prints how many had each outcome
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"
)

func main() {
	r, ctx := newClient(os.Args[1]), context.Background()
	if os.Args[2] == "transaction" {
		transaction(ctx, r, os.Args[3])
		return
	}
	n, err := strconv.Atoi(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	pipe := r.Pipeline()
	for _, key := range os.Args[4:] {
		for range n {
			pipe.Incr(ctx, key)
		}
	}
	began := time.Now()
	commands, _ := pipe.Exec(ctx)
	took, outcomes := time.Since(began), map[string]int{}
	for _, command := range commands {
		if err := command.Err(); err == nil {
			outcomes["saved"]++
		} else {
			outcomes[strings.TrimSuffix(strings.Fields(err.Error())[0], ":")]++
		}
	}
	fmt.Println(outcomes["saved"], outcomes["UNCERTAIN"], outcomes["TRYAGAIN"], took.Milliseconds())
}

func transaction(ctx context.Context, r *client, p string) {
	for range 20 {
		r.MSet(ctx, p+"a", "A", p+"b", "B")
		spoilt := r.TxPipeline() // none of it may run, and the replies must stay in step
		spoilt.Incr(ctx, p+"n")
		spoilt.Do(ctx, "NOPE")
		spoilt.Get(ctx, p+"a")
		if _, err := spoilt.Exec(ctx); !strings.HasPrefix(fmt.Sprint(err), "EXECABORT") {
			log.Fatal("a spoilt transaction gave ", err)
		}
		tx := r.TxPipeline()
		read := tx.Get(ctx, p+"a")
		tx.Get(ctx, p+"a")
		tx.Incr(ctx, p+"n")
		_, err := tx.Exec(ctx)
		fmt.Println(err, read.Val(), r.Get(ctx, p+"b").Val(), r.Del(ctx, p+"n").Val())
	}
}
