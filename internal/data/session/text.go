package session

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"atoll/internal/data/wire"
)

// A token's text is textPrefix, then in URL-safe base64:
//
//	mesh (4 bytes) | Token | CRC-32 of both (4 bytes)
const textPrefix = "a1."

// Why a token cannot be taken on.
var (
	ErrMalformed = errors.New("malformed session token")
	ErrOtherMesh = errors.New("session token is from another mesh")
)

// Text is t as apps carry it.
func (t Token) Text(mesh uint32) []byte {
	body := t.Append(binary.LittleEndian.AppendUint32(nil, mesh))
	body = binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
	return base64.RawURLEncoding.AppendEncode([]byte(textPrefix), body)
}

// Parse reads what Token.Text wrote.
func Parse(text []byte) (t Token, mesh uint32, err error) {
	text, ok := bytes.CutPrefix(text, []byte(textPrefix))
	raw, err := base64.RawURLEncoding.Strict().AppendDecode(nil, text)
	if !ok || err != nil || len(raw) < 8 {
		return Token{}, 0, ErrMalformed
	}
	body, sum := raw[:len(raw)-4], raw[len(raw)-4:]
	r := wire.NewReader(body[4:])
	if t = ReadToken(r); r.Done() != nil || binary.LittleEndian.Uint32(sum) != crc32.ChecksumIEEE(body) {
		return Token{}, 0, ErrMalformed
	}
	return t, binary.LittleEndian.Uint32(body), nil
}
