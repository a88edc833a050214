package server

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// A library that leaves before any timeout may have lost its connection, or its script may have ended. The node
// sees the same in both. But a library resends all that had no reply, in order. So if another write went
// ahead of the increments, and had no reply, a connection that has not sent that write is no resend.

// A lead is the digest of a connection's first write that is no increment.
// It is noLead before that comes, and answeredLead once any such write may have been answered.
type lead struct{ atomic.Uint64 }

const noLead, answeredLead = 0, 2 // a digest is odd

// note takes each write as it is parsed.
func (l *lead) note(k *call) {
	if !k.cmd.adds && l.Load() == noLead {
		l.Store(digestOf(k.args, keyOfLeads) | 1)
	}
}

const keyOfLeads = 0x9e3779b97f4a7c15

// retire takes each call as it leaves the queue. One with no command may stand for many.
func (l *lead) retire(k *call) {
	if l.Load() != answeredLead && (k.cmd == nil || k.cmd.kind == write && !k.cmd.adds) {
		l.Store(answeredLead)
	}
}

// unanswered is the digest, or noLead if the write may have had a reply.
func (l *lead) unanswered() uint64 {
	if digest := l.Load(); digest != answeredLead {
		return digest
	}
	return noLead
}

// mayRepeat reports whether the connection may have sent the write that went ahead of an attempt.
func (l *lead) mayRepeat(a *attempt) bool {
	own := l.Load()
	return a.lead == noLead || own == a.lead || own == answeredLead
}

func digestOf(args [][]byte, key uint64) uint64 {
	digest := key
	for _, arg := range args {
		digest = (digest + xxh3.Hash(arg)) * key
	}
	return digest
}
