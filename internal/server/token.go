package server

import (
	"errors"

	"atoll/internal/record"
	"atoll/internal/session"
)

// A token must fit in an argument, or no node could take it on.
const maxTokenBytes = record.MaxValueBytes

var errTokenTooLarge = errors.New("session token too large")

func encodeToken(mesh uint32, seen session.Token) ([]byte, error) {
	token := seen.Text(mesh)
	if len(token) > maxTokenBytes {
		return nil, errTokenTooLarge
	}
	return token, nil
}

func decodeToken(mesh uint32, token []byte) (session.Token, error) {
	seen, from, err := session.Parse(token)
	if err == nil && from != mesh {
		err = session.ErrOtherMesh
	}
	return seen, err
}
