// Package web is a node's HTTP port: the JSON API, the dashboard, metrics and
// health checks. It holds no command logic. Each request for data is a session
// of its own on the node's app port, so it gets the same promises.
package web

import (
	"context"
	_ "embed"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/api/web/dashboard"
	"atoll/internal/data/status"
	"atoll/internal/data/users"
)

//go:embed openapi.yaml
var openAPI string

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
	Node    Node
	Meter   *meter.Meter
	Traffic *meter.History
	// Profiles serves Go's profiles at /debug/pprof/.
	Profiles bool
	// Origins, from ParseOrigin, are those whose pages may use the port.
	Origins []string

	// These are the app port's.
	Connect func(local net.Addr, waited time.Duration) (net.Conn, error)
	Doubt   func(name string) users.Doubt
	User    func(name string) *users.User
	Timeout time.Duration
	Ceiling func() int64
}

type port struct {
	Config
	watches chan struct{} // holds one item for each that is open
	scrape  func() http.Handler
}

// A route is one operation of the OpenAPI file.
type route struct {
	pattern string
	query   []string // the parameters that it takes
	handle  handler
}

type handler func(http.ResponseWriter, *http.Request) error

func (p *port) routes() []route {
	return []route{
		{"GET /v1/keys", []string{"prefix", "cursor", "limit", "values"}, p.inSession(listKeys)},
		{"GET /v1/keys/{key...}", []string{"key", "raw", "peek", "detail", "cursor", "after", "type", "member"}, p.onKey(orMember(getKey, getMember))},
		{"PUT /v1/keys/{key...}", []string{"key", "ttl", "type", "member"}, p.onKey(orMember(putKey, putMember))},
		{"PATCH /v1/keys/{key...}", []string{"key", "ttl"}, p.onKey(retimeKey)},
		{"POST /v1/keys/{key...}", []string{"key", "type", "member"}, p.onKey(orMember(incrementKey, incrementMember))},
		{"DELETE /v1/keys/{key...}", []string{"key", "type", "member"}, p.onKey(orMember(deleteKey, deleteMember))},
		{"GET /v1/conflicts", []string{"prefix", "cursor", "limit"}, p.inSession(listConflicted)},
		{"GET /v1/conflicts/{key...}", []string{"key"}, p.onKey(getConflicts)},
		{"POST /v1/conflicts/{key...}", []string{"key", "version"}, p.onKey(restoreConflict)},
		{"DELETE /v1/conflicts/{key...}", []string{"key", "version"}, p.onKey(dismissConflict)},
		{"POST /v1/scripts", nil, p.inSession(runScript)},
		{"POST /v1/outcomes/{id}", []string{"since"}, p.inSession(settleOutcome)},
		{"GET /v1/watch", []string{"prefix"}, p.watch},
		{"GET /v1/messages", []string{"pattern"}, p.subscribe},
		{"POST /v1/messages", []string{"channel"}, p.inSession(publish)},
		{"GET /v1/status", nil, forOperators(p.lingering(p.status))},
		{"GET /v1/traffic", nil, forOperators(p.traffic)},
		{"GET /v1/openapi.yaml", nil, describeAPI},
		{"GET /metrics", nil, forOperators(p.metrics)},
	}
}

// New returns the port's handler.
func New(cfg Config) http.Handler {
	p := &port{Config: cfg, watches: make(chan struct{}, maxWatches)}
	p.scrape = sync.OnceValue(p.newScraper) // a node that nobody scrapes pays nothing
	private := http.NewServeMux()
	for _, route := range p.routes() {
		private.Handle(route.pattern, route)
	}
	pages := http.FileServerFS(dashboard.Files)
	private.Handle("GET /{$}", pages)
	private.Handle("GET /assets/", pages)
	if cfg.Profiles {
		private.HandleFunc("GET /debug/pprof/", pprof.Index)
		private.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		private.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	guarded := p.guard(keepKeys(private))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.share(w, r) {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		// Health checks need no password: they tell nothing of the data.
		switch r.URL.Path {
		case "/healthz":
			fmt.Fprintln(w, "ok")
		case "/readyz":
			p.ready(w)
		default:
			guarded.ServeHTTP(w, r)
		}
	})
}

func (route route) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	err := checkQuery(r, route.query)
	if err == nil {
		err = route.handle(w, r)
	}
	if err != nil {
		fail(w, err)
	}
}

func (p *port) ready(w http.ResponseWriter) {
	if why := p.Node.Unready(); why != "" {
		http.Error(w, "not ready: "+why, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (p *port) status(w http.ResponseWriter, r *http.Request) error {
	s, err := p.Node.Report(r.Context())
	if err != nil {
		return err
	}
	if err := p.stillOperator(r); err != nil {
		return err
	}
	return reply(w, http.StatusOK, s)
}

func (p *port) traffic(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, http.StatusOK, p.Traffic.Samples())
}

func describeAPI(w http.ResponseWriter, _ *http.Request) error {
	return replyRaw(w, "application/yaml", openAPI)
}
