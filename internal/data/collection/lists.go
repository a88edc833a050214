package collection

import (
	"bytes"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A Push is the Value of an op that puts items in a list.
type Push struct {
	Where Where
	Items [][]byte // if there are none, it takes the value that the op before it has found
}

// Where says which place an item gets. The last three go by the item that the op before has found.
type Where uint8

// The places.
const (
	Right Where = iota
	Left
	Before
	After
	Over
)

// Event is what such a push does to its list.
func (w Where) Event() record.Event {
	return [...]record.Event{record.RightPushed, record.LeftPushed, record.ItemInserted, record.ItemInserted, record.ItemSet}[w]
}

// Append appends the encoding of p.
func (p Push) Append(b []byte) []byte {
	return wire.AppendList(append(b, byte(p.Where)), p.Items, appendName)
}

// ReadPush reads what Append wrote. The items point into those bytes.
func ReadPush(encoded []byte) (p Push, ok bool) {
	r := wire.NewReader(encoded)
	p = Push{Where(r.Byte()), wire.ReadList(r, (*wire.Reader).Bytes)}
	return p, r.Done() == nil && p.Where <= Over
}

// RemovalEvent is what a list undergoes if it loses the items that q picks.
func (q *Query) RemovalEvent() record.Event {
	switch {
	case q.By == Equal:
		return record.ItemRemoved
	case q.By == Outside:
		return record.ListTrimmed
	case q.Reverse:
		return record.RightPopped
	}
	return record.LeftPopped
}

// giveEqual goes through a list from one end. Each item that it gives has its rank for a score.
func (r *run) giveEqual(x *Index) {
	names, rank, step := x.From(""), 0, 1
	if r.Reverse {
		names, rank, step = x.DownFrom("\xff"), x.Len()-1, -1
	}
	looked, skipped := int64(0), int64(0)
	for name := range names {
		if looked == r.Stop || r.found.Count == r.Limit || !r.spend(1) {
			return
		}
		value, _ := r.view.Value(name)
		if equal := bytes.Equal(value, r.Names[0]); equal && skipped < r.Offset {
			skipped++
		} else if equal {
			r.give(scored{float64(rank), name})
		}
		looked, rank = looked+1, rank+step
	}
}

// A Waiter is a client whose pop blocks. It follows the query of each try, so that the host can serve such clients in turn.
type Waiter struct {
	ID    uint64        // of its connection
	Call  uint64        // counts that connection's pops
	Since int64         // its place in the line, where the lower comes first. It is 0 until a host has given it one
	For   time.Duration // it gives up after this, or never for 0
	Again bool          // it has had to wait. So a key of another type counts as empty
	Looks bool          // this try takes nothing, so that a lost answer leaves no doubt
	Last  bool          // its time is up. So if it finds nothing, its ID has that for an answer

	Epoch  uint64 // the tag of the only one in which it may take members. It is 0 for a move, which needs no hold
	Errand Errand

	Settlements []Settlement // for Settle
	From        []byte       // for ListHeld
}

// An Errand is what a Waiter wants of the host.
type Errand uint8

// The errands.
const (
	Try      Errand = iota
	Leave           // the lines
	ListHeld        // see HeldOp
	Settle          // see SettleOp
)

// Append appends the encoding of w.
func (w Waiter) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendUint(wire.AppendFixed(b, w.ID), w.Call), w.Since), w.For.Milliseconds())
	b = append(wire.AppendFixed(wire.AppendBool(wire.AppendBool(wire.AppendBool(b, w.Again), w.Looks), w.Last), w.Epoch), byte(w.Errand))
	return wire.AppendBytes(wire.AppendList(b, w.Settlements, Settlement.append), w.From)
}

// ReadWaiter gives nil at the end of r.
func ReadWaiter(r *wire.Reader) *Waiter {
	if r.Len() == 0 {
		return nil
	}
	return &Waiter{r.Fixed(), r.Uint(), r.Int(), time.Duration(r.Int()) * time.Millisecond, r.Bool(), r.Bool(), r.Bool(), r.Fixed(), Errand(r.Byte()), wire.ReadList(r, readSettlement), r.Bytes()}
}
