package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"atoll/internal/api/server"
	"atoll/internal/api/web"
)

const lastAnswersWait = 500 * time.Millisecond

// serveHTTP serves handler until stop, which gives the last answers a moment to leave.
func serveHTTP(l net.Listener, handler http.Handler, secure *tls.Config, cfg Config) (stop func()) {
	_, limit := ConnectionRoom()
	l = server.Callers{Listener: l, TLS: secure != nil}
	// The spare connections are for saying that there are too many.
	if l = netutil.LimitListener(l, 2*limit); secure != nil {
		l = tls.NewListener(l, secure)
	}
	crowd := web.NewCrowd(limit)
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

func allowedOrigins(cfg Config) (origins []string, _ error) {
	for _, text := range cfg.Origins {
		origin, err := web.ParseOrigin(text)
		if err != nil {
			return nil, fmt.Errorf("--allow-origin: %w", err)
		}
		origins = append(origins, origin)
	}
	return origins, nil
}
