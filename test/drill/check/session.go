package check

import (
	"iter"
	"time"
)

// Kind is the command sent.
type Kind uint8

// The commands that the checker understands.
const (
	Get   Kind = iota // GET key
	Set               // SET key value
	SetIf             // SET key value IFEQ old; or SET key value NX if old is Absent
	Del               // DEL key
	Incr              // INCRBY key delta
)

// Outcome is what the client heard.
type Outcome uint8

// The outcomes. Any other reply is a fault of the product: report it apart.
const (
	OK        Outcome = iota // a read was served, or a write saved and applied
	Skipped                  // SetIf answered nil, or Del answered 0
	Refused                  // TRYAGAIN or STALE, or certainly never sent (no connection)
	Uncertain                // UNCERTAIN, a lost connection, or no answer by the end
)

// Op is one attempt. A retry is another Op, and writes a new Value.
type Op struct {
	Start time.Duration // no later than the first byte was sent
	End   time.Duration // no earlier than the answer came, or when the client gave up
	// Due is, for a write, when it was first due. Retries keep it, and must
	// follow promptly, since End-Due counts as outage. Zero means Start.
	Due time.Duration
	// Value is, for Set and SetIf, the ID written: at least FirstID, and never
	// used for this key before. For Get it is ParseValue or ParseCounter of the
	// reply, or Absent for nil. For Incr it is the reply.
	Value Value
	// Arg is, for SetIf, the Value that must match (send the bytes that were
	// read). For Incr it is the delta, which must be positive.
	Arg     Value
	Key     uint32
	Node    uint16 // the node that the client spoke to
	Kind    Kind
	Outcome Outcome
}

// Session records one client session. It is one connection, or a chain of them
// in which each began with a token taken after the last answer on the one
// before. A connection without such a token needs a new Session.
//
// The zero value is ready. It is not safe for concurrent use. An Op takes 48 bytes.
type Session struct {
	chunks   [][]Op // all but the last hold chunkOps, so that growing copies little
	receipts []receipt
	moves    bool // it has spoken to more than one node
}

const chunkOps = 1024

// receipt is a node's account of who saved the write at a place in a session.
type receipt struct {
	index uint32
	*regime
}

type regime struct{ epoch, host, standby string }

// Add records a finished attempt. Call it in the order in which the commands
// were sent, which for pipelined commands is the order of their replies.
func (s *Session) Add(op Op) {
	s.moves = s.moves || len(s.chunks) > 0 && s.chunks[0][0].Node != op.Node
	switch n := len(s.chunks); {
	case n == 0:
		s.chunks = append(s.chunks, make([]Op, 0, 8))
	case len(s.chunks[n-1]) == chunkOps:
		s.chunks = append(s.chunks, make([]Op, 0, chunkOps))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, op)
}

// AddReceipt records ATOLL.RECEIPT for the operation added last, and does
// nothing unless that is a write with outcome OK. Pipeline ATOLL.RECEIPT right
// behind a write: behind every one, or at least a few a second on each node.
func (s *Session) AddReceipt(epoch, host, standby string) {
	index := s.Len() - 1
	if index < 0 || s.at(index).Kind == Get || s.at(index).Outcome != OK {
		return
	}
	var r *regime
	if n := len(s.receipts); n > 0 && *s.receipts[n-1].regime == (regime{epoch, host, standby}) {
		r = s.receipts[n-1].regime
	} else {
		r = &regime{epoch, host, standby}
	}
	s.receipts = append(s.receipts, receipt{uint32(index), r})
}

// Len is the number of operations added.
func (s *Session) Len() int {
	if len(s.chunks) == 0 {
		return 0
	}
	return (len(s.chunks)-1)*chunkOps + len(s.chunks[len(s.chunks)-1])
}

// All walks the operations in order.
func (s *Session) All() iter.Seq[*Op] {
	return func(yield func(*Op) bool) {
		for i := range s.Len() {
			if !yield(s.at(i)) {
				return
			}
		}
	}
}

func (s *Session) at(index int) *Op { return &s.chunks[index/chunkOps][index%chunkOps] }
