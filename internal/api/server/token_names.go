package server

import (
	"errors"

	"atoll/internal/data/phrase"
	"atoll/internal/data/secret"
	"atoll/internal/data/session"
)

// A session keeps the name of its first token for life, since the Go client takes another for another mesh's.
type tokenName struct {
	mesh  uint32
	isSet bool

	// The Go client heeds no refusal of IFLOST, only that of the ATOLL.SESSION after it, and would write with no ceiling.
	refusedIfLost bool
}

func (s *Server) tokenNames() secret.Names {
	if s.cfg.TokenNames == nil {
		return nil
	}
	return s.cfg.TokenNames()
}

// meshName is the name in this connection's tokens, if it has one yet.
func (c *conn) meshName() (mesh uint32, ok bool) {
	if names := c.server.tokenNames(); !c.tokenName.isSet && len(names) > 0 {
		c.tokenName.mesh, c.tokenName.isSet = names[0].Mesh.Token(), true
	}
	return c.tokenName.mesh, c.tokenName.isSet || c.server.cfg.TokenNames == nil
}

// errUnmet passes. A guess at the name would stay with the session, and a guess at a token would end its call.
var errUnmet = errors.New(phrase.Unmet + ", so it cannot name or judge a session token")

// awaitsName holds ATOLL.SESSION in the first moments of a new node, which spares a plain start errUnmet.
func (c *conn) awaitsName(args [][]byte) bool {
	s := c.server
	if c.now >= s.started+s.hold-meetPoll {
		return false
	}
	_, ready := c.meshName()
	if ready && len(args) == 2 {
		_, _, err := s.decodeToken(args[1])
		ready = err != errUnmet
	}
	if !ready {
		c.wakeBy(c.now + meetPoll)
	}
	return !ready
}

// decodeToken refuses the token of another mesh. A node that knows no name takes any, since it serves nothing yet,
// and commands that follow in a pipeline must not run without their token once it does.
func (s *Server) decodeToken(text []byte) (_ session.Token, mesh uint32, _ error) {
	token, mesh, err := session.Parse(text)
	if names := s.tokenNames(); err != nil || len(names) == 0 || names.Knows(mesh) {
		return token, mesh, err
	}
	if s.backend.Status().Unmet {
		err = errUnmet
	} else if !s.tokenNames().Knows(mesh) { // again, since it may have met its mesh just now
		err = session.ErrOtherMesh
	}
	return token, mesh, err
}

// refuseToken answers ATOLL.SESSION with an error.
func (c *conn) refuseToken(err error) {
	code := "ERR "
	if err == errUnmet {
		code = "TRYAGAIN "
	}
	c.out.Error(code + err.Error())
}

// sealKeys are for the floors of tokens. The first seals, and any checks.
func (s *Server) sealKeys() (keys []string) {
	for _, name := range s.tokenNames() {
		keys = append(keys, name.Mesh.ID())
	}
	return keys
}
