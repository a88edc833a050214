package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"atoll/internal/data/phrase"
)

// Test for these with [errors.Is]. A write that failed has changed nothing,
// and never will, unless its error is ErrUncertain.
var (
	// ErrNotFound means that the key has no value.
	ErrNotFound = errors.New("atoll: no such key")
	// ErrTryAgain means that a node refused the write, and may take it later.
	ErrTryAgain = errors.New("atoll: write refused")
	// ErrStale means that a node refused the read: it has no proof of
	// freshness, or lacks what the session has seen. See [Client.Peek].
	ErrStale = errors.New("atoll: read refused")
	// ErrUncertain means that the write takes effect once or not at all. The
	// error is an [*UncertainError].
	ErrUncertain = errors.New("atoll: the write may or may not take effect")
	// ErrUnreachable means that the last node tried gave no answer.
	ErrUnreachable = errors.New("atoll: no answer")
	// ErrAuth means that the password is wrong or missing.
	ErrAuth = errors.New("atoll: wrong or missing password")
	// ErrForbidden means that the user lacks the right to a command, key or channel. It is also ErrRejected.
	ErrForbidden = errors.New("atoll: not permitted")
	// ErrRejected means that the command is at fault, as with a key that is too
	// large or an increment of a value that is no number.
	ErrRejected = errors.New("atoll: command rejected")
	// ErrWrongType means that the key holds another type than the command is for. It is also ErrRejected.
	ErrWrongType = errors.New("atoll: the key has another type")
	// ErrNoStock means that a stock has too few units left. It is also ErrRejected.
	ErrNoStock = errors.New("atoll: too few are left")
	// ErrNoShare means that the rest of a stock is out of reach, as in a split. It is also ErrRejected.
	ErrNoShare = errors.New("atoll: the rest is out of reach")
	// ErrNoSnapshot means that a [Client.Snapshot] can no longer be read. Take another.
	ErrNoSnapshot = errors.New("atoll: no such snapshot")
	// ErrClosed means that the client has been closed.
	ErrClosed = errors.New("atoll: client closed")
)

// A ServerError is a node's error reply.
type ServerError struct {
	Addr    string // the node that sent it; empty for one command of a transaction
	Code    string // the first word, such as STALE
	Message string // the rest
}

func newServerError(addr, reply string) *ServerError {
	code, message, _ := strings.Cut(reply, " ")
	return &ServerError{addr, code, message}
}

func (e *ServerError) Error() string {
	return "atoll: " + strings.TrimPrefix(e.Addr+": ", ": ") + e.Code + " " + e.Message
}

// Is matches the package's error for the reply's code.
func (e *ServerError) Is(target error) bool {
	switch {
	case e.Code == "TRYAGAIN":
		return target == ErrTryAgain
	case e.Code == "STALE":
		return target == ErrStale
	case e.Code == "UNCERTAIN":
		return target == ErrUncertain
	case e.Code == "NOAUTH", e.Code == "WRONGPASS", strings.HasPrefix(e.Message, phrase.NeedlessAuth):
		return target == ErrAuth
	case e.Code == "WRONGTYPE":
		return target == ErrWrongType || target == ErrRejected
	case e.Code == "NOSTOCK":
		return target == ErrNoStock || target == ErrRejected
	case e.Code == "NOSHARE":
		return target == ErrNoShare || target == ErrRejected
	case e.Code == "NOPERM":
		return target == ErrForbidden || target == ErrRejected
	case strings.HasPrefix(e.Message, phrase.NoSnapshot):
		return target == ErrNoSnapshot
	}
	return target == ErrRejected
}

// An UncertainError is a write whose fate the client could not learn in time.
// It never matches an error that promises that nothing was written.
type UncertainError struct {
	ID    string // for [Client.Outcome]; empty if the write had none
	Cause error  // what the last attempt met

	stopped error // the context's error or ErrClosed, if that ended the call
}

func (e *UncertainError) Error() string {
	return strings.TrimSpace(ErrUncertain.Error()+" "+e.ID) + " (" + e.Cause.Error() + ")"
}

// Is matches ErrUncertain, and what stopped the call, if anything did.
func (e *UncertainError) Is(target error) bool {
	return target == ErrUncertain || e.stopped != nil && errors.Is(e.stopped, target)
}

// passing reports whether another node, or a later attempt, may do better.
func passing(err error) bool {
	return err != nil && (errors.Is(err, ErrTryAgain) || errors.Is(err, ErrStale) ||
		errors.Is(err, ErrUnreachable) || errors.Is(err, ErrUncertain))
}

// awaitsMerge reports a read that is refused only until a merge has ended.
func awaitsMerge(err error) bool {
	return errors.Is(err, ErrStale) && says(err, phrase.OnItsWay, phrase.OutOfStep, phrase.FillingGap)
}

// says reports whether an error has any of some phrases.
func says(err error, phrases ...string) bool {
	return slices.ContainsFunc(phrases, func(words string) bool { return strings.Contains(err.Error(), words) })
}

// A BulkError has the error of each key that [Client.SetMany] could not save.
type BulkError map[string]error

func (e *BulkError) Error() string {
	first := slices.Min(slices.Collect(maps.Keys(*e)))
	return fmt.Sprintf("atoll: %d keys failed, such as %.100q: %v", len(*e), first, (*e)[first])
}

// Unwrap lets [errors.Is] find the error of any key.
func (e *BulkError) Unwrap() []error { return slices.Collect(maps.Values(*e)) }
