package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	atoll "atoll/client"
)

// A worker is one client of a feature.
type worker struct {
	round func() (done int, err error) // done is 0 if any of it was refused
	close func()
}

// commandWorker sends depth operations in each round.
func commandWorker(e *entrance, p pace, op func(*caller)) (worker, error) {
	c, err := dialCaller(e)
	if err != nil {
		return worker{}, err
	}
	return worker{close: c.close, round: func() (int, error) {
		c.refused = false
		for range p.depth {
			op(c)
		}
		if p.writes && !c.save() || !c.flush() {
			return 0, c.err
		}
		return p.depth, nil
	}}, nil
}

// otherWays are the features that are no plain commands. Where Valkey has no such thing, it gets the command that does the same.
func otherWays(keys *dataset) []feature {
	single, singleWrites := pace{64, 1, false}, pace{64, 1, true}
	get := func(c *caller) {
		i := rand.IntN(keys.size)
		c.want(valueOf(i, 64), "GET", named("key:", i))
	}
	set := func(c *caller) {
		i := rand.IntN(keys.size)
		c.want("OK", "SET", named("key:", i), valueOf(i, 64))
	}
	way := func(name string, p pace, plain func(*caller), open func(e *entrance, writes bool) (call, func(), error)) feature {
		return feature{name: name, pace: p, data: keys, worker: func(e *entrance) (worker, error) {
			if e.valkey {
				return commandWorker(e, p, plain)
			}
			do, closeIt, err := open(e, p.writes)
			return worker{close: closeIt, round: func() (int, error) {
				i := rand.IntN(keys.size)
				return 1, do(named("key:", i), valueOf(i, 64))
			}}, err
		}}
	}
	return []feature{
		way("Go client, Get", single, get, throughClient),
		way("Go client, Set", singleWrites, set, throughClient),
		way("HTTP GET", single, get, throughHTTP),
		way("HTTP PUT", singleWrites, set, throughHTTP),
		{name: "A new connection's GET", pace: pace{1, 1, false}, data: keys, worker: func(e *entrance) (worker, error) {
			return worker{close: func() {}, round: func() (int, error) {
				w, err := commandWorker(e, single, get)
				if err != nil {
					return 0, err
				}
				defer w.close()
				return w.round()
			}}, nil
		}},
		{name: "PUBLISH to 10", pace: pace{8, 16, false}, worker: publisher},
	}
}

// A call writes a value, or reads and compares it.
type call func(key, value string) error

func sameValue(key, got, want string) error {
	if got != want {
		return fmt.Errorf("%s has %.100q, and should have %q", key, got, want)
	}
	return nil
}

func throughClient(e *entrance, writes bool) (call, func(), error) {
	c, err := atoll.New(atoll.Options{Addrs: []string{e.addr}})
	return func(key, value string) error {
		if writes {
			return c.Set(context.Background(), key, value)
		}
		got, err := c.Get(context.Background(), key)
		if err != nil {
			return err
		}
		return sameValue(key, got, value)
	}, func() { c.Close() }, err
}

func throughHTTP(e *entrance, writes bool) (call, func(), error) {
	web := &http.Client{Transport: new(http.Transport), Timeout: answerWait}
	return func(key, value string) error {
		method, query, body, answer := http.MethodGet, "?raw", "", value
		if writes {
			method, query, body, answer = http.MethodPut, "", value, ""
		}
		request, err := http.NewRequest(method, "http://"+e.http+"/v1/keys/"+key+query, strings.NewReader(body))
		if err != nil {
			return err
		}
		reply, err := web.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		got, err := io.ReadAll(reply.Body)
		if err != nil || reply.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("%s gave %s: %.100s %v", method, reply.Status, got, err)
		}
		return sameValue(key, string(got), answer)
	}, web.CloseIdleConnections, nil
}

// publisher has a channel of its own. An operation is a message that has reached all ten subscribers.
func publisher(e *entrance) (worker, error) {
	const subscribers, depth = 10, 16
	var callers []*caller
	channel := named("channel:", fresh())
	w := worker{close: func() {
		for _, c := range callers {
			c.close()
		}
	}}
	for i := range 1 + subscribers {
		c, err := dialCaller(e)
		if err == nil {
			if callers = append(callers, c); i > 0 {
				c.want("subscribe "+channel+" 1", "SUBSCRIBE", channel)
			}
			c.flush()
			err = c.err
		}
		if err != nil {
			w.close()
			return worker{}, err
		}
	}
	w.round = func() (int, error) {
		for i := range depth {
			callers[0].check(anyCount, "PUBLISH", channel, valueOf(i, 64))
			for _, c := range callers[1:] {
				c.awaited = append(c.awaited, awaited{command: "SUBSCRIBE", text: "message " + channel + " " + valueOf(i, 64)})
			}
		}
		for _, c := range callers {
			if !c.flush() {
				return 0, fmt.Errorf("a message was lost or refused: %v", c.err)
			}
		}
		return depth, nil
	}
	return w, nil
}
