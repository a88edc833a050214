package cache

import (
	"bytes"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// On a thin link the jobs are one compressed stream, and the results another. So a key or a state that has crossed
// lately takes a few bytes to cross again. Links keep messages in order, and a plain one ends the stream at both ends.

const packingWindow = 2 << 20

// OnPackedJobs is OnJobs for a thin link.
func (d *Desk) OnPackedJobs(now time.Duration, peer string, r *wire.Reader) (keysRead int, err error) {
	return d.onJobs(now, peer, r, true)
}

// OnPackedResults is OnResults for a thin link.
func (f *Front) OnPackedResults(now time.Duration, peer string, r *wire.Reader) error {
	return f.onResults(now, peer, r, true)
}

// A packer is the sending end of a stream. Its zero value is ready.
type packer struct {
	encoder *zstd.Encoder
	out     bytes.Buffer
}

// seal gives msg as it is to be sent: plain, or packed in one of another kind. That is valid until the next call.
func (p *packer) seal(msg []byte, kind byte, packed bool) []byte {
	if !packed {
		p.encoder = nil
		return msg
	}
	body := msg[1:]
	// The options are valid and a Buffer takes every write, so none of these calls fails.
	if p.encoder == nil {
		p.encoder, _ = zstd.NewWriter(&p.out, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(packingWindow), zstd.WithEncoderCRC(false))
	}
	p.out.Reset()
	p.out.Write(wire.AppendUint(append(p.out.AvailableBuffer(), kind), uint64(len(body))))
	_, _ = p.encoder.Write(body)
	_ = p.encoder.Flush()
	return p.out.Bytes()
}

// An unpacker is the receiving end. Its zero value is ready.
type unpacker struct {
	decoder *zstd.Decoder
	in      bytes.Reader
}

// open gives the body of the message in r, which may be a plain one.
func (u *unpacker) open(r *wire.Reader, packed bool) (*wire.Reader, error) {
	if !packed {
		u.decoder = nil
		return r, nil
	}
	size := r.Uint()
	if u.in.Reset(r.Rest()); r.Err() != nil || size > link.MaxMessage {
		return nil, wire.ErrMalformed
	}
	if u.decoder == nil {
		decoder, err := zstd.NewReader(&u.in, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(packingWindow))
		if err != nil {
			return nil, err
		}
		u.decoder = decoder
	}
	body := make([]byte, size)
	_, err := io.ReadFull(u.decoder, body)
	return wire.NewReader(body), err
}
