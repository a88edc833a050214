package auditor

import (
	"context"
	"time"
)

// observe runs the load until play returns, and then reads the final state.
func (m *mesh) observe(seed uint64, play func(*record)) (*record, error) {
	r := &record{Nodes: m.nodes, Began: m.began, Statuses: make([][]status, len(m.nodes))}
	ctx, stop := context.WithCancel(context.Background())
	l := startLoad(ctx, m, seed)
	l.done.Go(func() {
		for ctx.Err() == nil {
			before := time.Now()
			time.Sleep(10 * time.Millisecond)
			r.Late = max(r.Late, time.Since(before)-10*time.Millisecond)
			r.Drift = max(r.Drift, (time.Since(m.began.Round(0)) - m.now()).Abs())
		}
	})
	for n := range m.nodes {
		l.done.Go(func() { r.Statuses[n] = m.poll(ctx, n) })
	}
	ears := startSubscribers(m)
	ears.watchKeys()
	defer ears.stop()
	play(r)
	stop()
	r.Stopped = m.now()
	l.done.Wait()
	if m.err != nil {
		return nil, m.err
	}
	r.Phases, r.Stops = m.phases, m.stops
	l.finish(r)
	for _, a := range r.Accounts {
		for n := range m.nodes {
			a.call(m, n)
		}
	}
	m.writeOffLostDisks(r)
	m.wait(settle) // the last node to start may still be taking over
	r.Ops = append(r.Ops, m.askAll()...)
	ears.stop()
	r.Streams, r.Subscribers, r.Ops = ears.streams, ears.subscribers, append(r.Ops, ears.reads...)
	r.askNodes(l.clients)
	return r, nil
}
