package web

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

var (
	errPassword = &problem{status: http.StatusUnauthorized, Code: "NOAUTH",
		Message: "give the apps' password, as a Bearer token or with Basic authentication"}
	errHostName = &problem{status: http.StatusForbidden, Code: "FORBIDDEN",
		Message: "a node with no password answers only to localhost or an IP address"}
	errOrigin = &problem{status: http.StatusForbidden, Code: "FORBIDDEN", Message: "another site's page may not write here"}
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
		switch {
		case origins.Check(r) != nil:
			fail(w, errOrigin)
		case p.Password == "" && rebindable(r.Host):
			fail(w, errHostName)
		case p.Password != "" && !p.knowsPassword(r):
			w.Header().Set("WWW-Authenticate", `Basic realm="Atoll", charset="UTF-8"`)
			fail(w, errPassword)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// rebindable reports whether host is a name that a stranger's DNS could point at
// this port, which would give the stranger's page this port's origin.
func rebindable(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	_, err := netip.ParseAddr(name)
	return err != nil && !strings.EqualFold(name, "localhost")
}

// knowsPassword takes any user name, since there is only one user.
func (p *port) knowsPassword(r *http.Request) bool {
	_, given, _ := r.BasicAuth()
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		given = token
	}
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(p.Password))
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}
