package web_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/status"
	"atoll/test/drill/meshtest"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

// A caller is an app that talks HTTP to one node.
type caller struct {
	t      *testing.T
	base   string
	client *http.Client
}

func callerOf(t *testing.T, m *meshtest.Mesh, id string) caller {
	for _, n := range m.Nodes() {
		if n.ID == id {
			return caller{t, "http://" + n.HTTP, http.DefaultClient}
		}
	}
	t.Fatalf("no node %s", id)
	return caller{}
}

func calm(t *testing.T) *meshtest.Mesh {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	return m
}

// onEachRole runs a test on a keeper and on a cache, with a prefix of its own.
func onEachRole(t *testing.T, test func(t *testing.T, c caller, prefix string)) {
	for _, id := range []string{meshtest.Keeper, meshtest.Cache} {
		t.Run(id, func(t *testing.T) { test(t, callerOf(t, calm(t), id), meshtest.Prefix(t)) })
	}
}

type answer struct {
	*http.Response
	body string
}

// open sends "METHOD /path", with headers as names and values in turn.
func (c caller) open(line, body string, headers ...string) *http.Response {
	c.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.base+path, strings.NewReader(body))
	meshtest.Must(c.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := c.client.Do(request)
	meshtest.Must(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	return response
}

// do also checks the answer against the OpenAPI file.
func (c caller) do(line, body string, headers ...string) answer {
	c.t.Helper()
	response := c.open(line, body, headers...)
	data, err := io.ReadAll(response.Body)
	meshtest.Must(c.t, err)
	checkAgainstSpec(c.t, response, data)
	return answer{response, string(bytes.TrimSuffix(data, []byte("\n")))}
}

// expect is do, for an answer with that status and with part in its body.
func (c caller) expect(code int, part, line, body string, headers ...string) answer {
	c.t.Helper()
	a := c.do(line, body, headers...)
	if a.StatusCode != code || !strings.Contains(a.body, part) {
		c.t.Fatalf("%.200s: got %d %.300s, want %d with %s", line, a.StatusCode, a.body, code, part)
	}
	return a
}

// await repeats a request until its answer is as expected.
func (c caller) await(code int, part, line, body string, headers ...string) (a answer) {
	c.t.Helper()
	defer func() {
		if c.t.Failed() {
			c.t.Logf("the last answer was %.5000s", a.body)
		}
	}()
	meshtest.Await(c.t, line+" to give "+part, func() bool {
		a = c.do(line, body, headers...)
		return a.StatusCode == code && strings.Contains(a.body, part)
	})
	return a
}

func (a answer) session() []string { return []string{"Atoll-Session", a.Header.Get("Atoll-Session")} }

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	meshtest.Must(t, json.Unmarshal([]byte(text), &value))
	return value
}

func (c caller) awaitStatus(what string, holds func(status.Status) bool) (s status.Status) {
	c.t.Helper()
	meshtest.Await(c.t, what, func() bool {
		s = decode[status.Status](c.t, c.expect(200, "", "GET /v1/status", "").body)
		return holds(s)
	})
	return s
}

// An eventStream reads server-sent events.
type eventStream struct {
	t      *testing.T
	lines  *bufio.Scanner
	lastID string
}

func (c caller) watch(prefix string, headers ...string) *eventStream {
	c.t.Helper()
	c.client = &http.Client{Transport: c.client.Transport, Timeout: meshtest.Patience}
	response := c.open("GET /v1/watch?prefix="+prefix, "", headers...)
	if kind := response.Header.Get("Content-Type"); response.StatusCode != 200 || kind != "text/event-stream" {
		c.t.Fatalf("a watch got %s, %s", response.Status, kind)
	}
	return &eventStream{t: c.t, lines: bufio.NewScanner(response.Body)}
}

// next returns "name data", or "" at the stream's end.
func (s *eventStream) next() (event string) {
	for s.lines.Scan() {
		switch field, value, _ := strings.Cut(s.lines.Text(), ": "); field {
		case "id":
			s.lastID = value
		case "event":
			event = value
		case "data":
			return event + " " + value
		}
	}
	meshtest.Must(s.t, s.lines.Err())
	return ""
}

func (s *eventStream) expect(starts ...string) {
	s.t.Helper()
	for _, start := range starts {
		if got := s.next(); !strings.HasPrefix(got, start) {
			s.t.Fatalf("got the event %q, want %s…", got, start)
		}
	}
}

func (c caller) metric(series string) (value float64) {
	c.t.Helper()
	_, rest, _ := strings.Cut(c.expect(200, "\n"+series+" ", "GET /metrics", "").body, "\n"+series+" ")
	_, err := fmt.Sscan(rest, &value)
	meshtest.Must(c.t, err)
	return value
}
