package client

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"atoll/internal/data/phrase"
)

const onceCommand, packedCommand = "ATOLL.ONCE", "ATOLL.EXEC"

const (
	// resendFor outlasts an election. After that, other nodes may know more.
	resendFor = 8 * time.Second
	// trustIDsFor is well inside the time for which an island remembers an ID.
	trustIDsFor = 5 * time.Minute
	// A question that takes longer than slowQuestion may have outlived the ID.
	slowQuestion = 30 * time.Second
)

// A kind says how a command is retried.
type kind uint8

const (
	unknown   kind = iota // perhaps a write, so only after a refusal
	read                  // at any time
	write                 // after a refusal, or once it is known not to be saved
	forbidden             // never sent: it would change a connection that later calls use
)

var kinds = map[string]kind{}

// doMoreThanRead are retried as reads are, but must not be sent unasked.
var doMoreThanRead = strings.Fields("CONFIG SCRIPT ATOLL.SNAPSHOT ATOLL.RELEASE ATOLL.OUTCOME ATOLL.FORGET ATOLL.CARRYOUT ATOLL.CARRYIN")

func init() {
	for kind, names := range map[kind]string{
		read: "GET MGET EXISTS TOUCH TYPE STRLEN GETRANGE SUBSTR LCS KEYS RANDOMKEY TTL PTTL EXPIRETIME PEXPIRETIME SCAN DBSIZE PING ECHO INFO COMMAND CONFIG TIME SCRIPT EVAL_RO EVALSHA_RO " +
			"HGET HMGET HEXISTS HSTRLEN HLEN HKEYS HVALS HGETALL HRANDFIELD HSCAN SCARD SMEMBERS SISMEMBER SMISMEMBER SRANDMEMBER SSCAN SUNION SINTER SDIFF SINTERCARD " +
			"ZCARD ZSCORE ZMSCORE ZRANK ZREVRANK ZCOUNT ZLEXCOUNT ZRANGE ZREVRANGE ZRANGEBYSCORE ZREVRANGEBYSCORE ZRANGEBYLEX ZREVRANGEBYLEX ZRANDMEMBER ZSCAN " +
			"ZUNION ZINTER ZDIFF ZINTERCARD GEOPOS GEOHASH GEODIST GEOSEARCH GEORADIUS_RO GEORADIUSBYMEMBER_RO LLEN LRANGE LINDEX LPOS XLEN XRANGE XREVRANGE XREAD XPENDING XINFO ATOLL.MEMBERSAT " +
			"ATOLL.GET ATOLL.PEEK ATOLL.CONFLICTS ATOLL.CONFLICTED ATOLL.WRITTEN ATOLL.DUMP ATOLL.SNAPSHOT ATOLL.DUMPAT ATOLL.RELEASE ATOLL.STATUS ATOLL.CLOCK ATOLL.OUTCOME ATOLL.MESH ATOLL.FORGET ATOLL.CARRYOUT ATOLL.CARRYIN ATOLL.SHARES ATOLL.POPPED",
		write: "SET MSET DEL INCR DECR INCRBY DECRBY ATOLL.SETIF ATOLL.DELIF ATOLL.RESTORE ATOLL.RESTOREIF ATOLL.RESTORELOSER ATOLL.REPLACE ATOLL.DISMISS ATOLL.ONCE " +
			"HSET HMSET HSETNX HDEL HGETDEL HINCRBY HINCRBYFLOAT SADD SREM SMOVE SPOP SUNIONSTORE SINTERSTORE SDIFFSTORE ZADD ZINCRBY ZREM ZREMRANGEBYRANK " +
			"ZREMRANGEBYSCORE ZREMRANGEBYLEX ZPOPMIN ZPOPMAX ZMPOP ZRANGESTORE ZUNIONSTORE ZINTERSTORE ZDIFFSTORE GEOADD GEOSEARCHSTORE XADD XDEL XTRIM XACK XGROUP XCLAIM XAUTOCLAIM " +
			"LPUSH RPUSH LPUSHX RPUSHX LINSERT LSET LREM LTRIM LPOP RPOP LMPOP LMOVE RPOPLPUSH BLPOP BRPOP BLMPOP BLMOVE BRPOPLPUSH BZPOPMIN BZPOPMAX BZMPOP " +
			"SETEX PSETEX GETEX EXPIRE PEXPIRE EXPIREAT PEXPIREAT PERSIST ATOLL.SETUNTIL ATOLL.REPLACEUNTIL " +
			"SETNX MSETNX MSETEX GETSET GETDEL DELIFEQ UNLINK APPEND SETRANGE INCRBYFLOAT RENAME RENAMENX COPY EVAL EVALSHA ATOLL.EXEC ATOLL.STOCK ATOLL.TAKE ATOLL.PUT ATOLL.RECLAIM",
		forbidden: "HELLO AUTH RESET QUIT MULTI WATCH SUBSCRIBE PSUBSCRIBE SSUBSCRIBE UNSUBSCRIBE PUNSUBSCRIBE SUNSUBSCRIBE " +
			"ATOLL.WATCH ATOLL.UNWATCH ATOLL.SESSION ATOLL.RECEIPT",
	} {
		for name := range strings.FieldsSeq(names) {
			kinds[name] = kind
		}
	}
}

