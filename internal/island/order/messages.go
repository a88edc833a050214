package order

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/credit"
	"atoll/internal/island/stock"
)

// maxEncodedBytes bounds one request on its way to the host, and the records
// that it makes, so that neither holds up a link for long.
const maxEncodedBytes = 2 << 20

// A step is one operation on its way to the host. During a merge the host may
// lack what the client has seen of the key, so that state travels along.
type step struct {
	op      record.Op
	writer  record.Writer
	session uint32            // of a request's first step
	follows frontier.Frontier // likewise; the part of Request.Follows that is coming
	carries bool
	carried record.State
	holding *holding // or nil

	// At the host.
	recall    *recall     // if its key's history is needed
	want      *stock.Want // of a take
	completed *Coming     // set once it carries all that it needs of those
	unnamed   bool        // it is on a row that its request has not named, and so has brought no state for
}

const (
	stepCarries = 1 << iota
	stepFollows
	stepHolds
	sessionShift = iota
)

func (s step) append(b []byte) []byte {
	head := uint64(s.session) << sessionShift
	if s.carries {
		head |= stepCarries
	}
	if len(s.follows) > 0 {
		head |= stepFollows
	}
	if s.holding != nil {
		head |= stepHolds
	}
	if b = wire.AppendUint(wire.AppendUint(s.op.Append(b), uint64(s.writer)), head); s.carries {
		b = s.carried.Append(b)
	}
	if len(s.follows) > 0 {
		b = s.follows.Append(b)
	}
	if s.holding != nil {
		b = s.holding.append(b)
	}
	return b
}

// read fills a zero step.
func (s *step) read(r *wire.Reader) {
	s.op.Read(r)
	s.writer = record.Writer(r.Uint())
	head := r.Uint()
	if s.session, s.carries = uint32(head>>sessionShift), head&stepCarries != 0; s.carries {
		s.carried = record.ReadState(r)
	}
	if head&stepFollows != 0 {
		s.follows = frontier.Read(r)
	}
	if head&stepHolds != 0 {
		s.holding = readHolding(r)
	}
}

// A bundle is consecutive requests of one requester.
type bundle struct {
	epoch       epoch.Tag
	ticket      uint64
	round       uint64 // see sender
	nodes       int    // that write through the requester
	bulk, large int    // of its bytes; see credit.Sending
	// floor is the requester's oldest open request. It has given up on any earlier one.
	floor    uint64
	first    uint64 // the number of requests[0]
	requests []int  // how many steps each has
	size     int
	cameAt   time.Duration
	coming   *Coming // nil outside a merge

	body  []byte // the requests that have no steps yet. They take far less room like this than decoded
	steps []step // those of the first few requests, once their turn has come

	hasID      bool // one of its requests has
	recalls    []*recall
	recallOf   map[string]*recall
	waitsUntil time.Duration // for those
}

// appendHeader starts a bundle's message. The encoded requests follow, to its end.
func (u bundle) appendHeader(b []byte) []byte {
	b = wire.AppendUint(wire.AppendFixed(append(b, wire.KindRequests), u.ticket), uint64(u.bulk))
	if u.nodes > 1 { // a small site's requests, which often cross the thinnest links, pay nothing for that
		b = append(wire.AppendUint(b, uint64(u.large)<<1|1), byte(u.nodes))
	} else {
		b = wire.AppendUint(b, uint64(u.large)<<1)
	}
	b = wire.AppendUint(wire.AppendFixed(b, uint64(u.epoch)), u.round)
	return u.coming.append(wire.AppendUint(wire.AppendUint(b, u.floor), u.first-u.floor))
}

// SendingOf reads only the start of a bundle.
func SendingOf(bundle []byte) credit.Sending { return readSending(wire.NewReader(bundle)) }

func readSending(r *wire.Reader) credit.Sending {
	size := uint64(r.Len())
	s := credit.Sending{Bytes: r.Len(), Nodes: 1, Keeper: r.Fixed(), Bulk: int(min(r.Uint(), size))}
	large := r.Uint()
	if s.Large = int(min(large>>1, size)); large&1 != 0 {
		s.Nodes = int(r.Byte())
	}
	return s
}

func readBundle(r *wire.Reader) (bundle, error) {
	s := readSending(r)
	u := bundle{size: s.Bytes, nodes: s.Nodes, ticket: s.Keeper, bulk: s.Bulk, large: s.Large, epoch: epoch.ReadTag(r), round: r.Uint(), floor: r.Uint()}
	u.first = u.floor + r.Uint()
	u.coming, u.body = readComing(r), r.Rest()
	if err := r.Err(); err != nil {
		return u, err
	}
	for r = wire.NewReader(u.body); r.Len() > 0; {
		count := r.Count()
		if count == 0 || count > record.MaxWideOps {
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

// appendSteps takes whole requests off the body, which readBundle has checked, until it has enough steps.
func (u *bundle) appendSteps(steps []step, enough int) []step {
	r := wire.NewReader(u.body)
	for r.Len() > 0 && len(steps) < enough {
		for range r.Count() {
			steps = append(steps, step{})
			st := &steps[len(steps)-1]
			st.read(r)
			st.recall = u.recallOf[string(st.op.Key)]
		}
	}
	u.body = r.Rest()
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
