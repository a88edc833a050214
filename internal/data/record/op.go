package record

import (
	"fmt"
	"iter"

	"atoll/internal/data/frontier"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
)

// Limits on what a client may write.
const (
	MaxKeyBytes     = 1024
	MaxValueBytes   = 64 << 10
	MaxOps          = 1024        // in one request
	MaxWideOps      = 12 * MaxOps // in a transaction, where each member takes one
	MaxRequestBytes = 256 << 10   // the sum of Op.Size over one request
)

// Errors from CheckRequest.
var (
	ErrKeyTooLong   = fmt.Errorf("key is longer than %d bytes", MaxKeyBytes)
	ErrTooManyOps   = fmt.Errorf("it names over %d keys and members, and an ID counts as one", MaxWideOps)
	ErrLCSTooLarge  = fmt.Errorf("values too large: the limit on the product of their lengths is %d", MaxLCSCells)
	ErrValueTooLong = fmt.Errorf("value is longer than %d bytes", MaxValueBytes)
)

// Kind is what an Op does.
type Kind uint8

// The kinds of Op.
const (
	Set Kind = iota
	Del
	Incr

	// The host runs the rest itself: they need more than a key's state.

	Restore // the conflict whose version is Match
	Dismiss // the same
	Adopt   // a conflict from a backup; see AdoptOp. If it is Derived, it does nothing if the key has that value
	Fill    // a Set if the key has no value, answered with a count
	Prune   // the history that the horizon in Value removes
	Guard   // the next Delta ops, whose digest is Value, under an ID. Match has notes of it. If it is Derived, they only stand for the command's own
	Ask     // for the outcome of an ID or a name. Delta is InWindow, the tag of a name's only epoch, or 0

	Expire     // gives a value the deadline in Timing, or takes its own away
	End        // a value, if its deadline has come. Any write of its key would do that first
	Uncount    // the increments that islands have run under one ID, but for one; see twins.go
	Free       // a marker, if the Floor allows
	RaiseFloor // by the Floor in Value, or add to the Absences that stand in for it while nodes are away

	Append   // Value, to the key's. The result's Number is the new length
	SetRange // likewise, from the offset Delta
	AddFloat // Value, to the key's. The result's Old is the sum
	Copy     // the value and deadline of the key Match, which a Require before it has found
	Read     // the key. The result's Number is its deadline
	Require  // that Cond holds. If not it is Outdated, and the Delta ops that start with it change nothing

	Supply     // a stock with units; see SupplyOp
	Take       // Delta units from a stock
	Reclaim    // the shares of the node in Value. The result's Number is their units
	ListShares // the result's Old is the stock's Ledger

	Open     // a collection, for ops on its rows; see OpenOp. If the key has another type, the Delta ops that start with it change nothing
	SetScore // of a row, to Value. The result's Number is 1 if that is news
	AddScore // Value, to that of a row
	AddEntry // to a stream, by the packed XADD in Value. The result's Old is its reply
	Select   // by the query in Value, whose keys the Reads before it have found. The result's Old is what it gives. If that is nothing, the next Delta ops change nothing
	Remove   // what a Select would give. If that is anything, the next Delta ops change nothing
	OnStream // like AddEntry, for any other command. If that is refused, the next Delta ops change nothing
	Gather   // what a Select would give, in the place of the key's value. The result's Number is the count
	Tidy     // a row that its head hides, or a head that has no row left, or a stream that has forked

	Declare // a key that the next Script may read and write
	Script  // on the keys of the Delta ops before it; see script.go. It only reads unless it is Derived. The result's Old is its reply

	Push // items to a list; see collection.Push. The result's Number is its length. If the key has another type, the next Delta ops change nothing
	kinds
)

// ChangesValue reports whether an Op of this kind can give its key another value.
func (k Kind) ChangesValue() bool {
	return k <= Restore || k == Fill || k == Expire || k.Edits() || k == Copy || k.MovesStock() || k >= Open && k <= Gather && k != Select || k == Declare || k == Push
}

// Plain reports whether an Op of this kind needs nothing but its key's state.
func (k Kind) Plain() bool { return k <= Incr || k == Expire || k == End || k >= Append }

// Cond is what must be true of a key for an Op to take effect.
type Cond uint8

