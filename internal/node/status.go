package node

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/data/status"
	"atoll/internal/role/cache"
)

const (
	// surveyWait is how long a status waits for other sites' figures. Late ones show in the next.
	surveyWait = 500 * time.Millisecond
	loopWait   = 2 * time.Second
	probeWait  = time.Second
)

var errStuck = errors.New("the node's mesh side is not responding")

// An observer is the node as operators see it.
type observer struct {
	backend
	version  string
	started  time.Time
	traffic  *meter.History
	turn     chan struct{} // held while a question is in the loop's inbox, which has no bound of its own
	stopping atomic.Bool   // it takes no more commands
	transfer transfer
}

func newObserver(b backend, version string) *observer {
	return &observer{backend: b, version: version, started: time.Now().UTC().Truncate(time.Millisecond), turn: make(chan struct{}, 1)}
}

// Describe asks the loop for the node's status.
func (o *observer) Describe(ctx context.Context) (*status.Status, error) {
	answer := make(chan *status.Status, 1)
	s, err := ask(ctx, o, loopWait, answer, func(now time.Duration) { answer <- o.Node.Describe(now, time.Now().UTC()) })
	if err != nil {
		return nil, err
	}
	s.Version, s.Started, s.Traffic = o.version, o.started, o.traffic.Recent(time.Now())
	s.Serving = s.Serving && o.Unready() == ""
	if own := o.Store(); own != nil {
		stats := own.Stats()
		s.Store = &status.Store{Keys: stats.Keys, Tombstones: stats.Tombstones, Bytes: stats.Bytes}
	}
	if err := *o.loop.seedErr.Load(); err != nil {
		s.Obstacles = append(s.Obstacles, strings.Split(err.Error(), "\n")...)
	}
	s.AddWaiting(o.traffic.MeanWait(meter.Write))
	s.Warnings = status.WarningsOf(s)
	return s, nil
}

// Report is Describe, after a moment for other sites to report their links and merges.
func (o *observer) Report(ctx context.Context) (*status.Status, error) {
	done, patience := make(chan struct{}), surveyWait
	if deadline, ok := ctx.Deadline(); ok { // the rest is for Describe
		patience = min(patience, time.Until(deadline)/2)
	}
	_, _ = ask(ctx, o, patience, done, func(now time.Duration) { o.Node.Survey(now, func() { close(done) }) })
	return o.Describe(ctx)
}

// Unready says why the node refuses reads, or is "" if it serves them.
func (o *observer) Unready() string {
	switch {
	case o.stopping.Load():
		return "the node is stopping"
	case o.Hopeless():
		return "this node is alone"
	case !o.Serving(o.Now()):
		return "no recent proof of freshness"
	case o.Store() != nil:
		return ""
	}
	return o.probe()
}

// probe reads a key, and returns the refusal. Only so can a cache learn that its keeper is behind.
func (o *observer) probe() string {
	answer := make(chan string, 1)
	refusal, err := ask(context.Background(), o, loopWait, answer, func(now time.Duration) {
		o.Node.Read(now, &cache.Read{Keys: [][]byte{[]byte("\x00ready")}, Deadline: now + probeWait, Done: func(a cache.Answer) { answer <- a.Refusal.String() }})
	})
	if err != nil {
		return err.Error()
	}
	return refusal
}

// ask runs question on the loop, and waits for its answer.
func ask[T any](ctx context.Context, o *observer, patience time.Duration, answer <-chan T, question func(now time.Duration)) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for turn := o.turn; ; turn = nil {
		select {
		case turn <- struct{}{}:
			o.loop.post(func(now time.Duration) { question(now); <-o.turn })
		case a := <-answer:
			return a, nil
		case <-ctx.Done():
			return none, errStuck
		}
	}
}
