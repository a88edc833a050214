package node

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"golang.org/x/net/netutil"
)

const maxHTTPConnections = 256

// serveHTTP answers health checks until the returned server is closed.
func serveHTTP(l net.Listener, b backend, cfg Config) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		switch {
		case b.Serving(b.Now()):
			io.WriteString(w, "ready\n")
		case b.Hopeless():
			http.Error(w, "not ready: this node is alone", http.StatusServiceUnavailable)
		default:
			http.Error(w, "not ready: no recent proof of freshness", http.StatusServiceUnavailable)
		}
	})
	if cfg.Pprof {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	srv := &http.Server{
		Handler: mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelWarn),
	}
	go srv.Serve(netutil.LimitListener(l, maxHTTPConnections))
	return srv
}