// The conditions. IfEqual fails on a missing key.
const (
	Always Cond = iota
	IfAbsent
	IfPresent
	IfEqual
	IfVersion
	Derived    // always holds, but the write rests on what its request has read
	IfDeadline // the key's is the one in Match; see HastenOp
)

// A Pace is what an app's node knows of a request's haste.
type Pace uint8

// The paces.
const (
	BySize   Pace = iota // it yields if it is large
	Yielding             // it is part of a bulk load, and must leave links room to spare
	Steady               // its app keeps sending or has sent much more, so by yielding it would run out of time
	Pressing             // the same, and that app is being refused: it takes all that ordinary writes leave
)

// MaxLCSCells bounds the product of two values' lengths, to a few milliseconds of work.
const MaxLCSCells = 1 << 20

// An Op is one command on one key, before a host has ordered it.
type Op struct {
	Kind       Kind
	Cond       Cond
	WantOld    bool
	Several    bool               // its command writes other keys too
	Joint      bool               // it is in a transaction, which is undone if it meets a refusal that Redis would not give
	Shared     bool               // in a request's first Op: the request has several commands
	Pace       Pace               // of the request, if this is its first Op. It travels only to a keeper
	Waited     uint16             // in a request's first Op, if its node has just failed a write to the key: the milliseconds since the first try
	Timing     Timing             // for Set and Expire
	setting    uint16             // see On
	now        int64              // likewise
	Freed      bool               // for IfVersion: a write since that version may have been freed. It does not travel
	Key, Value []byte             // Value is for Set
	Match      []byte             // for IfEqual and IfVersion
	Delta      int64              // for Incr, or the time of a Timing
	fraction   int64              // see CountTo
	score      float64            // see CountScore
	Author     Author             // for Set and Del; see claim.go. It does not travel: the host takes it from the Turn
	Row        bool               // its node has made its key from a collection's and a member. It does not travel
	Merging    Merging            // for a row of a stream. It does not travel: the host chooses it
	Shown      *ShownRows         // for a removal of a collection, or nil
	Claiming   *Claiming          // like Author, for Incr
	Floor      int64              // above its session's write in doubt; see floor.go. It does not travel: the host takes it from the Turn
	ValueFloor int64              // the same, but only for a write that may have replaced the value. For Incr: with one that expires, or a collection
	Doubts     []Claim            // whose write that may be; see pin.go. Like Floor, they do not travel
	Open       func(Claim) bool   // reports whether such a write may yet turn up. If it is nil, any may
	Gone       Gone               // may be nil. It does not travel
	Absent     frontier.Frontier  // the part of State.TiesAt that its island lacks. It does not travel: the host finds it
	RestsOn    *frontier.Frontier // ties of the other keys that it may be made from, or nil. Likewise
	Under      *Floor             // for Incr; the mesh's. It does not travel
	Met        uint64             // for Guard: stands for the nodes that the app's node knows of
	Name       Name               // of the request, if this is its first Op
	Turn       session.Turn       // the same
	Spared     Spared             // the same
}

// IsChore reports whether op is a node's own upkeep of one key, which can be left for later.
func (op *Op) IsChore() bool { return op.Kind == End || op.Kind == Tidy || op.Cond == IfDeadline }

// Postponed is the status of a chore that has not run.
const Postponed = Outdated

// Size is what op counts against MaxRequestBytes.
func (op Op) Size() int { return len(op.Key) + len(op.Value) + len(op.Match) }

// Check reports a key or value that is too long. ReadOp refuses such an Op.
func (op *Op) Check() error {
	switch {
	case !keyFits(op.Key):
		return ErrKeyTooLong
	case (len(op.Value) > MaxValueBytes || len(op.Match) > MaxValueBytes && op.Kind != Guard) && op.hasAppsValue():
		return ErrValueTooLong
	}
	return nil
}

// hasAppsValue is false for an op that packs several, or what merges and absences have made. Only its request's size bounds that.
func (op *Op) hasAppsValue() bool {
	switch op.Kind {
	case Script, Push, Select, Tidy, Prune, RaiseFloor:
		return false
	}
	return op.Kind != Adopt || op.Delta != fromStore
}

