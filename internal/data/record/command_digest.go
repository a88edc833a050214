package record

import (
	"bytes"
	"crypto/sha256"
)

// A guard and its note know a command by a digest of its ops. A digest of its messages follows.

const opsDigestBytes, messagesDigestBytes = 8, 6

// AddMessages extends the digest of a guard from Once. With none it takes one byte, since each ID keeps it.
func (op *Op) AddMessages(messages []byte) {
	more := []byte{0}
	if len(messages) > 0 {
		sum := sha256.Sum256(messages)
		more = sum[:messagesDigestBytes]
	}
	op.Value = append(op.Value[:opsDigestBytes:opsDigestBytes], more...)
}

// SameCommand compares two digests. One that release 0.4.0 saved stands for any messages, so a retry across an upgrade is still a repeat.
func SameCommand(a, b []byte) bool {
	if min(len(a), len(b)) == opsDigestBytes {
		return bytes.Equal(a[:opsDigestBytes], b[:opsDigestBytes])
	}
	return bytes.Equal(a, b)
}
