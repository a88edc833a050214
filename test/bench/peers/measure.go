package main

import (
	"fmt"
	"sync"
)

const deep = 32

// An entrance is a node to which clients connect.
type entrance struct {
	name string
	pid  int
	ways []dialer // to write; each is tried, and the fastest counts

	addr, http string
	valkey     bool
	leader     *entrance // which orders its writes
}

type result struct {
	entrance
	figures []figure
}

type figure struct {
	label string
	value float64
}

// measure gives a result for each of a cluster's entrances.
func measure(c *cluster, o *options, k *keys) (results []*result, err error) {
	for _, e := range c.entrances {
		results = append(results, &result{entrance: e})
	}
	row := func(label string, take func(entrance) (float64, error)) {
		for _, r := range results {
			if err != nil || o.only != nil && !o.only.MatchString(label) {
				return
			}
			var value float64
			if value, err = take(r.entrance); err != nil {
				err = fmt.Errorf("%s: %w", label, err)
			} else {
				fmt.Fprintf(c.progress, "%s: %s: %.0f\n", r.name, label, value)
			}
			r.figures = append(r.figures, figure{label, value})
		}
	}
	write := func(clients, depth int, sum summary) func(entrance) (float64, error) {
		return func(e entrance) (float64, error) {
			return load{clients, depth, client.write}.best(c.ctx, e.ways, o, k, sum)
		}
	}
	read := func(depth int) func(entrance) (float64, error) {
		return func(e entrance) (float64, error) {
			return load{o.readers, depth, client.read}.best(c.ctx, e.ways[:1], o, k, perSecond)
		}
	}
	memory := func(field string) func(entrance) (float64, error) {
		return func(e entrance) (float64, error) { return memoryMiB(e.pid, field) }
	}

	if err := fill(c.ctx, c.entrances[0].ways[0], k); err != nil {
		return nil, fmt.Errorf("fill: %w", err)
	}
	row("resident MiB, just filled", memory("VmRSS"))
	row("saved writes/s", write(o.writers, 1, perSecond))
	row("saved writes/s, 32 deep", write(o.writers, deep, perSecond))
	row("processor ns of a write, 32 deep", func(e entrance) (float64, error) {
		before := processorTime(e.pid)
		waits, err := load{o.writers, deep, client.write}.run(c.ctx, e.ways[len(e.ways)-1], &options{length: o.length}, k)
		return float64(processorTime(e.pid)-before) / float64(max(len(waits), 1)*deep), err
	})
	row("one writer's p50, us", write(1, 1, medianMicros))
	row("reads/s", read(1))
	row("reads/s, 32 deep", read(deep))
	row("resident MiB, peak", memory("VmHWM"))
	rest := sync.OnceFunc(func() { _ = sleep(c.ctx, o.rest) }) // an interrupt ends the process too
	row("resident MiB, at rest", func(e entrance) (float64, error) {
		rest()
		return memoryMiB(e.pid, "VmRSS")
	})
	return results, err
}