// A stage is what a call sends next.
//
// A write in doubt is never simply sent again. The next node may be in another
// island, which would count it a second time; and even a SET could land late,
// on top of the session's next one. Only a node that has itself answered
// UNCERTAIN remembers enough to take the same ATOLL.ONCE again.
type stage uint8

const (
	sending   stage = iota // the command: no attempt so far can take effect
	resending              // the same ATOLL.ONCE, on the connection that answered UNCERTAIN
	settling               // ATOLL.OUTCOME: one attempt may take effect
	replaying              // the same ATOLL.ONCE: it is saved, and its answer is wanted
	done
)

// A call is one command on its way to a reply.
type call struct {
	command []any
	kind    kind
	size    int  // about its bytes on the wire
	plain   bool // a write whose only answer is OK
	once    bool // sent inside ATOLL.ONCE
	taking  taking
	blocks  bool // it is a turn of block, and so alone in its pipeline
	ownID   bool // the app chose the ID, so the call cannot take another

	stage stage
	id    string    // of the last attempt, if it has one
	sent  time.Time // when that began, if it went inside ATOLL.ONCE
	reply *Reply    // until done, its error is what giving up would mean
}

func newCall(command []any, reply *Reply) (*call, error) {
	var name string
	if len(command) > 0 {
		name, _ = command[0].(string)
	}
	if name = strings.ToUpper(name); name == "" {
		return nil, fmt.Errorf("%w: a command starts with its name, as a string", ErrRejected)
	}
	k := &call{command: command, kind: kinds[name], reply: reply, plain: isPlain(name, command)}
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
	if name == onceCommand && len(command) > 2 {
		k.command, k.id, k.once, k.ownID = command[2:], fmt.Sprint(withStrings(command[1])), true, true
		name = strings.ToUpper(textOf(command[2]))
	}
	k.taking = takings[name]
	return k, nil
}

func isPlain(name string, command []any) bool {
	if name == "SET" {
		return len(command) == 3 || len(command) == 5 && (command[3] == "PX" || command[3] == "EX")
	}
	return name == "MSET" || name == "SETEX" || name == "PSETEX" || name == "ATOLL.SETUNTIL"
}

// next is the command for this attempt.
func (k *call) next() []any {
	switch {
	case k.stage == settling && k.once:
		return question(k.id, since(k.sent))
	case k.stage == settling:
		return []any{"ATOLL.OUTCOME", k.id}
	case !k.once:
		return k.command
	case k.stage == sending:
		if k.sent = time.Now(); !k.ownID {
			k.id = newID(k.sent)
		}
	}
	return append([]any{onceCommand, k.id}, k.command...)
}

