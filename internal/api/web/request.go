package web

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"atoll/internal/data/record"
)

// keepKeys stops a key such as a//b or a/../b from being redirected to another
// key, as an untidy path would be.
func keepKeys(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, base := range []string{"/v1/keys/", "/v1/conflicts/"} {
			if key, ok := strings.CutPrefix(r.URL.Path, base); ok {
				r.URL.RawPath = base + strings.ReplaceAll(url.PathEscape(key), ".", "%2E")
			}
		}
		next.ServeHTTP(w, r)
	})
}

// checkQuery refuses what would otherwise be ignored, such as a misspelt prefix.
func checkQuery(r *http.Request, known []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return invalid("the query is malformed: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(known, name) {
			return invalid("unknown parameter %.100q", name)
		}
		if len(values) > 1 {
			return invalid("%s is given more than once", name)
		}
	}
	return nil
}

// keyOf also reads ?key=, since no browser can put the keys "", "." and ".." in a path.
func keyOf(r *http.Request) (string, error) {
	key, query := r.PathValue("key"), r.URL.Query()
	if (key != "") == query.Has("key") {
		return "", invalid("give one key, in the path or as ?key=")
	}
	return key + query.Get("key"), nil
}

func flagOf(r *http.Request, name string) (bool, error) {
	query := r.URL.Query()
	if text := query.Get(name); text != "" {
		on, err := strconv.ParseBool(text)
		if err != nil {
			return false, invalid("%s must be true or false", name)
		}
		return on, nil
	}
	return query.Has(name), nil
}

// mostTTL is about a hundred years, in seconds.
const mostTTL = 3e9

// ttlOf reads ?ttl= as a command's options. It may also be one word, which stands for one option.
func ttlOf(r *http.Request, word, option string) ([]any, error) {
	query := r.URL.Query()
	switch seconds, err := strconv.ParseFloat(query.Get("ttl"), 64); {
	case !query.Has("ttl"):
		return nil, nil
	case query.Get("ttl") == word:
		return []any{option}, nil
	case err == nil && seconds >= 0.001 && seconds <= mostTTL:
		return []any{"PX", int64(math.Round(seconds * 1000))}, nil
	}
	return nil, invalid("ttl must be %q, or seconds from 0.001 to %d", word, int64(mostTTL))
}

func bodyOf(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	if r.Header.Get("Content-Encoding") != "" || r.Header.Get("Content-Range") != "" {
		return nil, invalid("send the whole value, with no Content-Encoding or Content-Range")
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, record.MaxValueBytes))
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return nil, &problem{status: http.StatusRequestEntityTooLarge, Code: "ERR",
			Message: fmt.Sprintf("value too large: the limit is %d bytes", record.MaxValueBytes)}
	} else if err != nil {
		return nil, invalid("the body is cut short: %v", err)
	}
	return body, nil
}

// A condition is what a write's If-Match or If-None-Match asks of its key.
type condition struct {
	absent, present bool
	version         string
}

func conditionOf(r *http.Request) (condition, error) {
	match, noneMatch := r.Header.Values("If-Match"), r.Header.Values("If-None-Match")
	switch {
	case len(match)+len(noneMatch) == 0:
		return condition{}, nil
	case len(match)+len(noneMatch) > 1:
	case len(noneMatch) > 0:
		if noneMatch[0] == "*" {
			return condition{absent: true}, nil
		}
	case match[0] == "*":
		return condition{present: true}, nil
	default:
		if version := strings.Trim(match[0], `"`); version != "" && !strings.ContainsAny(version, `",`) {
			return condition{version: version}, nil
		}
	}
	return condition{}, invalid("a write takes one condition: If-Match with one ETag or *, or If-None-Match: *")
}

// lists reports whether a header's list of ETags has etag, by the weak comparison.
func lists(header []string, etag string) bool {
	for tag := range strings.SplitSeq(strings.Join(header, ","), ",") {
		if tag = strings.TrimSpace(tag); tag == "*" || strings.TrimPrefix(tag, "W/") == etag {
			return true
		}
	}
	return false
}

func unconditional(r *http.Request) error {
	if when, err := conditionOf(r); err != nil || when != (condition{}) {
		return invalid("only PUT and DELETE of a key, and a restore, take If-Match or If-None-Match")
	}
	return nil
}
