package server

import (
	"sync/atomic"
	"testing"
	"time"

	"atoll/internal/data/secret"
)

func onlyName(mesh secret.Mesh) func() secret.Names {
	return func() secret.Names { return secret.Names{{Mesh: mesh}} }
}

// The Go client of 0.4.0 refuses a token whose name differs from its first.
func TestASessionKeepsItsFirstName(t *testing.T) {
	f := start(t, Config{TokenNames: func() secret.Names { return secret.Names{{Mesh: secret.Mesh{8: 7}}, {Mesh: secret.Mesh{8: 9}}} }})
	pooled := f.dial()
	pooled.expectToken(tokenOf(t, 7))
	for _, name := range []uint32{9, 7} {
		pooled.expectToken(tokenOf(t, name), tokenOf(t, name))
		pooled.expectToken(tokenOf(t, name))
	}
	pooled.script("ATOLL.SESSION "+tokenOf(t, 8), "-ERR session token is from another mesh")
}

const unmetReply = "-TRYAGAIN this node has yet to meet its mesh, so it cannot name or judge a session token"

// startUnmet gives a node that knows some names, and a function by which it meets a mesh that is named 7.
func startUnmet(t *testing.T, cfg Config, known secret.Names) (_ *fake, meet func()) {
	var names atomic.Pointer[secret.Names]
	names.Store(&known)
	cfg.TokenNames = func() secret.Names { return *names.Load() }
	f := start(t, cfg)
	f.unmet.Store(true)
	return f, func() {
		names.Store(new(append(secret.Names{{Mesh: secret.Mesh{8: 7}}}, known...)))
		f.unmet.Store(false)
	}
}

// A node of 0.4.0 would refuse such a session for good.
func TestANodeWithNoNameBeginsNoSession(t *testing.T) {
	f, meet := startUnmet(t, Config{Timeout: briefTimeout}, nil)
	early, greeting, moved := f.dial(), f.dial(), f.dial()
	early.script("ATOLL.SESSION", unmetReply)
	greeting.script("ATOLL.SESSION IFLOST", unmetReply)
	moved.expectToken(tokenOf(t, 7), tokenOf(t, 7))
	meet()
	early.expectToken(tokenOf(t, 7))
	greeting.script("ATOLL.SESSION", unmetReply) // the other half of a greeting
	greeting.expectToken(tokenOf(t, 7))
}

func TestAnUnmetNodeCallsNoTokenAnotherMeshs(t *testing.T) {
	f, meet := startUnmet(t, Config{Timeout: briefTimeout}, secret.Names{{Mesh: secret.Mesh{8: 9}}})
	c := f.dial()
	c.script("ATOLL.SESSION "+tokenOf(t, 7), unmetReply)
	c.expectToken(tokenOf(t, 9), tokenOf(t, 9))
	meet()
	c.expectToken(tokenOf(t, 7), tokenOf(t, 7))
	c.script("ATOLL.SESSION "+tokenOf(t, 8), "-ERR session token is from another mesh")
}

func TestANewNodeHoldsATokenUntilItHasMetItsMesh(t *testing.T) {
	for _, known := range []secret.Names{nil, {{Mesh: secret.Mesh{8: 9}}}} {
		f, meet := startUnmet(t, Config{Timeout: time.Minute}, known)
		time.AfterFunc(50*time.Millisecond, meet)
		if known == nil {
			f.dial().expectToken(tokenOf(t, 7))
		} else {
			f.dial().expectToken(tokenOf(t, 7), tokenOf(t, 7))
		}
	}
}
