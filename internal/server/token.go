package server

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"atoll/internal/record"
	"atoll/internal/session"
	"atoll/internal/wire"
)

// A session token is tokenPrefix, then in URL-safe base64:
//
//	mesh (4 bytes) | session.Token | CRC-32 of both (4 bytes)
const (
	tokenPrefix   = "a1."
	maxTokenBytes = record.MaxValueBytes
)

var (
	errTokenMalformed = errors.New("malformed session token")
	errTokenMesh      = errors.New("session token is from another mesh")
	errTokenTooLarge  = errors.New("session token too large")
)

func encodeToken(mesh uint32, seen session.Token) ([]byte, error) {
	body := seen.Append(binary.LittleEndian.AppendUint32(nil, mesh))
	body = binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
	token := base64.RawURLEncoding.AppendEncode([]byte(tokenPrefix), body)
	if len(token) > maxTokenBytes {
		return nil, errTokenTooLarge
	}
	return token, nil
}

func decodeToken(mesh uint32, token []byte) (seen session.Token, err error) {
	text, ok := bytes.CutPrefix(token, []byte(tokenPrefix))
	raw, err := base64.RawURLEncoding.Strict().AppendDecode(nil, text)
	if !ok || err != nil || len(raw) < 8 {
		return seen, errTokenMalformed
	}
	body, sum := raw[:len(raw)-4], raw[len(raw)-4:]
	r := wire.NewReader(body[4:])
	seen = session.ReadToken(r)
	switch {
	case r.Done() != nil || binary.LittleEndian.Uint32(sum) != crc32.ChecksumIEEE(body):
		return seen, errTokenMalformed
	case binary.LittleEndian.Uint32(body) != mesh:
		return seen, errTokenMesh
	}
	return seen, nil
}