// CheckRequest says why no node could decode a request with these ops, or gives nil.
func CheckRequest(ops []Op) error {
	if len(ops) > MaxWideOps {
		return ErrTooManyOps
	}
	for i := range ops {
		if err := ops[i].Check(); err != nil {
			return err
		}
	}
	return nil
}

// InRequests yields ops in as few requests as their limits allow.
func InRequests(ops []Op) iter.Seq[[]Op] {
	return func(yield func([]Op) bool) {
		for len(ops) > 0 {
			count, bytes := 1, ops[0].Size()
			for ; count < min(len(ops), MaxOps) && bytes+ops[count].Size() <= MaxRequestBytes; count++ {
				bytes += ops[count].Size()
			}
			if !yield(ops[:count:count]) {
				return
			}
			ops = ops[count:]
		}
	}
}

// An Op's head has its kind and condition above these bits.
const (
	opNamed     = 1
	opKindShift = 1
	opCondShift = 5
	opWantsOld  = 1 << 8
	opHasTurn   = 1 << 9
	opSeveral   = 1 << 10
	opRetried   = 1 << 11
	opTimed     = 1 << 12
	// From here come four more bits of the kind, and two of the pace. A further flag goes above them.
	opHighKindShift = 13
	opPaceShift     = 17
	opSpares        = 1 << 19
	opShared        = 1 << 20
	opShowsRows     = 1 << 21
	opJoint         = 1 << 22
	opUnknown       = 1 << 23
)

func (op *Op) hasValue() bool {
	return op.Kind == Set || op.Kind.Edits() || op.Kind == Supply || op.Kind == Reclaim || op.Kind >= Open || !op.Kind.Plain()
}
func (op *Op) hasDelta() bool {
	return op.Kind == Incr || op.Kind == SetRange || op.Kind == Require || op.Kind == Take || op.Kind >= Open || !op.Kind.Plain() || op.Timing.Rule() >= After
}
func (op *Op) hasMatch() bool {
	return op.Cond == IfEqual || op.Cond == IfVersion || op.Cond == IfDeadline || op.Kind == Copy || op.Kind == Script || !op.Kind.Plain()
}

// Append appends the encoding of op, without the fields that it does not use.
func (op Op) Append(b []byte) []byte {
	head := uint64(op.Kind&15)<<opKindShift | uint64(op.Kind>>4)<<opHighKindShift | uint64(op.Cond)<<opCondShift | uint64(op.Pace)<<opPaceShift
	if op.WantOld {
		head |= opWantsOld
	}
	if op.Shown != nil {
		head |= opShowsRows
	}
	if op.Several {
		head |= opSeveral
	}
	if op.Joint {
		head |= opJoint
	}
	if op.Shared {
		head |= opShared
	}
	if op.Waited > 0 {
		head |= opRetried
	}
	if !op.Turn.None() {
		head |= opHasTurn
	}
	if op.Timing != 0 {
		head |= opTimed
	}
	if op.Spared.Since != 0 {
		head |= opSpares
	}
	if op.Name.None() {
		b = wire.AppendUint(b, head)
	} else {
		b = op.Name.Append(wire.AppendUint(b, head|opNamed))
	}
	if !op.Turn.None() {
		b = op.Turn.Append(b)
	}
	if op.Spared.Since != 0 {
		b = op.Spared.append(b)
	}
	if op.Shown != nil {
		b = op.Shown.append(b)
	}
	if op.Waited > 0 {
		b = wire.AppendUint(b, uint64(op.Waited))
	}
	if op.Timing != 0 {
		b = append(b, byte(op.Timing))
	}
	if b = wire.AppendBytes(b, op.Key); op.hasValue() {
		b = wire.AppendBytes(b, op.Value)
	}
	if op.hasDelta() {
		b = wire.AppendInt(b, op.Delta)
	}
	if op.hasMatch() {
		b = wire.AppendBytes(b, op.Match)
	}
	if op.Kind == Guard {
		b = wire.AppendFixed(b, op.Met)
	}
	return b
}

// ReadOp reads what Op.Append wrote. The Op points into r's bytes.
func ReadOp(r *wire.Reader) (op Op) {
	op.Read(r)
	return op
}

