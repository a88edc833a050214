package node

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"golang.org/x/net/netutil"
)

const maxHTTPConnections = 1024

// serveHTTP serves handler until the returned server is closed.
func serveHTTP(l net.Listener, handler http.Handler, secure *tls.Config, cfg Config) *http.Server {
	if cfg.Pprof {
		handler = withProfiles(handler)
	}
	if l = netutil.LimitListener(l, maxHTTPConnections); secure != nil {
		l = tls.NewListener(l, secure)
	}
	srv := &http.Server{
		Handler: handler, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 96 << 10, // room for any session token
		ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelWarn),
	}
	go srv.Serve(l)
	return srv
}

func withProfiles(rest http.Handler) http.Handler {
	profiles := http.NewServeMux()
	profiles.HandleFunc("GET /debug/pprof/", pprof.Index)
	profiles.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A ServeMux in front of the rest would redirect keys that look like untidy paths.
		if strings.HasPrefix(r.URL.Path, "/debug/pprof/") {
			profiles.ServeHTTP(w, r)
		} else {
			rest.ServeHTTP(w, r)
		}
	})
}
