package view

import (
	"errors"
	"fmt"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// The first byte of a message. Bytes from 16 up belong to other packages.
const (
	kindHello   = 1 + iota // versions of all the sender's members: send me the rest
	kindAnswer             // adverts, in answer to a hello
	kindAdverts            // adverts
	kindOffer              // versions that the sender has not pushed here
	kindRequest            // versions that the sender wants
	kindRelease            // the sender has no use for this link
	kindDigest             // see entries.go
	kindEntries            // of the directory
	kindHost               // before a hello: the host of the sender's side, if any; see flaps.go
	kindBoots              // see twins.go
	kindDuel
	kindAge // see rollbacks.go
)

// maxBatch is the size at which a list of adverts goes on in another message.
const maxBatch = link.LargeMessage / 4

var errFull = errors.New("too many nodes")

// A version names one advert of a node.
type version struct {
	node *node
	seq  uint64
}

// Message handles a Control message whose first byte is below 16. After an
// error the Mesh is still sound, and the caller may close the link.
func (m *Mesh) Message(now time.Duration, peer string, msg []byte) error {
	n := m.find([]byte(peer))
	if n == nil || n.neighbour == nil || m.err != nil {
		return nil
	}
	nb, r := n.neighbour, wire.NewReader(msg)
	if taken, err := m.screen(now, nb, msg); taken {
		return err
	}
	switch kind := r.Byte(); kind {
	case kindHello:
		m.hearHello(nb, m.readVersions(r))
	case kindAnswer, kindAdverts:
		if kind == kindAnswer && !nb.answered {
			nb.answered, m.greetAt = true, longAgo // makes room for another greeting
		}
		for r.Len() > 0 {
			if err := m.accept(now, nb, r.Bytes()); err != nil {
				return fmt.Errorf("advert from %s: %w", peer, err)
			}
		}
	case kindOffer:
		m.hearOffer(now, nb, m.readVersions(r))
	case kindRequest:
		m.hearRequest(nb, m.readVersions(r))
	case kindRelease:
		m.hearRelease(now, nb)
	case kindDigest:
		nb.exchange.theirs = readDigest(r)
	case kindEntries:
		if err := m.hearEntries(nb, r); err != nil {
			return fmt.Errorf("directory from %s: %w", peer, err)
		}
	case kindAge:
		m.hearAge(nb, r)
	case kindHost:
		nb.host = new(r.Text())
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return fmt.Errorf("view message from %s: %w", peer, err)
	}
	return nil
}

func (m *Mesh) send(to *neighbour, msg []byte) { m.links.Send(to.node.id, link.Control, msg) }

func (m *Mesh) sendAdverts(to *neighbour, kind byte, adverts []*Advert) {
	for _, msg := range packAdverts(kind, adverts) {
		m.send(to, msg)
	}
}

// packAdverts returns at least one message.
func packAdverts(kind byte, adverts []*Advert) (msgs [][]byte) {
	msg := []byte{kind}
	for _, a := range adverts {
		if len(msg) > maxBatch {
			msgs, msg = append(msgs, msg), []byte{kind}
		}
		msg = wire.AppendBytes(msg, a.data)
	}
	return append(msgs, msg)
}

func appendVersion(b []byte, id string, seq uint64) []byte {
	return wire.AppendUint(wire.AppendBytes(b, id), seq)
}

// readVersions reads to the end of the message. It returns nil for a bad one.
func (m *Mesh) readVersions(r *wire.Reader) (versions []version) {
	for r.Len() > 0 {
		id, seq := r.Bytes(), r.Uint()
		n := m.find(id)
		if n == nil && r.Err() == nil && validID(string(id)) {
			n = m.node(string(id))
		}
		if n == nil || seq >= maxSeq || len(versions) == maxNodes || r.Err() != nil {
			r.Fail()
			return nil
		}
		versions = append(versions, version{n, seq})
	}
	return versions
}
