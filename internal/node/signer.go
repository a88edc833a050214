package node

import (
	"crypto"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

// signingWait is just under the time that the app port gives a handshake.
const signingWait = 9 * time.Second

var errTooManyHandshakes = errors.New("too many TLS handshakes at once")

// A pacedSigner signs for only a few TLS handshakes at once. An RSA signature takes milliseconds,
// and a crowd of them would keep the node's loop waiting for seconds.
// The newest goes first, since the oldest one's client is the most likely to have given up.
type pacedSigner struct {
	crypto.Signer

	mu      sync.Mutex
	free    int
	waiting []chan struct{} // oldest first
}

func (s *pacedSigner) Sign(random io.Reader, digest []byte, opts crypto.SignerOpts) ([]byte, error) {
	if !s.enter() {
		return nil, errTooManyHandshakes
	}
	defer s.leave()
	return s.Signer.Sign(random, digest, opts)
}

func (s *pacedSigner) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free > 0 {
		s.free--
		return true
	}
	turn := make(chan struct{})
	s.waiting = append(s.waiting, turn)
	s.mu.Unlock()
	select {
	case <-turn:
	case <-time.After(signingWait):
	}
	s.mu.Lock()
	i := slices.Index(s.waiting, turn)
	if i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
	return i < 0
}

func (s *pacedSigner) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.waiting) - 1; last >= 0 {
		close(s.waiting[last])
		s.waiting = s.waiting[:last]
	} else {
		s.free++
	}
}
