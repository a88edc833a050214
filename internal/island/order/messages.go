package order

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// maxEncodedBytes bounds one request on its way to the host, and the records
// that it makes, so that both fit a link message.
const maxEncodedBytes = 2 << 20

// A step is one operation on its way to the host. During a merge the host may
// lack what the client has seen of the key, so that state travels along.
type step struct {
	op      record.Op
	writer  record.Writer
	carries bool
	carried record.State
	recall  *recall // at the host, if its key's history is needed
}

func (s step) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendUint(s.op.Append(b), uint64(s.writer)), s.carries)
	if s.carries {
		b = s.carried.Append(b)
	}
	return b
}

// read fills a zero step.
func (s *step) read(r *wire.Reader) {
	s.op.Read(r)
	if s.writer, s.carries = record.Writer(r.Uint()), r.Bool(); s.carries {
		s.carried = record.ReadState(r)
	}
}

// A bundle is consecutive requests of one requester.
type bundle struct {
	epoch  epoch.Tag
	ticket uint64
	round  uint64 // see sender
	// floor is the requester's oldest open request. It has given up on any earlier one.
	floor    uint64
	first    uint64 // the number of requests[0]
	requests []int  // how many steps each has
	size     int

	body  []byte // all the requests, which take far less room like this than decoded
	steps []step // those of requests, once the first has had its turn

	hasID      bool // one of its requests has
	recalls    []*recall
	recallOf   map[string]*recall
	waitsUntil time.Duration // for those
}

// header starts a bundle's message. The encoded requests follow, to its end.
func (u bundle) header() []byte {
	b := wire.AppendUint(wire.AppendFixed(u.epoch.Message(wire.KindRequests), u.ticket), u.round)
	return wire.AppendUint(wire.AppendUint(b, u.floor), u.first-u.floor)
}

func readBundle(r *wire.Reader) (bundle, error) {
	u := bundle{size: r.Len(), epoch: epoch.ReadTag(r), ticket: r.Fixed(), round: r.Uint(), floor: r.Uint()}
	u.first = u.floor + r.Uint()
	u.body = r.Rest()
	if err := r.Err(); err != nil {
		return u, err
	}
	for r = wire.NewReader(u.body); r.Len() > 0; {
		count := r.Count()
		if count == 0 || count > record.MaxOps {
			r.Fail()
		}
		for i := 0; i < count && r.Err() == nil; i++ {
			var st step
			st.read(r)
			u.noteRecall(&st.op)
			u.hasID = u.hasID || st.op.Kind == record.Guard
		}
		u.requests = append(u.requests, count)
	}
	return u, r.Err()
}

// appendSteps decodes the body, which readBundle has checked.
func (u *bundle) appendSteps(steps []step) []step {
	for r := wire.NewReader(u.body); r.Len() > 0; {
		for range r.Count() {
			steps = append(steps, step{})
			st := &steps[len(steps)-1]
			st.read(r)
			st.recall = u.recallOf[string(st.op.Key)]
		}
	}
	return steps
}

// A receipt says that a requester's bundle has had its turn at the host.
type receipt struct {
	ticket, round uint64
	lacks         uint64 // the first request before that bundle that never came, or 0
}

func (p receipt) encode() []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendFixed([]byte{wire.KindReceipt}, p.ticket), p.round), p.lacks)
}

func readReceipt(r *wire.Reader) receipt { return receipt{r.Fixed(), r.Uint(), r.Uint()} }
