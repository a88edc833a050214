package server

import (
	"sync/atomic"
	"testing"

	"atoll/internal/data/secret"
	"atoll/internal/data/session"
)

func onlyName(mesh secret.Mesh) func() secret.Names {
	return func() secret.Names { return secret.Names{{Mesh: mesh}} }
}

// The Go client of 0.4.0 refuses a token whose name differs from its first.
func TestASessionKeepsItsFirstName(t *testing.T) {
	var names atomic.Pointer[secret.Names]
	names.Store(new(secret.Names))
	f := start(t, Config{Timeout: briefTimeout, TokenNames: func() secret.Names { return *names.Load() }})
	early := f.dial()
	early.expectToken(tokenOf(t, session.Nameless))
	names.Store(&secret.Names{{Mesh: secret.Mesh{8: 7}}, {Mesh: secret.Mesh{8: 9}}})
	early.expectToken(tokenOf(t, session.Nameless))

	pooled := f.dial()
	pooled.expectToken(tokenOf(t, 7))
	for _, name := range []uint32{9, session.Nameless, 7} {
		pooled.expectToken(tokenOf(t, name), tokenOf(t, name))
		pooled.expectToken(tokenOf(t, name))
	}
	pooled.script("ATOLL.SESSION "+tokenOf(t, 8), "-ERR session token is from another mesh")
}
