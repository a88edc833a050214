// Package phrase holds the words by which a program tells one refusal from
// others with the same code. The node words its refusals with them and the Go
// client looks for them. Released clients do too, so they cannot change.
package phrase

// After TRYAGAIN. The write may yet be taken without ATOLL.ONCE.
const (
	NoKeeper   = "no keeper" // also after STALE
	NoMoreIDs  = "no more IDs"
	TooManyIDs = "too many IDs"
)

// PastCeiling is after TRYAGAIN too. A pop has waited for as long as its connection may write, and has found nothing.
const PastCeiling = "the connection's time for writes is over"

// After STALE. The node is in touch with its island, and will serve the read once a merge has ended.
const (
	OnItsWay   = "still on its way" // also after TRYAGAIN
	OutOfStep  = "may lack an earlier one"
	FillingGap = "filling a gap"
)

// AcrossASplit is after STALE too. That refusal lasts as long as the split, so it names a way to go on.
const AcrossASplit = "follow some that are across a split"

// After ERR. Those that Redis has are in its words.
const (
	NoSnapshot     = "no such snapshot"
	InvalidCursor  = "invalid cursor"
	ReplyTooLarge  = "reply too large"
	TooMuchOldData = "too much old data in these keys"
	StoreFull      = "the store is full"
	LostToken      = "session token names lost writes"
	LostPlace      = "this ID does not say which entries you have had"
	NothingWritten = "takes a command that writes"
	HoldsPublish   = "cannot hold a PUBLISH" // only from release 0.4.0
	OnlyItsKeys    = "a script may use only the keys in KEYS"
	ReservedKeys   = "keys that start with the bytes ff 00 fe a7 01 are reserved"
	TooManyClients = "max number of clients"
	NeedlessAuth   = "AUTH <password>" // the node has no password
)
