package web

import (
	"encoding/json"
	"errors"
	"net/http"
)

// A problem is an error as the API words it.
type problem struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (p *problem) Error() string { return p.Code + " " + p.Message }

func unavailable(cause error) error {
	return &problem{status: http.StatusServiceUnavailable, Code: "UNAVAILABLE", Message: cause.Error()}
}

// reply returns nil, since nothing more can be said to a client that has gone.
func reply(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
	return nil
}

func fail(w http.ResponseWriter, err error) {
	p, _ := errors.AsType[*problem](err)
	_ = reply(w, p.status, p)
}
