package web

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"atoll/client"
)

// A problem is an error as the API words it.
type problem struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"message"`
	ID      string `json:"id,omitempty"`      // of an uncertain write
	Version string `json:"version,omitempty"` // of a deleted key
}

func (p *problem) Error() string { return p.Code + " " + p.Message }

var (
	errNoKey     = &problem{status: http.StatusNotFound, Code: "NOT_FOUND", Message: "the key has no value"}
	errCondition = &problem{status: http.StatusPreconditionFailed, Code: "CONDITION_FAILED", Message: "the key is not as the condition expects"}
)

func invalid(format string, args ...any) error {
	return &problem{status: http.StatusBadRequest, Code: "ERR", Message: fmt.Sprintf(format, args...)}
}

// problemOf keeps the app port's promise: only UNCERTAIN leaves a write in doubt.
func problemOf(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	if doubt, ok := errors.AsType[*client.UncertainError](err); ok {
		return &problem{status: http.StatusGatewayTimeout, Code: "UNCERTAIN", Message: "the write may or may not take effect", ID: doubt.ID}
	}
	p := &problem{status: http.StatusServiceUnavailable, Code: "UNAVAILABLE", Message: err.Error()}
	if refusal, ok := errors.AsType[*client.ServerError](err); ok {
		if p.Message = refusal.Message; !errors.Is(err, client.ErrUnreachable) {
			p.Code = refusal.Code
		}
	}
	if errors.Is(err, client.ErrNoStock) || errors.Is(err, client.ErrNoShare) {
		p.status = http.StatusConflict
	} else if errors.Is(err, client.ErrRejected) {
		p.status, p.Code = http.StatusBadRequest, "ERR"
	}
	if errors.Is(err, client.ErrForbidden) {
		p.status, p.Code = http.StatusForbidden, "NOPERM"
	}
	return p
}

func fail(w http.ResponseWriter, err error) {
	p := problemOf(err)
	if p.status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	_ = reply(w, p.status, p)
}

// reply returns nil, since nothing more can be said to a client that has gone.
func reply(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
	return nil
}

func replyRaw(w http.ResponseWriter, contentType, body string) error {
	w.Header().Set("Content-Type", contentType)
	_, _ = io.WriteString(w, body)
	return nil
}
