// Package refusal says why a write or a read was refused. Nodes tell each other a code, and only
// the app's node puts it in words. So a change of wording changes nothing else.
package refusal

import (
	"fmt"

	"atoll/internal/data/phrase"
	"atoll/internal/data/wire"
)

// A Code is one reason. Codes cross links, so a new one goes at the end.
type Code uint8

// The codes.
const (
	None  Code = iota
	Other      // its detail says all, and nothing acts on it

	// From the host.

	Merging
	Oversized
	NoKeeper
	TooLate
	OnItsWay
	Ungranted
	HostBusy
	Overran
	OnStock
	Unmerged
	StoreFull

	// From a node on a write's way.

	Alone
	NoHost
	TooFast
	AfterDoubt
	TooManyWrites
	TooManyIDs
	HeldUp

	// From a keeper or a cache.

	TooManyCommands
	LinkFull
	NoAnswer
	NoProof
	Behind
	NotKeepingUp
	CatchingUp
	ReaderBusy
	AnswerTooLarge
	LongHistory
	StillSorting
	Unended
	OutOfStep
	TokenAhead
	BelowFloor

	// From the host again.

	HalfMerged
	ManyDoubts
	Unwritable

	codes
)

var table = [codes]struct {
	text string
	// final begins the error of a write that would be refused again, if it was its request's only command.
	final string
}{
	Merging:    {text: "these keys hold too much data that is still being merged"},
	Oversized:  {final: "ERR", text: phrase.TooMuchOldData + ": the limit for one command is 16 MiB, 2 MiB of values that it edits or displaces, 10,000 members (1 MiB) that it removes or copies, 100,000 that it looks at, and 512 KiB in its reply (64 KiB under an ID)"},
	NoKeeper:   {text: phrase.NoKeeper + " is in reach, and this key was not written since"},
	TooLate:    {text: "the write reached the host too late, and might have replaced a later one"},
	OnItsWay:   {text: "the key is " + phrase.OnItsWay + " from the other side of a merge"},
	Ungranted:  {text: "the holder of a share of this stock has yet to agree"},
	HostBusy:   {text: "the host has too many long scripts or queries to run"},
	Unwritable: {final: "ERR", text: "the host could not have read its own record of this command, so none of it took effect; this is a bug in Atoll"},
	Overran:    {final: "ERR", text: "the script took too much time or memory, and none of it took effect: the limit is 500,000 steps, and 16 bytes count as one; or it needs a library that only Redis has, such as cmsgpack"},
	OnStock:    {final: "WRONGTYPE", text: "a write to several keys has met one of the wrong type: only ATOLL.STOCK, ATOLL.TAKE and ATOLL.PUT change a stock, and they change no other key"},
	Unmerged:   {text: "the host lacks records that this write may depend on, until a merge has ended"},
	HalfMerged: {text: "a split has cut a merge short, and the reply could show half of the other side's write to these keys: until the heal, send the commands one at a time"},
	ManyDoubts: {text: "the session has more uncertain writes than its token can name, and one may undo this write: wait until the absent nodes are back, or begin a new session"},
	StoreFull:  {final: "ERR", text: phrase.StoreFull},

	Alone:         {text: "this node is alone"},
	NoHost:        {text: "no confirmed host"},
	TooFast:       {text: "the island cannot save writes this fast"},
	AfterDoubt:    {text: "an earlier write to this key has just ended uncertain"},
	TooManyWrites: {text: "this node has too many writes waiting"},
	TooManyIDs:    {text: "this node has " + phrase.TooManyIDs + " in doubt"},
	HeldUp:        {text: "the write may have waited too long on its way to this node"},

	TooManyCommands: {text: "this node has too many commands waiting, or no way to a keeper"},
	LinkFull:        {text: "the link to the keeper is full"},
	NoAnswer:        {text: "no answer from a keeper"},
	NoProof:         {text: "no proof of freshness"},
	Behind:          {text: "this node is 2 s behind its host"},
	NotKeepingUp:    {text: "this node is not keeping up"},
	CatchingUp:      {text: "this node is catching up"},
	ReaderBusy:      {text: "the node has too much to read"},
	AnswerTooLarge:  {text: "the values would take over 2 MiB"},
	LongHistory:     {text: "one of these keys has a long history"},
	StillSorting:    {text: "the keys are still being sorted for the first scan"},
	Unended:         {text: "a key is past its deadline, and no host has said whether it was renewed"},
	OutOfStep:       {text: "this node has a write to one of these keys, and " + phrase.OutOfStep + " to another: read them one at a time"},
	TokenAhead:      {text: "the session has seen more than this node"},
	BelowFloor:      {text: phrase.NoKeeper + " in reach has all that this node must show"},
}

func (c Code) String() string {
	if c >= codes {
		return fmt.Sprintf("a node of a later release has given reason %d", uint8(c))
	}
	return table[c].text
}

// A Refusal is a reason. Its zero value is none.
type Refusal struct {
	Code   Code
	Detail string // if there is one, apps get it in the place of the code's words
}

// Of is a refusal with no detail.
func Of(code Code) Refusal { return Refusal{Code: code} }

// Saying is a refusal that has only words, such as a disk's error.
func Saying(detail string) Refusal { return Refusal{Other, detail} }

// Given reports whether something was refused.
func (r Refusal) Given() bool { return r.Code != None }

// Final reports whether one of a request's writes would get the same refusal again.
func (r Refusal) Final() bool { return r.Code < codes && table[r.Code].final != "" }

func (r Refusal) String() string {
	if r.Detail != "" {
		return r.Detail
	}
	return r.Code.String()
}

// OfWrite is the error for a write. Only one that was alone in its request can be told that the refusal is final.
func (r Refusal) OfWrite(alone bool) string {
	if alone && r.Final() {
		return table[r.Code].final + " " + r.String()
	}
	return "TRYAGAIN " + r.String()
}

// OfRead is the error for a read.
func (r Refusal) OfRead() string { return "STALE " + r.String() }

// Append appends the encoding of r.
func (r Refusal) Append(b []byte) []byte { return wire.AppendBytes(append(b, byte(r.Code)), r.Detail) }

// Read reads what Append wrote.
func Read(r *wire.Reader) Refusal { return Refusal{Code(r.Byte()), r.Text()} }
