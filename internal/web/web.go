// Package web is a node's HTTP port: the JSON API, the dashboard, metrics and
// health checks. It holds no command logic. Each request for data is a session
// of its own on the node's app port, so it gets the same promises.
package web

import (
	"context"
	"fmt"
	"net/http"

	"atoll/internal/meter"
	"atoll/internal/status"
)

// A Node is what the port needs to know besides the data.
type Node interface {
	// Describe gives the node's status, and sends nothing to other nodes.
	Describe(context.Context) (*status.Status, error)
	// Report is Describe, after asking other sites for their figures.
	Report(context.Context) (*status.Status, error)
	// Unready says why the node refuses reads, or is "" if it serves them.
	Unready() string
}

// Config sets up the port.
type Config struct {
	Node     Node
	Meter    *meter.Meter
	Traffic  *meter.History
	Password string // the app port's; empty for none
}

type port struct{ Config }

// A route is one operation of the OpenAPI file.
type route struct {
	pattern string
	handle  func(http.ResponseWriter, *http.Request) error
}

func (p *port) routes() []route {
	return []route{
		{"GET /v1/status", p.status},
		{"GET /v1/traffic", p.traffic},
	}
}

// New returns the port's handler.
func New(cfg Config) http.Handler {
	p := &port{Config: cfg}
	private := http.NewServeMux()
	for _, route := range p.routes() {
		private.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := route.handle(w, r); err != nil {
				fail(w, err)
			}
		})
	}
	guarded := p.guard(private)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Health checks need no password: they tell nothing of the data.
		if r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
			guarded.ServeHTTP(w, r)
		} else if r.URL.Path == "/healthz" {
			fmt.Fprintln(w, "ok")
		} else if why := p.Node.Unready(); why != "" {
			http.Error(w, "not ready: "+why, http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ready")
		}
	})
}

func (p *port) status(w http.ResponseWriter, r *http.Request) error {
	s, err := p.Node.Report(r.Context())
	if err != nil {
		return unavailable(err)
	}
	return reply(w, http.StatusOK, s)
}

func (p *port) traffic(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, http.StatusOK, p.Traffic.Samples())
}
