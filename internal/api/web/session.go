package web

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"time"

	"atoll/client"
)

const (
	sessionHeader = "Atoll-Session"
	// With this header a repeated write counts once; that gain was not measured. It is off because only the app can name a
	// write, and an island keeps only so many IDs. Send it with any write that may be retried. See
	// journal/decisions/safe-retries.md.
	idempotencyHeader = "Idempotency-Key"
)

// A session is one request with its own connection to the app port. Sharing one
// would let a request's token hold up the others.
type session struct {
	*client.Client
	w http.ResponseWriter
	r *http.Request
}

// connect makes a client that tries each command once: whether to retry is the HTTP client's choice.
func (p *port) connect(r *http.Request, waited time.Duration) (*client.Client, error) {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	who := callerOf(r)
	return client.New(client.Options{
		Addrs: []string{"this node"}, Dial: func(context.Context, string, string) (net.Conn, error) { return p.Connect(local, waited) },
		User: who.user.Name, Password: who.password, Token: r.Header.Get(sessionHeader), RetryFor: -1, ReplyTimeout: p.Timeout + time.Second, MaxConns: 1,
	})
}

// lingering lets a request outlive the end of its client's input by a command's time, since the
// client may be waiting for the answer. The app port starts no write for one that has given up.
func (p *port) lingering(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
		defer cancel()
		defer context.AfterFunc(r.Context(), func() { time.AfterFunc(p.Timeout+time.Second, cancel) })()
		return handle(w, r.WithContext(ctx))
	}
}

func (p *port) inSession(handle func(*session) error) handler {
	return p.lingering(func(w http.ResponseWriter, r *http.Request) error {
		c, err := p.connect(r, callerOf(r).waited)
		if err != nil {
			return err
		}
		defer c.Close()
		s := &session{c, w, r}
		if err = handle(s); err != nil {
			s.giveToken() // a missing key and a failed condition are things seen too
			p.forkIfOvertaken(w.Header(), r, err)
		}
		return err
	})
}

func (p *port) onKey(handle func(s *session, key string) error) handler {
	return p.inSession(func(s *session) error {
		key, err := keyOf(s.r)
		if err != nil {
			return err
		}
		return handle(s, key)
	})
}

func (s *session) giveToken() {
	if token := s.Token(); token != "" {
		s.w.Header().Set(sessionHeader, token)
	}
}

func (s *session) reply(body any) error {
	s.giveToken()
	return reply(s.w, http.StatusOK, body)
}

func (s *session) replyEmpty(status int) error {
	s.giveToken()
	s.w.WriteHeader(status)
	return nil
}

// write sends a command, at most once for the request's idempotency key.
func (s *session) write(command ...any) (any, error) {
	if ids := s.r.Header.Values(idempotencyHeader); len(ids) > 0 {
		command = append([]any{"ATOLL.ONCE", ids[0]}, command...)
	}
	return s.Do(s.r.Context(), command...)
}

// apply is write, for a command that answers nil or 0 when it changes nothing.
func (s *session) apply(unapplied error, command ...any) error {
	result, err := s.write(command...)
	return s.conclude(unapplied, result, err)
}

func (s *session) conclude(unapplied error, result any, err error) error {
	switch {
	case err != nil:
		return err
	case result == nil || result == int64(0):
		return unapplied
	}
	return s.replyEmpty(http.StatusNoContent)
}

// settleOutcome is no GET: NOT_SAVED stays true only because asking bars the write.
func settleOutcome(s *session) error {
	ask := s.Outcome
	if query := s.r.URL.Query(); query.Has("since") {
		seconds, err := strconv.ParseUint(query.Get("since"), 10, 32)
		if err != nil {
			return invalid("since takes the whole seconds since the first attempt")
		}
		ask = func(ctx context.Context, id string) (client.Outcome, error) {
			return s.OutcomeSince(ctx, id, time.Now().Add(-time.Duration(seconds)*time.Second))
		}
	}
	outcome, err := ask(s.r.Context(), s.r.PathValue("id"))
	if err != nil {
		return err
	}
	return s.reply(map[string]client.Outcome{"outcome": outcome})
}
