package node

import (
	"crypto"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A slowSigner takes two seconds for each signature, and notes whose it was.
type slowSigner struct {
	crypto.Signer
	signed []byte
}

func (s *slowSigner) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	s.signed = append(s.signed, digest[0])
	time.Sleep(2 * time.Second)
	return digest, nil
}

func TestACrowdOfHandshakesSignsInTurnWithTheNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := new(slowSigner)
		signer := &pacedSigner{Signer: key, free: 1}
		var clients sync.WaitGroup
		errs := make([]error, 8)
		for i := range errs {
			clients.Go(func() { _, errs[i] = signer.Sign(nil, []byte{byte(i)}, nil) })
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		if _, err := signer.Sign(nil, []byte{8}, nil); err != nil {
			t.Errorf("a client after the crowd got %v", err)
		}
		if want := []byte{0, 7, 6, 5, 4, 8}; !slices.Equal(key.signed, want) {
			t.Errorf("signed for %v, want %v", key.signed, want)
		}
		for i, err := range errs {
			if (err == nil) != slices.Contains(key.signed, byte(i)) {
				t.Errorf("client %d got %v", i, err)
			}
		}
	})
}
