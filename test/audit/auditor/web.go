package auditor

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

// The error codes that docs/http.md gives each status.
var codes = map[int][]string{
	400: {"ERR"}, 404: {"NOT_FOUND"}, 412: {"CONDITION_FAILED"}, 503: {tryAgain, stale, "UNAVAILABLE"}, 504: {uncertain},
}

func (o *op) request(addr string) *http.Request {
	method, body, header := "GET", "", http.Header{}
	switch o.Cmd {
	case "incr":
		method, body = "POST", `{"increment":`+o.Arg+`}`
	case "once":
		method, body = "POST", `{"increment":1}`
		header.Set("Idempotency-Key", o.ID)
	case "cas":
		if method, body = "PUT", o.Arg; o.If == "" {
			header.Set("If-None-Match", "*")
		} else {
			header.Set("If-Match", `"`+o.If+`"`)
		}
	}
	r, _ := http.NewRequest(method, "http://"+addr+"/v1/keys/"+o.Key, strings.NewReader(body))
	r.Header = header
	return r
}

// ask uses the connection itself, because an http.Client may resend.
func (c *conn) ask(r *http.Request) (*http.Response, error) {
	if c.password != "" {
		r.Header.Set("Authorization", "Bearer "+c.password)
	}
	c.SetDeadline(time.Now().Add(c.patience))
	if err := r.Write(c); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.in, r)
}

// takeWeb gives an answer that the documents do not allow a status of its own, which the checks reject.
func (o *op) takeWeb(r *http.Response, text []byte) {
	var body struct {
		Code, Message, ID, Value, Version string
		Total                             json.Number
	}
	readable := r.StatusCode == 204 || json.Unmarshal(text, &body) == nil
	o.Status, o.Error = fmt.Sprint("HTTP ", r.StatusCode), string(text)
	switch token := r.Header.Get("Atoll-Session") != ""; {
	case !readable:
	case r.StatusCode == 200 && token && o.Cmd == "get" && r.Header.Get("ETag") == `"`+body.Version+`"`:
		o.Status, o.Error, o.Value, o.Version = ok, "", body.Value, body.Version
	case r.StatusCode == 200 && token && body.Total != "", r.StatusCode == 204 && token && o.Cmd == "cas":
		o.Status, o.Error, o.Value = ok, "", body.Total.String()
	case !slices.Contains(codes[r.StatusCode], body.Code):
	case r.StatusCode == 404 && o.Cmd == "get":
		o.Status, o.Error = ok, ""
	case r.StatusCode == 412:
		o.Status = unmet
	case body.Code == "UNAVAILABLE" && o.write():
		o.Status = tryAgain
	case body.Code == "UNAVAILABLE":
		o.Status = stale
	case body.Code == uncertain && body.ID != "":
		o.Status, o.ID = uncertain, body.ID
	case body.Code == uncertain:
		o.Status = lost // in doubt, but with no ID to ask about
	default:
		o.Status = body.Code
	}
}

// sendWeb sends ops one at a time, each with the last token, until the connection ends.
func (c *client) sendWeb(ops []*op) {
	for _, o := range ops {
		o.Session, o.Node, o.Start, o.Web, o.Roams = c.session, c.node, c.mesh.now(), true, c.token != ""
		c.ops = append(c.ops, o)
		request := o.request(c.mesh.nodes[c.node].HTTP)
		if c.token != "" {
			request.Header.Set("Atoll-Session", c.token)
		}
		var text []byte
		r, err := c.conn.ask(request)
		if err == nil {
			text, err = io.ReadAll(r.Body)
		}
		if o.End = c.mesh.now(); err != nil {
			o.Status, o.Error = lost, err.Error()
			c.close()
			return
		}
		o.takeWeb(r, text)
		if token := r.Header.Get("Atoll-Session"); token != "" {
			c.token = token
		}
	}
}
