package link

import (
	"crypto/ecdh"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// Keys that follow each other by a one-way step also follow for a thief who has copied them once.
// So now and then the two ends agree on fresh ones, inside the session, which goes on undisturbed:
//
//  1. The lesser ID offers a public key, until it is answered.
//  2. The other answers with its own, and can then open the fresh keys' packets.
//  3. The first can too, and takes them up at its next change of key.
//  4. The other follows once it has opened such a packet.
const (
	rekeyEvery = 10 * time.Minute
	rekeyRetry = 2 * time.Second
	// publicKeySize is that of X25519.
	publicKeySize = 32
)

// A rekeying is one end's part in the latest exchange.
type rekeying struct {
	round     uint64
	offered   *ecdh.PrivateKey // until it is answered
	offeredAt time.Duration
	answer    []byte // the public key that answered this round
}

func (l *link) leadsRekeying() bool { return l.e.cfg.ID < l.peer.id }

// stepRekey needs no timer, since a link is stepped at each beat.
func (l *link) stepRekey(now time.Duration) {
	k := &l.rekeying
	if now-l.session.sequel.agreedAt < rekeyEvery || now-k.offeredAt < rekeyRetry || !l.leadsRekeying() {
		return
	}
	if k.offeredAt = now; k.offered == nil {
		k.round, k.offered = k.round+1, l.e.newPrivateKey()
	}
	l.sendRekey(now, k.offered.PublicKey().Bytes())
}

func (l *link) sendRekey(now time.Duration, public []byte) {
	l.emit(now, l.paths.current.addr, append(wire.AppendUint(append(l.begin(), frameRekey), l.rekeying.round), public...), sent{})
}

func (l *link) onRekey(now time.Duration, r *wire.Reader) {
	k, round := &l.rekeying, r.Uint()
	theirs, err := ecdh.X25519().NewPublicKey(r.Take(publicKeySize))
	switch {
	case err != nil || round < k.round:
	case l.leadsRekeying():
		if own := k.offered; own != nil {
			k.offered, err = nil, l.agree(now, own, theirs)
		}
	case round > k.round:
		own := l.e.newPrivateKey()
		k.round, k.answer, err = round, own.PublicKey().Bytes(), l.agree(now, own, theirs)
		fallthrough
	default:
		l.sendRekey(now, k.answer)
	}
	if err != nil {
		r.Fail()
	}
}

// agree also replaces the sequel. If the link breaks before both ends have, the next begins with a handshake.
func (l *link) agree(now time.Duration, own *ecdh.PrivateKey, theirs *ecdh.PublicKey) error {
	shared, err := own.ECDH(theirs)
	if err != nil {
		return err
	}
	from := func(sender *ecdh.PublicKey) [32]byte {
		return [32]byte(derive(slices.Concat(shared, sender.Bytes()), "fresh keys"))
	}
	s, in, out := l.session, from(theirs), from(own.PublicKey())
	s.in.fresh, s.out.fresh, s.follows = &in, &out, !l.leadsRekeying()
	s.sequel = newSequel(in, out, now)
	l.e.keepSequel(l)
	return nil
}

func (e *Endpoint) newPrivateKey() *ecdh.PrivateKey {
	var seed [32]byte
	_, _ = e.cfg.Rand.Read(seed[:])
	key, _ := ecdh.X25519().NewPrivateKey(seed[:]) // any 32 bytes will do
	return key
}
