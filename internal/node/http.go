package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"golang.org/x/net/netutil"

	"atoll/internal/web"
)

const (
	maxHTTPConnections = 1024
	lastAnswersWait    = 500 * time.Millisecond
)

// serveHTTP serves handler until stop, which gives the last answers a moment to leave.
func serveHTTP(l net.Listener, handler http.Handler, secure *tls.Config, cfg Config) (stop func()) {
	if cfg.Pprof {
		handler = withProfiles(handler)
	}
	// The spare connections are for saying that there are too many.
	if l = netutil.LimitListener(l, 2*maxHTTPConnections); secure != nil {
		l = tls.NewListener(l, secure)
	}
	crowd := web.NewCrowd(maxHTTPConnections)
	srv := &http.Server{
		ConnContext: crowd.Enter, ConnState: crowd.Leave,
		Handler: crowd.Guard(handler), ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute,
		ReadTimeout: time.Minute, WriteTimeout: 2 * time.Minute,
		MaxHeaderBytes: 96 << 10, // room for any session token
		ErrorLog:       slog.NewLogLogger(cfg.Log.Handler(), slog.LevelWarn),
	}
	go srv.Serve(l)
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), lastAnswersWait)
		defer cancel()
		_ = srv.Shutdown(ctx) // Close ends whatever is left
		srv.Close()
	}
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
