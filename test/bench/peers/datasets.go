package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

// A dataset is loaded once, before the first feature that needs it. Every value follows from its name, so a read has one right reply.
type dataset struct {
	size int
	add  func(c *caller, i int)
	then func(c *caller) // or nil
}

var noise = sync.OnceValue(func() string {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
	text, rng := make([]byte, 1<<24), rand.New(rand.NewPCG(1, 1))
	for i := range text {
		text[i] = letters[rng.IntN(len(letters))]
	}
	return string(text)
})

func valueOf(i, bytes int) string { return noise()[i*7919%(len(noise())-bytes):][:bytes] }

// named gives names that sort by their numbers.
func named(prefix string, i int) string {
	digits := []byte("00000000")
	for at := len(digits) - 1; i > 0; at, i = at-1, i/10 {
		digits[at] = '0' + byte(i%10)
	}
	return prefix + string(digits)
}

func member(i int) string { return named("m", i) }

// listed is a reply with something for each number from first on.
func listed(first, count int, each func(i int) string) string {
	all := make([]string, count)
	for i := range all {
		all[i] = each(first + i)
	}
	return strings.Join(all, " ")
}

func stringsOf(prefix string, size, bytes int) *dataset {
	return &dataset{size: size, add: func(c *caller, i int) { c.want("OK", "SET", named(prefix, i), valueOf(i, bytes)) }}
}

// membersOf gives one key a member for each number.
func membersOf(size int, command, key string, args func(i int) []any) *dataset {
	return &dataset{size: size, add: func(c *caller, i int) { c.check(between(0, size), append([]any{command, key}, args(i)...)...) }}
}

func entriesOf(key string, size int) *dataset {
	return &dataset{size: size, add: func(c *caller, _ int) { addEntry(c, key) }}
}

func addEntry(c *caller, key string, options ...any) {
	c.check(items(1, "1"), append(append([]any{"XADD", key}, options...), "*", "what", valueOf(0, 32))...)
}

func (d *dataset) load(e *entrance) error {
	const round = 256
	c, err := dialCaller(e)
	if err != nil {
		return err
	}
	defer c.close()
	for first := 0; first < d.size && c.flush(); first += round {
		for i := first; i < min(first+round, d.size); i++ {
			d.add(c, i)
		}
	}
	if c.flush() && d.then != nil {
		d.then(c)
	}
	if !c.save() && c.err == nil {
		return fmt.Errorf("%s has refused a part of the data", e.name)
	}
	return c.err
}

// staleFor is how long another node may be without a write, and still answer.
const staleFor = 2 * time.Second
