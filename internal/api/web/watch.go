package web

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"time"

	"atoll/client"
	"atoll/internal/api/sheet"
)

const (
	maxWatches = 256 // each takes about 80 KiB, and a cache has 64 MiB
	// A quiet stream gets a comment this often, so that proxies keep it and a lost client is noticed.
	heartbeat = 15 * time.Second
	// stuckAfter ends the stream of a client that takes nothing.
	stuckAfter = time.Minute

	eventsAhead = 16
	burstBytes  = 16 << 10
	burstWait   = 2 * time.Millisecond
)

var errWatches = fmt.Errorf("too many watches: the limit is %d", maxWatches)

// news is one step of a watch, with a token that covers it.
type news struct {
	client.Event
	name  string // of an event that has an entry
	token string
	err   error
}

// watch streams a prefix as server-sent events. An event's ID is a session
// token, so a browser that reconnects never sees a key go back.
func (p *port) watch(w http.ResponseWriter, r *http.Request) error {
	return p.stream(w, r, func(ctx context.Context, c *client.Client) iter.Seq[news] {
		return func(yield func(news) bool) {
			for event, err := range c.Watch(ctx, r.URL.Query().Get("prefix")) {
				if !yield(news{event, "value", c.Token(), err}) {
					return
				}
			}
		}
	})
}

// A source makes the steps of a stream.
type source func(context.Context, *client.Client) iter.Seq[news]

func (p *port) stream(w http.ResponseWriter, r *http.Request, from source) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	steps := make(chan news, eventsAhead)
	go func() {
		defer close(steps)
		if err := p.follow(ctx, r, from, steps); err != nil {
			steps <- news{err: err} // it is the first, so there is room
		}
	}()

	first, open := <-steps
	// Only a fault of the request gets a status: after any but 200, a browser never tries again.
	if !open || first.err != nil && problemOf(first.err).status < http.StatusInternalServerError {
		return first.err
	}
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no")
	if r.Method != http.MethodHead {
		(&stream{w: w, control: http.NewResponseController(w)}).run(first, steps)
	}
	return nil
}

// follow gives an error only if the watch cannot begin.
func (p *port) follow(ctx context.Context, r *http.Request, from source, steps chan<- news) error {
	select {
	case p.watches <- struct{}{}:
		defer func() { <-p.watches }()
	default:
		return errWatches
	}
	c, err := p.connect(r, 0)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Resume(r.Header.Get("Last-Event-ID")); err != nil {
		return err
	}
	for step := range from(ctx, c) {
		select {
		case steps <- step:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

type stream struct {
	w       http.ResponseWriter
	control *http.ResponseController
	unsent  bytes.Buffer
	token   string // the last sent
}

// run writes until the watch or the client ends. An event after a lull leaves at
// once, and those that follow it closely leave together.
func (s *stream) run(first news, steps <-chan news) {
	_ = s.control.SetReadDeadline(time.Time{}) // the server's is for requests that end
	s.unsent.WriteString("retry: 1000\n")
	s.add(first)
	var gathering <-chan time.Time
	for beat, open := time.Tick(heartbeat), true; ; {
		if n := s.unsent.Len(); n >= burstBytes || n > 0 && (gathering == nil || !open) {
			if gathering = time.After(burstWait); s.flush() != nil {
				return
			}
		}
		if !open {
			return
		}
		var next news
		select {
		case next, open = <-steps:
			if open {
				s.add(next)
			}
		case <-gathering:
			gathering = nil
		case <-beat:
			s.unsent.WriteString(":\n\n")
		}
	}
}

func (s *stream) add(n news) {
	name, data := "synced", any(struct{}{})
	switch {
	case n.err != nil:
		name, data = "interrupted", problemOf(n.err)
	case n.Kind != client.Synced:
		name, data = n.name, entry{Pair: sheet.PairOf(n.Key, n.Value, n.Kind == client.Changed && n.Type == ""), Type: n.Type, Version: n.Version}
	}
	if n.token != s.token {
		s.token = n.token
		s.unsent.WriteString("id: " + n.token + "\n")
	}
	s.unsent.WriteString("event: " + name + "\ndata: ")
	_ = json.NewEncoder(&s.unsent).Encode(data) // these types always encode, and on one line
	s.unsent.WriteByte('\n')
}

func (s *stream) flush() error {
	_ = s.control.SetWriteDeadline(time.Now().Add(stuckAfter))
	_, err := s.unsent.WriteTo(s.w)
	return cmp.Or(err, s.control.Flush())
}