// answered takes a node's reply to next.
func (k *call) answered(reply Reply) {
	switch {
	case k.stage == settling:
		k.settle(reply)
	case k.stage == replaying && k.refusesAttempt(reply.Err): // it is saved, and its answer cannot be had
		k.doubt(reply.Err)
		k.stage = done
	case k.stage == resending && k.refusesAttempt(reply.Err):
	case k.stage == sending && k.once && !k.ownID && takesNoID(k.command, reply.Err):
		k.reply.Err, k.once, k.id, k.kind = fmt.Errorf("%w: it was not sent again without an ID", ErrTryAgain), false, "", unknown
	case !passing(reply.Err), k.blocks && says(reply.Err, phrase.PastCeiling):
		*k.reply, k.stage = reply, done
	case k.stage != sending:
	case errors.Is(reply.Err, ErrUncertain) && k.once:
		if k.doubt(reply.Err); !k.leavesDoubt() {
			k.stage = resending
		}
	case errors.Is(reply.Err, ErrUncertain):
		k.id, _, _ = strings.Cut(reply.Err.(*ServerError).Message, " ")
		k.doubt(reply.Err)
	default:
		if k.reply.Err = reply.Err; !k.ownID && !k.isPop() && cannotKeepIDs(reply.Err) {
			k.once, k.id = false, ""
		}
	}
	if k.stage == resending && time.Since(k.sent) > resendFor {
		k.stage = settling
	}
}

// refusesAttempt reports a lasting error that depends on the node, the user or the moment. It says nothing of an earlier attempt.
// A transaction that ran has its errors among its replies, so any error for all of it is one: releases differ in what they take.
func (k *call) refusesAttempt(err error) bool {
	refusal, ok := err.(*ServerError)
	return ok && !passing(err) && (k.command[0] == packedCommand || errors.Is(err, ErrAuth) || errors.Is(err, ErrForbidden) || refusal.Code == "NOSCRIPT" ||
		says(err, phrase.StoreFull, phrase.LostToken, phrase.TooMuchOldData))
}

// forgotten reports that the island may have forgotten an ID in doubt. It would then run it again.
func (k *call) forgotten() bool { return k.once && k.stage != sending && since(k.sent) > trustIDsFor }

// cannotKeepIDs reports a refusal that the same write may not get without ATOLL.ONCE.
// It still takes effect at most once then, but is more likely to end as uncertain.
func cannotKeepIDs(refusal error) bool {
	return says(refusal, phrase.NoKeeper, phrase.NoMoreIDs, phrase.TooManyIDs)
}

// takesNoID reports a transaction that can only go without ATOLL.ONCE, such as one that only publishes. No script's error comes in this place.
func takesNoID(command []any, refusal error) bool {
	return refusal != nil && command[0] == packedCommand && says(refusal, phrase.NothingWritten, phrase.HoldsPublish)
}

func (k *call) settle(reply Reply) {
	outcome, _ := reply.Value.(string)
	switch outcome := Outcome(outcome); {
	case outcome == Saved && k.once:
		k.stage = replaying
	case outcome == Saved && k.plain:
		*k.reply, k.stage = Reply{Value: "OK"}, done
	case outcome == NotSaved && !k.forgotten():
		k.reply.Err = fmt.Errorf("%w: %s was not saved", ErrTryAgain, k.id)
		if k.id, k.stage = "", sending; k.ownID {
			k.stage = done // the ID is spent
		}
	case outcome == Saved, reply.Err != nil && !passing(reply.Err):
		k.stage = done // its answer cannot be had
	}
}

// lost notes that next may have reached a node, which gave no answer.
func (k *call) lost(cause error) {
	if k.kind == read || k.stage != sending {
		k.unsent(cause)
	} else {
		k.doubt(cause)
	}
}

func (k *call) doubt(cause error) {
	k.reply.Err, k.stage = &UncertainError{ID: k.id, Cause: cause}, settling
	if k.id == "" {
		k.stage = done
	}
}

// unsent notes an attempt that failed, and adds no doubt.
func (k *call) unsent(cause error) {
	if k.stage == sending {
		k.reply.Err = cause
	} else if k.stage == resending {
		k.stage = settling
	}
	if !passing(cause) {
		k.stage = done
	}
}

// giveUp ends the call. stopped is why, unless its time ran out.
func (k *call) giveUp(stopped error) {
	switch doubt, uncertain := k.reply.Err.(*UncertainError); {
	case uncertain:
		doubt.stopped = stopped
	case k.reply.Err == nil:
		k.reply.Err = stopped
	case stopped != nil:
		k.reply.Err = fmt.Errorf("%w (%w)", stopped, k.reply.Err)
	}
}

// skip ends a call that will not be sent, because an earlier one gave up.
func (k *call) skip(earlier error) {
	refusal := ErrTryAgain
	if k.kind == read {
		refusal = ErrStale
	}
	k.reply.Err = fmt.Errorf("%w: not sent, after an earlier command failed (%v)", refusal, earlier)
}
