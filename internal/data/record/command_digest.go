package record

import (
	"bytes"
	"crypto/sha256"
)

// A guard and its note know a command by a digest of its ops. A digest of its messages follows, and then any of the ops that an earlier release made of it.
// Notes outlast an upgrade, so a change in any command's ops needs such a former digest.

const opsDigestBytes, messagesDigestBytes = 8, 6

func digestOf(ops []Op) []byte {
	var command []byte
	for _, op := range ops {
		op.Several = false // an ID from before an upgrade still names its command
		if op.Kind == Script {
			op.Match = nil // EVALSHA and EVAL are one command
		}
		command = op.Append(command)
	}
	sum := sha256.Sum256(command)
	return sum[:opsDigestBytes]
}

// AddMessages extends the digest of a guard from Once. With none it takes one byte, since each ID keeps it.
func (op *Op) AddMessages(messages []byte) {
	more := []byte{0}
	if len(messages) > 0 {
		sum := sha256.Sum256(messages)
		more = sum[:messagesDigestBytes]
	}
	op.Value = append(op.Value[:opsDigestBytes:opsDigestBytes], more...)
}

// AddFormer follows AddMessages. It has the guard also stand for the ops that an earlier release made of its command.
func (op *Op) AddFormer(ops []Op) { op.Value = append(op.Value, digestOf(ops)...) }

func splitDigest(d []byte) (ops, messages, former []byte) {
	ops, messages = d[:min(len(d), opsDigestBytes)], d[min(len(d), opsDigestBytes):]
	if at := len(messages) - opsDigestBytes; at > 0 {
		return ops, messages[:at], messages[at:]
	}
	return ops, messages, ops
}

// SameCommand compares two digests. One that release 0.4.0 saved stands for any messages, so a retry across an upgrade is still a repeat.
func SameCommand(a, b []byte) bool {
	aOps, aMessages, aFormer := splitDigest(a)
	bOps, bMessages, bFormer := splitDigest(b)
	return (bytes.Equal(aOps, bOps) || bytes.Equal(aFormer, bFormer)) && (len(aMessages) == 0 || len(bMessages) == 0 || bytes.Equal(aMessages, bMessages))
}