// Read is ReadOp into a zero Op, which is too large to copy for every write.
func (op *Op) Read(r *wire.Reader) {
	head := r.Uint()
	op.Kind, op.Cond = Kind(head>>opKindShift&15|head>>opHighKindShift&15<<4), Cond(head>>opCondShift&7)
	op.WantOld, op.Several, op.Joint = head&opWantsOld != 0, head&opSeveral != 0, head&opJoint != 0
	op.Pace, op.Shared = Pace(head>>opPaceShift&3), head&opShared != 0
	if head&opNamed != 0 {
		op.Name = ReadName(r)
	}
	if head&opHasTurn != 0 {
		op.Turn = session.ReadTurn(r)
	}
	if head&opSpares != 0 {
		op.Spared = readSpared(r)
	}
	if head&opShowsRows != 0 {
		op.Shown = readShownRows(r)
	}
	if head&opRetried != 0 {
		op.Waited = uint16(r.Uint())
	}
	if head&opTimed != 0 {
		op.Timing = Timing(r.Byte())
	}
	if op.Key = r.Bytes(); op.hasValue() {
		op.Value = r.Bytes()
	}
	if op.hasDelta() {
		op.Delta = r.Int()
	}
	if op.hasMatch() {
		op.Match = r.Bytes()
	}
	if op.Kind == Guard {
		op.Met = r.Fixed()
	}
	if head >= opUnknown || op.Kind >= kinds || op.Cond > IfDeadline || op.Timing.Rule() > AtMeshTime || op.Check() != nil {
		r.Fail()
	}
}

// Status is how an Op ended. Only Applied changes the key.
type Status uint8

// The statuses.
const (
	Applied    Status = iota
	Skipped           // the condition failed, or Del found no key
	NotInteger        // Incr found a value that is not a 64-bit integer
	Overflow          // Incr would have left the 64-bit range
	Outdated          // the key is not at the version that the Op named
	Unreadable        // the host could not read the key's history
	OutOfTurn         // as a request's only result: it came too late, and none of it ran. Among others: its client had gone, and it gave way to a later write
	Unmerged          // likewise: it depends on its keys, and the host lacks records that may have changed them
	NoRoom            // likewise: it would make a full store larger. Old says why
	TooLong           // the value would pass MaxValueBytes
	NotFloat          // AddFloat found, or was given, something else
	NotFinite         // its sum would not be finite
	WrongType         // the key is a stock and the Op is not for one, or the reverse
	NoStock           // too few units are left
	NoShare           // enough are left, but out of reach; or the stock has no share of that site, which is in Old, or node
	Ungranted         // as a request's only result: a share's holder has not answered in time
	OtherType         // the key is a collection and the Op is not for one of its type, or the reverse. For a Read, Old has the type
	Overran           // as a request's only result: its scripts took too many steps
	Unwritable        // likewise: it made a record that no node could read
	statuses
)

// A Result is what the client learns from an Op.
type Result struct {
	Status  Status
	Existed bool   // the key had a value before the Op
	Old     []byte // that value, if the Op asked for it
	Number  int64  // the value after an Incr
}

const (
	resultExisted = 4 << iota
	resultHasOld
	resultHasNumber
	resultHighStatus // from here up are the higher bits of the status
)

// Append appends the encoding of res: one byte for a plain Set.
func (res Result) Append(b []byte) []byte {
	head := len(b)
	b = append(b, byte(res.Status&3)|byte(res.Status>>2)*resultHighStatus)
	if res.Existed {
		b[head] |= resultExisted
	}
	if res.Old != nil {
		b[head] |= resultHasOld
		b = wire.AppendBytes(b, res.Old)
	}
	if res.Number != 0 {
		b[head] |= resultHasNumber
		b = wire.AppendInt(b, res.Number)
	}
	return b
}

// ReadResult reads what Result.Append wrote.
func ReadResult(r *wire.Reader) Result {
	head := r.Byte()
	res := Result{Status: Status(head&3 | head/resultHighStatus<<2), Existed: head&resultExisted != 0}
	if head&resultHasOld != 0 {
		res.Old = r.Bytes()
	}
	if head&resultHasNumber != 0 {
		res.Number = r.Int()
	}
	if res.Status >= statuses {
		r.Fail()
	}
	return res
}
