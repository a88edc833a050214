package survey

import (
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/island/merge"
)

// lossUnits is the whole, in which a share of lost packets travels.
const lossUnits = 10000

// A message is a question, or with a report an answer.
type message struct {
	route  []string // from its author to its addressee
	hop    int      // the node of route that has it
	report []byte
}

func (m message) encode() []byte {
	b := wire.AppendList([]byte{wire.KindSurvey}, m.route, func(id string, b []byte) []byte { return wire.AppendBytes(b, id) })
	return wire.AppendBytes(wire.AppendUint(b, uint64(m.hop)), m.report)
}

func readMessage(r *wire.Reader) (message, error) {
	route, hop, report := wire.ReadList(r, (*wire.Reader).Text), r.Uint(), r.Bytes()
	if hop == 0 || hop >= uint64(len(route)) {
		r.Fail()
	}
	return message{route, int(hop), report}, r.Done()
}

func (p Report) encode() []byte {
	b := wire.AppendList(nil, p.Links, func(l Link, b []byte) []byte {
		b = wire.AppendBytes(wire.AppendBytes(b, l.Peer), l.Path)
		b = wire.AppendUint(appendDelay(b, l.RTT), uint64(l.Loss*lossUnits))
		return wire.AppendBool(appendDelay(appendDelay(b, l.MinRTT), l.Queue), l.Thin)
	})
	b = wire.AppendUint(wire.AppendBool(wire.AppendInt(b, p.Lag.Milliseconds()), p.Merge.Running), p.Merge.Records)
	b = wire.AppendUint(wire.AppendUint(b, uint64(p.Merge.Chunks)), uint64(p.Merge.ChunksDone))
	b = wire.AppendBytes(wire.AppendBool(appendDelay(appendDelay(b, p.Sync), p.Loop), p.Refuses), p.StoreFull)
	b = wire.AppendUint(b, uint64(p.Merge.ChunksJoined))
	for _, l := range p.Links {
		b = wire.AppendBool(b, l.Crammed)
	}
	return b
}

func appendDelay(b []byte, d time.Duration) []byte { return wire.AppendInt(b, d.Microseconds()) }

func readDelay(r *wire.Reader) time.Duration { return time.Duration(r.Int()) * time.Microsecond }

func readReport(r *wire.Reader) (p Report, err error) {
	p.Links = wire.ReadList(r, func(r *wire.Reader) Link {
		return Link{r.Text(), r.Text(), readDelay(r), float64(r.Uint()) / lossUnits, readDelay(r), readDelay(r), r.Bool(), false}
	})
	p.Lag = time.Duration(r.Int()) * time.Millisecond
	p.Merge = merge.Progress{Running: r.Bool(), Records: r.Uint(), Chunks: int(r.Uint()), ChunksDone: int(r.Uint())}
	p.Sync, p.Loop, p.Refuses, p.StoreFull = readDelay(r), readDelay(r), r.Bool(), r.Text()
	p.Merge.ChunksJoined = int(r.Uint())
	for i := range p.Links {
		p.Links[i].Crammed = r.Len() > 0 && r.Bool() // an earlier release does not say
	}
	return p, r.Err() // a later release may add fields
}
