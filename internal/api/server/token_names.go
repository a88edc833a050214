package server

import (
	"atoll/internal/data/secret"
	"atoll/internal/data/session"
)

// A session keeps the name of its first token for life, since the Go client takes another for another mesh's.
type tokenName struct {
	mesh  uint32
	isSet bool
}

func (s *Server) tokenNames() secret.Names {
	if s.cfg.TokenNames == nil {
		return nil
	}
	return s.cfg.TokenNames()
}

// meshName is the name in this connection's tokens.
func (c *conn) meshName() uint32 {
	if names := c.server.tokenNames(); !c.tokenName.isSet && len(names) > 0 {
		c.tokenName.mesh = names[0].Mesh.Token()
	}
	c.tokenName.isSet = true
	return c.tokenName.mesh
}

// awaitsName holds ATOLL.SESSION in the first moments of a new node, so that few sessions stay nameless.
func (c *conn) awaitsName() bool {
	s := c.server
	if s.cfg.TokenNames == nil || c.now >= s.started+s.hold-meetPoll || len(s.tokenNames()) > 0 {
		return false
	}
	c.wakeBy(c.now + meetPoll)
	return true
}

// decodeToken refuses the token of another mesh. A node that knows no name cannot tell, but it serves nothing either.
func (s *Server) decodeToken(text []byte) (_ session.Token, mesh uint32, _ error) {
	token, mesh, err := session.Parse(text)
	names := s.tokenNames()
	if err == nil && mesh != session.Nameless && len(names) > 0 && !names.Knows(mesh) {
		err = session.ErrOtherMesh
	}
	return token, mesh, err
}

// sealKeys are for the floors of tokens. The first seals, and any checks.
func (s *Server) sealKeys() (keys []string) {
	for _, name := range s.tokenNames() {
		keys = append(keys, name.Mesh.ID())
	}
	return keys
}
