// Package session says what a client has seen, so that another node can refuse
// to show it anything older.
package session

import (
	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// A Token covers all that a session has seen. A running node never shows a key
// older than it has shown it, so the process that a session last used needs no
// proof of its own part. That matters on a cache, whose keeper may have left.
type Token struct {
	Process   uint64 // the last process to show the session anything
	There     frontier.Frontier
	Elsewhere frontier.Frontier
}

// Need is what a process must hold before it serves the session.
func (t Token) Need(process uint64) frontier.Frontier {
	if process == t.Process {
		return t.Elsewhere
	}
	return t.There.Union(t.Elsewhere)
}

// Join is t followed by later.
func (t Token) Join(later Token) Token {
	switch {
	case len(later.There) == 0:
		t.Elsewhere = t.Elsewhere.Union(later.Elsewhere)
		return t
	case later.Process == t.Process:
		later.There = later.There.Union(t.There)
	}
	later.Elsewhere = later.Elsewhere.Union(t.Need(later.Process))
	return later
}

// Append appends the encoding of t.
func (t Token) Append(b []byte) []byte {
	return t.Elsewhere.Append(t.There.Append(wire.AppendFixed(b, t.Process)))
}

// ReadToken reads what Token.Append wrote.
func ReadToken(r *wire.Reader) Token { return Token{r.Fixed(), frontier.Read(r), frontier.Read(r)} }
