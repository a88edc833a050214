package client

import (
	"errors"
	"fmt"
	"strings"
)

// A kind says when a command may be sent again.
type kind uint8

const (
	unknown   kind = iota // only after a refusal
	read                  // at any time
	write                 // only after a refusal
	forbidden             // it would change a connection that later calls use
)

var kinds = map[string]kind{}

func init() {
	for kind, names := range map[kind]string{
		read: "GET MGET EXISTS SCAN DBSIZE PING ECHO INFO COMMAND CONFIG " +
			"ATOLL.GET ATOLL.PEEK ATOLL.CONFLICTS ATOLL.CONFLICTED ATOLL.STATUS ATOLL.OUTCOME",
		write: "SET MSET DEL INCR DECR INCRBY DECRBY ATOLL.SETIF ATOLL.DELIF ATOLL.RESTORE ATOLL.DISMISS",
		forbidden: "HELLO AUTH RESET QUIT MULTI SUBSCRIBE PSUBSCRIBE UNSUBSCRIBE PUNSUBSCRIBE " +
			"ATOLL.WATCH ATOLL.UNWATCH ATOLL.SESSION ATOLL.RECEIPT",
	} {
		for name := range strings.FieldsSeq(names) {
			kinds[name] = kind
		}
	}
}

// A call is one command on its way to a reply.
type call struct {
	command []any
	kind    kind
	size    int    // about its bytes on the wire
	reply   *Reply // its error is the last attempt's, until done
	done    bool
}

func newCall(command []any, reply *Reply) (*call, error) {
	var name string
	if len(command) > 0 {
		name, _ = command[0].(string)
	}
	k := &call{command: command, kind: kinds[strings.ToUpper(name)], reply: reply}
	if name == "" {
		return nil, fmt.Errorf("%w: a command starts with its name, as a string", ErrRejected)
	}
	if k.kind == forbidden {
		return nil, fmt.Errorf("%w: %s needs a connection of its own", ErrRejected, name)
	}
	for _, arg := range command {
		k.size += 16
		switch arg := arg.(type) {
		case string:
			k.size += len(arg)
		case []byte:
			k.size += len(arg)
		case int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64, float64:
		default:
			return nil, fmt.Errorf("%w: an argument must be a string, a []byte or a number, not %T", ErrRejected, arg)
		}
	}
	return k, nil
}

func (k *call) next() []any { return k.command }

func (k *call) answered(reply Reply) {
	*k.reply, k.done = reply, !passing(reply.Err)
	if refusal, ok := reply.Err.(*ServerError); ok && errors.Is(refusal, ErrUncertain) {
		id, _, _ := strings.Cut(refusal.Message, " ")
		k.reply.Err, k.done = &UncertainError{ID: id, Cause: refusal}, true
	}
}

func (k *call) lost(err error) {
	if k.unsent(err); k.kind != read {
		k.reply.Err, k.done = &UncertainError{Cause: err}, true
	}
}

func (k *call) unsent(err error) { k.reply.Err, k.done = err, !passing(err) }

func (k *call) giveUp(stopped error) {
	if k.reply.Err == nil {
		k.reply.Err = stopped
	} else if stopped != nil {
		k.reply.Err = fmt.Errorf("%w (%w)", stopped, k.reply.Err)
	}
}

func (k *call) skip(cause error) {
	refusal := ErrTryAgain
	if k.kind == read {
		refusal = ErrStale
	}
	k.reply.Err = fmt.Errorf("%w: not sent, after an earlier command failed (%v)", refusal, cause)
}
