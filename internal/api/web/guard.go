package web

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"atoll/internal/data/users"
)

var (
	errPassword = &problem{status: http.StatusUnauthorized, Code: "NOAUTH",
		Message: "give a user's name and password with Basic authentication, or the default user's password as a Bearer token"}
	errHostName = &problem{status: http.StatusForbidden, Code: "FORBIDDEN",
		Message: "a user with no password is served only at localhost or an IP address"}
	errStarting   = &problem{status: http.StatusServiceUnavailable, Code: "TRYAGAIN", Message: "this node is not ready: it has yet to learn the mesh's present users"}
	errNoOperator = &problem{status: http.StatusForbidden, Code: "NOPERM", Message: "this needs the right to run atoll.mesh"}
	errOrigin     = &problem{status: http.StatusForbidden, Code: "FORBIDDEN", Message: "another site's page may not write here, unless --allow-origin names it"}
)

// No other site's page may frame, embed or sniff an answer, and the dashboard runs only its own scripts.
var safetyHeaders = map[string]string{
	"Cache-Control":                "no-store",
	"Content-Security-Policy":      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
	"Cross-Origin-Resource-Policy": "same-origin",
	"X-Content-Type-Options":       "nosniff",
}

// guard lets through only those who may use the data.
func (p *port) guard(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range safetyHeaders {
			w.Header().Set(name, value)
		}
		var waited time.Duration
		doubt := p.doubtOf(r)
		for came := time.Now(); doubt == users.Waiting && waited < p.Timeout && r.Context().Err() == nil; doubt = p.doubtOf(r) {
			time.Sleep(10 * time.Millisecond)
			waited = time.Since(came)
		}
		switch who, ok := p.identify(r); {
		case origins.Check(r) != nil && !p.allows(r):
			fail(w, errOrigin)
		case doubt == users.Waiting, doubt == users.Unmet && !ok:
			fail(w, errStarting)
		case !ok:
			w.Header().Set("WWW-Authenticate", `Basic realm="Atoll", charset="UTF-8"`)
			fail(w, errPassword)
		case who.user.NoPass && rebindable(r.Host):
			fail(w, errHostName)
		default:
			who.waited = waited
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, who)))
		}
	})
}

// forOperators keeps facts about the mesh to those who could ask the app port for them.
func forOperators(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !callerOf(r).user.MayRun("atoll.mesh") {
			return errNoOperator
		}
		return handle(w, r)
	}
}

// rebindable reports whether host is a name that a stranger's DNS could point at
// this port, which would give the stranger's page this port's origin.
func rebindable(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	_, err := netip.ParseAddr(name)
	return err != nil && !strings.EqualFold(name, "localhost")
}

// A caller is who made a request.
type caller struct {
	user     *users.User
	password string
	waited   time.Duration // for the node to learn its users
}

type callerKey struct{}

func callerOf(r *http.Request) caller { return r.Context().Value(callerKey{}).(caller) }

// credentials gives no name for a Bearer token.
func credentials(r *http.Request) (name, password string) {
	name, password, _ = r.BasicAuth()
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		password = token
	}
	return name, password
}

// doubtOf covers both users that identify may take a request for.
func (p *port) doubtOf(r *http.Request) users.Doubt {
	name, _ := credentials(r)
	doubt := p.Doubt(cmp.Or(name, users.Default))
	if doubt == users.Sure && name != "" && p.User(name) == nil {
		return p.Doubt(users.Default)
	}
	return doubt
}

// identify takes no name for the default user. So it does a name that is no user's, but only with that user's password.
func (p *port) identify(r *http.Request) (who caller, ok bool) {
	name, password := credentials(r)
	user := p.User(name)
	if user == nil {
		if user = p.User(users.Default); user.NoPass && name != "" {
			return caller{}, false
		}
	}
	return caller{user: user, password: password}, user.Admits(users.PassOf([]byte(password)))
}

// stillOperator judges a request again that has waited for other nodes.
func (p *port) stillOperator(r *http.Request) error {
	doubt := p.doubtOf(r)
	if who, ok := p.identify(r); !ok || !who.user.MayRun("atoll.mesh") {
		return errNoOperator
	} else if doubt == users.Waiting {
		return errStarting
	}
	return nil
}
