package web

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// ParseOrigin gives an origin as a browser sends it.
func ParseOrigin(text string) (string, error) {
	u, err := url.Parse(strings.ToLower(text))
	if err != nil || u.Scheme == "" || u.Hostname() == "" || strings.Contains(u.Host, "*") || u.User != nil || strings.Trim(u.Path, "/")+u.RawQuery+u.Fragment != "" {
		return "", fmt.Errorf("%q is no origin: give a scheme, one host and any port, as in https://board.example:8443", text)
	}
	usualPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	return u.Scheme + "://" + strings.TrimSuffix(u.Host, usualPort), nil
}

// sharing is what a browser must be told before it lets another origin's page use the API.
var sharing = map[string]string{
	"Access-Control-Allow-Credentials": "true", // an EventSource can log in in no other way
	"Access-Control-Allow-Methods":     "GET, PUT, PATCH, POST, DELETE",
	"Access-Control-Allow-Headers":     "Authorization, Content-Type, If-Match, If-None-Match, Last-Event-ID, " + idempotencyHeader + ", " + sessionHeader,
	"Access-Control-Expose-Headers":    "ETag, Retry-After, " + sessionHeader,
	"Access-Control-Max-Age":           "600",
}

func (p *port) allows(r *http.Request) bool {
	return slices.Contains(p.Origins, r.Header.Get("Origin"))
}

// share lets an allowed origin see the answer, and reports whether the request only asks for that. Such a one has no password.
func (p *port) share(w http.ResponseWriter, r *http.Request) (asksOnly bool) {
	if len(p.Origins) == 0 {
		return false
	}
	if w.Header().Add("Vary", "Origin"); !p.allows(r) {
		return false
	}
	w.Header().Set("Access-Control-Allow-Origin", r.Header.Get("Origin"))
	for name, value := range sharing {
		w.Header().Set(name, value)
	}
	return r.Method == http.MethodOptions
}
