package auditor

import (
	"bufio"
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"time"
)

// The wait before a stream that has ended is opened again.
const redial = 300 * time.Millisecond

// An item is one thing that a stream gave. Kind is value, synced, set, stale, fresh or message.
type item struct {
	At                  time.Duration
	Kind                string
	Key, Value, Version string `json:",omitempty"`
}

// A stream is one watch or subscription, from its request to its end.
type stream struct {
	Node         int
	Kind, Prefix string // Kind is watch, events (over HTTP), subscription or messages
	Start, End   time.Duration
	Ending       string // the error's first word, or LOST; empty if it outlasted the run
	NoLogin      bool   // over HTTP, its node could not confirm the login, so it never began
	Items        []item

	warnings []item // the stale and fresh ones
}

// listeners keep five streams open on each node.
type listeners struct {
	mesh   *mesh
	ctx    context.Context
	cancel func()
	done   sync.WaitGroup

	mu                   sync.Mutex
	streams, subscribers []*stream
	reads                []*op
}

// startSubscribers opens only the subscriptions to messages.
func startSubscribers(m *mesh) *listeners {
	l := &listeners{mesh: m}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	for n, node := range m.nodes {
		l.done.Go(func() { l.keep(stream{Node: n, Kind: "messages", Prefix: channel}, node.Resp, l.hear) })
	}
	return l
}

// watchKeys opens the others.
func (l *listeners) watchKeys() {
	for n, node := range l.mesh.nodes {
		heard := make(chan item)
		l.done.Go(func() { l.keep(stream{Node: n, Kind: "watch", Prefix: "once:"}, node.Resp, l.watch) })
		l.done.Go(func() { l.keep(stream{Node: n, Kind: "watch", Prefix: "reg:"}, node.Resp, l.watch) })
		l.done.Go(func() { l.keep(stream{Node: n, Kind: "events", Prefix: "cas:"}, node.HTTP, l.events) })
		l.done.Go(func() {
			defer close(heard)
			l.keep(stream{Node: n, Kind: "subscription", Prefix: "once:"}, node.Resp, func(c *conn, s *stream) { l.subscribe(c, s, heard) })
		})
		l.done.Go(func() { l.readBack(n, heard) })
	}
}

func (l *listeners) stop() {
	l.cancel()
	l.done.Wait()
}

// keep opens a stream again whenever it ends.
func (l *listeners) keep(model stream, addr string, follow func(*conn, *stream)) {
	for ; l.ctx.Err() == nil; time.Sleep(redial) {
		c, err := l.mesh.nodes[model.Node].dial(addr)
		if err != nil {
			continue
		}
		release := context.AfterFunc(l.ctx, func() { c.Close() })
		s := model
		s.Start, s.Ending = l.mesh.now(), lost
		follow(c, &s)
		if s.End = l.mesh.now(); !release() {
			s.Ending = ""
		}
		c.Close()
		l.mu.Lock()
		if s.Kind == "messages" {
			l.subscribers = append(l.subscribers, &s)
		} else {
			l.streams = append(l.streams, &s)
		}
		l.mu.Unlock()
	}
}

// pushes sends a command, in RESP3 on every other node, and hands over each list that follows.
func pushes(c *conn, s *stream, take func([]string), command ...string) {
	if s.Node%2 == 1 {
		c.do("HELLO", "3")
	}
	r, err := c.do(command...)
	for c.SetDeadline(time.Time{}); err == nil; r, err = c.read() {
		if r.failed {
			s.Ending, _, _ = strings.Cut(r.text, " ")
			return
		}
		take(append(r.texts(), "", "", "", ""))
	}
}

func (l *listeners) watch(c *conn, s *stream) {
	pushes(c, s, func(f []string) {
		s.Items = append(s.Items, item{l.mesh.now(), f[0], f[1], f[2], f[3]})
	}, "ATOLL.WATCH", s.Prefix)
}

func (l *listeners) subscribe(c *conn, s *stream, heard chan<- item) {
	const channel = "__keyspace@0__:"
	pushes(c, s, func(f []string) {
		it := item{At: l.mesh.now(), Kind: f[3], Key: strings.TrimPrefix(f[2], channel)}
		if f[0] == "psubscribe" {
			it = item{At: it.At, Kind: "synced"}
		}
		if s.Items = append(s.Items, it); it.Kind == "set" && len(s.Items)%4 == 0 {
			select {
			case heard <- it:
			default:
			}
		}
	}, "PSUBSCRIBE", channel+s.Prefix+"*")
}

// readBack reads the keys of some notifications on the node that gave them.
func (l *listeners) readBack(n int, heard <-chan item) {
	c := &client{mesh: l.mesh, node: n}
	defer c.close()
	var last time.Duration
	for it := range heard {
		if it.At-last > redial/2 {
			c.close() // after a silence, it may lead to a process that has since died
		}
		last = it.At
		if c.connect() {
			c.send(false, &op{Cmd: "get", Key: it.Key, Heard: it.At})
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reads = append(l.reads, c.ops...)
}

func (l *listeners) events(c *conn, s *stream) {
	request, _ := http.NewRequest("GET", "http://"+c.RemoteAddr().String()+"/v1/watch?prefix="+s.Prefix, nil)
	r, err := c.ask(request)
	if err != nil {
		return
	}
	c.SetDeadline(time.Time{})
	var data struct{ Code, Message, Key, Value, Version string }
	if r.StatusCode != http.StatusOK {
		json.NewDecoder(r.Body).Decode(&data)
		s.Ending, s.NoLogin = data.Code, data.Code == tryAgain && strings.Contains(data.Message, "present users")
		return
	}
	kind := ""
	for lines := bufio.NewScanner(r.Body); lines.Scan(); {
		switch field, text, _ := strings.Cut(lines.Text(), ": "); field {
		case "event":
			kind = text
		case "data":
			data.Key, data.Value, data.Version = "", "", ""
			if json.Unmarshal([]byte(text), &data) != nil {
				return
			}
			if kind == "interrupted" {
				s.Ending = data.Code
				return
			}
			s.Items = append(s.Items, item{l.mesh.now(), kind, data.Key, data.Value, data.Version})
		}
	}
}
