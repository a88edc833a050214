package auditor

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"
)

// floodBatch increments, with their padding, are about 1.5 s of a link in an overload.
const floodBatch = 4000

// overload has two nodes of each site write far more than the links carry, while play runs.
func (s storm) overload(play func()) {
	s.narrow(map[string]float64{"radio": 6, "ridge": 6}, func() {
		ctx, stop := context.WithCancel(context.Background())
		var floods sync.WaitGroup
		var clients []*client
		for _, n := range []int{hq[2], hq[6], north[1], north[4], south[1], south[2]} {
			c := &client{mesh: s.mesh, node: n}
			clients = append(clients, c)
			floods.Go(func() { c.flood(ctx) })
		}
		s.wait(settle)
		play()
		s.wait(3 * time.Second)
		stop()
		floods.Wait()
		for _, c := range clients {
			s.scripted = append(s.scripted, c.ops...)
		}
	})
}

// flood pipelines increments of its own counter. An op stands for a run of them with one kind of answer.
func (c *client) flood(ctx context.Context) {
	defer c.close()
	key, padding := fmt.Sprint("flood:", c.mesh.serial.Add(1)), make([]byte, 250)
	for tick := time.Tick(200 * time.Millisecond); ctx.Err() == nil; <-tick {
		if !c.connect() {
			continue
		}
		for range floodBatch {
			rand.Read(padding)
			c.conn.queue("SET", "padding:"+key, string(padding))
			c.conn.queue("INCR", key)
		}
		sent := op{Session: c.session, Node: c.node, Cmd: "incr", Key: key, Units: 1, Start: c.mesh.now(), Dialed: c.dialed}
		c.conn.flush()
		var last *op
		for left := int64(floodBatch); left > 0 && c.conn != nil; left-- {
			o := sent
			_, _ = c.conn.read() // a failure shows in the next
			if r, err := c.conn.read(); err == nil {
				o.take(r)
			} else {
				o.Status, o.Error, o.Units = lost, err.Error(), left
				c.close()
			}
			if o.End = c.mesh.now(); last != nil && last.Status == o.Status && (!o.saved() || bits(o.Value) == bits(last.Value)+1) {
				o.Units += last.Units
				*last = o
			} else {
				last, c.ops = &o, append(c.ops, &o)
			}
		}
	}
}

// flooded checks that each total has every increment that was saved before it, and none that was refused.
func (c *checker) flooded(k *key) {
	var least, most int64
	for _, o := range slices.Concat(k.ops, c.withFinal(k, "get")) {
		if o.live() {
			most += o.Units
		}
		if o.Status == ok {
			c.expect("overload", least+o.Units <= bits(o.Value) && bits(o.Value) <= most, "not from", least+o.Units, "to", most, o)
			least = bits(o.Value)
		}
	}
}
