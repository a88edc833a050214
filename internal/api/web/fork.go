package web

import (
	"math/rand/v2"
	"net/http"
	"strings"

	"atoll/internal/data/refusal"
	tokens "atoll/internal/data/session"
)

// forkIfOvertaken gives a session of its own to an app whose write came too late. If the app reads that
// answer, it had not moved on, so another is using its token, and may overtake each of its retries too.
func (p *port) forkIfOvertaken(answer http.Header, r *http.Request, err error) {
	if r.Header.Get(sessionHeader) == "" || !strings.Contains(err.Error(), refusal.TooLate.String()) {
		return
	}
	if token, mesh, err := tokens.Parse([]byte(answer.Get(sessionHeader))); err == nil && !p.mayHaveAwaited(token.Floor) {
		answer.Set(sessionHeader, string(token.Fork(tokens.NewID(rand.Uint64()), p.Ceiling()).Text(mesh)))
	}
}

// mayHaveAwaited reports whether a write that has just ended may have been late only because it waited for its
// session's floor. A fork's first write does, and another fork would make the next one late too.
func (p *port) mayHaveAwaited(floor int64) bool {
	below, timeout := p.Ceiling()-floor, p.Timeout.Milliseconds()
	return -timeout < below && below < 2*timeout
}
