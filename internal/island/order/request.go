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
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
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

// Reasons for a refusal that come from the host.
const (
	TooLarge = "these keys hold too much data that is still being merged"
	// Oversized is final for a request of one command.
	Oversized = phrase.TooMuchOldData + ": the limit for one command is 16 MiB, 2 MiB of values that it edits or displaces, 10,000 members (1 MiB) that it removes or copies, 100,000 that it looks at, and 512 KiB in its reply (64 KiB under an ID)"
	NoKeeper  = phrase.NoKeeper + " is in reach, and this key was not written since"
	TooLate   = "the write reached the host too late, and might have replaced a later one"
	OnItsWay  = "the key is " + phrase.OnItsWay + " from the other side of a merge"
	Ungranted = "the holder of a share of this stock has yet to agree"
	Busy      = "the host has too many long scripts or queries to run"
	// Overran is final.
	Overran = "the script took too much time or memory, and none of it took effect: the limit is 500,000 steps, and 16 bytes count as one; or it needs a library that only Redis has, such as cmsgpack"
	// OnStock is final for a request of one command.
	OnStock  = "a write to several keys has met one of the wrong type: only ATOLL.STOCK, ATOLL.TAKE and ATOLL.PUT change a stock, and they change no other key"
	Unmerged = "the host lacks records that this write may depend on, until a merge has ended"
)

// Reasons for a refusal that come from a node on the way.
const (
	Alone   = "this node is alone"
	NoHost  = "no confirmed host"
	TooFast = "the island cannot save writes this fast"
	// AfterDoubt is for what Floors cannot lift.
	AfterDoubt = "an earlier write to this key has just ended uncertain"
)

// An Outcome is the answer to a Request.
type Outcome struct {
	Fate    Fate
	Results []record.Result // if Saved, one for each operation
	Reason  string          // if Refused
	ID      string          // if Uncertain

	// If Saved, the epoch that ordered it. After a host change its two nodes need not hold it.
	Epoch, Host, Standby string
}

// Links is the part of the transport that the write path uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Queued(peer string, class link.Class) int
}
