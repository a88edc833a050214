// Package order is the write path. A Requester on the client's node numbers
// its writes and sends them to the Host, which orders them into batches. The
// Standby syncs each batch, then the host does, and only then does the batch
// enter the feed, which brings the answers back.
//
// Because the host syncs second, the standby has received every write that can
// ever take effect. So when a host is lost, the standby's marks tell each
// requester exactly which of its writes to send again.
package order

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/mesh/link"
)

// A Request is a group of operations that take effect together.
type Request struct {
	Ops    []record.Op
	Need   frontier.Frontier // what the session has seen on other nodes
	Writer record.Writer     // the node that the app spoke to
	// Carried, if not nil, has for each operation a state of its key that the app may have seen.
	Carried []record.State
	// Follows is what the app's side of a merge has written, and this node may lack. Even a plain SET must come after that.
	Follows frontier.Frontier
	// Shown is what the app's node has had from other keepers. Only a request that may add to a stream needs it.
	Shown frontier.Frontier
	// Brings is records whose whole effect on its keys is in Carried, so the host need not ask for that.
	Brings frontier.Frontier
	// Session tells the Writer's sessions apart. Requests keep their order within each Lane.
	Session  uint32
	Deadline time.Duration // on the boot clock
	Done     func(Outcome) // called once, on the node's loop; it must not block
}

// A Session is one connection of an app, anywhere in the mesh.
type Session struct {
	Writer record.Writer
	Number uint32
}

func (r *Request) session() Session { return Session{r.Writer, r.Session} }

// Blind reports whether op has the same effect and answer whatever its key holds.
func Blind(op record.Op) bool {
	return op.Kind == record.Set && op.Cond == record.Always && !op.WantOld && op.Timing != record.KeepDeadline && !record.IsRow(op.Key)
}

// noVersion is a version that no state has.
const noVersion = "-"

// Gift is a delete whose condition must fail. So it only brings the state that its request carries.
func Gift(key []byte) record.Op {
	return record.Op{Kind: record.Del, Key: key, Cond: record.IfVersion, Match: []byte(noVersion)}
}

// IsGift reports whether op is from Gift.
func IsGift(op *record.Op) bool { return op.Cond == record.IfVersion && string(op.Match) == noVersion }

// Fate is what became of a request.
type Fate uint8

const (
	// Saved means ordered by the host, and durable on a host and its standby:
	// those of the epoch that ordered it, or of a later one that took it over.
	Saved Fate = iota
	// Refused means that the request will never take effect.
	Refused
	// Uncertain means that it may or may not.
	Uncertain
)

// An Outcome is the answer to a Request.
type Outcome struct {
	Fate    Fate
	Results []record.Result // if Saved, one for each operation
	Reason  refusal.Refusal // if Refused
	ID      string          // if Uncertain

	// If Saved, the epoch that ordered it. After a host change its two nodes need not hold it.
	Epoch, Host, Standby string
}

// Links is the part of the transport that the write path uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Queued(peer string, class link.Class) int
}
