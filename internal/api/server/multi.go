package server

import (
	"fmt"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// A transaction is put together as its commands are parsed, so that many can be in flight on one connection.
// Each leaves a call in the queue that only answers QUEUED, and EXEC becomes one command that does all the work.

var (
	multiCommand   = &command{name: "multi", arity: 1, frames: true, run: (*conn).ok, summary: "Begins a transaction."}
	execCommand    = &command{name: "exec", arity: 1, frames: true, summary: "Runs a transaction, as one write."}
	discardCommand = &command{name: "discard", arity: 1, frames: true, run: (*conn).ok, summary: "Drops a transaction."}
	watchCommand   = &command{name: "watch", arity: -2, lastKey: -1, kind: read, frames: true, history: countOnly, summary: "Has the next transaction run only if some keys have not changed."}
	unwatchCommand = &command{name: "unwatch", arity: 1, frames: true, run: (*conn).ok, summary: "Undoes WATCH."}

	multiCommands = []*command{multiCommand, execCommand, discardCommand, watchCommand, unwatchCommand, packedCommand}

	queuedReply = &command{run: func(c *conn, _ [][]byte) { c.out.Status("QUEUED") }}
)

const errExecAbort = "EXECABORT Transaction discarded because of previous errors."

var errTooManyWatched = fmt.Sprintf("ERR too many watched keys: the limit is %d, or %d bytes", record.MaxOps, maxTransactionBytes)

// frame takes a call that has just been parsed, if it frames a transaction or the connection has one.
func (c *conn) frame(k *call) {
	if !c.authed {
		c.tx = nil
		return
	}
	if c.tx == nil {
		c.tx = new(transaction)
	}
	switch tx := c.tx; {
	case k.cmd == nil:
		tx.spoilt = tx.spoilt || tx.open
	case k.cmd == quitCommand || k.cmd.name == "reset":
		c.tx = nil
	case tx.open:
		c.frameInside(k)
	case k.cmd == multiCommand:
		tx.open, k.tx = true, tx
	case k.cmd == watchCommand:
		tx.watch(k)
	case k.cmd == unwatchCommand:
		c.tx = nil
	case k.cmd == execCommand:
		k.refusal = "ERR EXEC without MULTI"
	case k.cmd == discardCommand:
		k.refusal = "ERR DISCARD without MULTI"
	}
}

func (c *conn) frameInside(k *call) {
	switch tx := c.tx; k.cmd {
	case multiCommand:
		k.refusal = "ERR MULTI calls can not be nested"
	case watchCommand:
		k.refusal = "ERR WATCH inside MULTI is not allowed"
	case discardCommand:
		c.tx = nil
	case execCommand:
		if c.tx = nil; tx.spoilt {
			k.refusal = errExecAbort
		} else {
			k.cmd, k.args, k.picks = tx.command()
			k.tx = tx
		}
	default:
		if k.refusal = tx.add(c, k.cmd, k.args, min(maxTransactionBytes, c.share(maxQueuedBytes))); k.refusal != "" {
			tx.spoilt = true
		} else {
			k.cmd, k.args, k.tx, k.first = queuedReply, k.args[:1], tx, len(tx.commands)
		}
	}
}

// permitQueued is permit for MULTI, EXEC and the calls between them. It counts those that pass,
// so a transaction does not run if any part of it was refused, or was dropped for being late.
func (c *conn) permitQueued(k *call) {
	tx, sent := k.tx, call{cmd: k.cmd, args: k.args}
	switch k.cmd {
	case queuedReply:
		sent.cmd, sent.args = tx.commands[k.first-1].cmd, tx.commands[k.first-1].args
	case multiCommand:
	default:
		if sent.cmd, sent.args = execCommand, k.args[:1]; tx.permitted <= len(tx.commands) {
			sent.refusal = errExecAbort
		} else if !c.user.Unlimited { // it may have lost a right since
			sent.refusal = refusalOfAny(c.user, tx.commands)
		}
	}
	c.permit(&sent)
	switch k.refusal = sent.refusal; {
	case k.refusal == "" && sent.cmd != execCommand && tx.permitted == k.first:
		tx.permitted++
	case k.refusal != "" && c.tx == tx && len(tx.commands) == 0: // its client takes it that no transaction has begun
		c.tx = nil
	}
}

// neverRead is the version of a watched key until its WATCH has been served. No key has it,
// so a transaction does not run if that read was refused.
const neverRead = "?"

// versionBytes is more than a version takes, unless its key is forked or pinned. A request has room for those too.
const versionBytes = 128

// watch makes k a read of its keys' versions. The host compares them, so a stale one only costs a retry.
func (tx *transaction) watch(k *call) {
	if tx.watched == nil {
		tx.watched = map[string]string{}
	}
	for _, key := range k.args[1:] {
		if _, has := tx.watched[string(key)]; has {
			continue
		}
		if len(tx.watched) == record.MaxOps || tx.size+len(key)+versionBytes > maxTransactionBytes {
			k.refusal, tx.spoilt = errTooManyWatched, true
			return
		}
		tx.watched[string(key)], tx.size = neverRead, tx.size+len(key)+versionBytes
	}
	k.cmd = new(*watchCommand)
	k.cmd.run = func(c *conn, args [][]byte) {
		versions := c.versionsToWatch(args[1:])
		if versions == nil {
			c.refuseRead(errOnItsWay)
			return
		}
		for i, version := range versions {
			if key := string(args[1+i]); tx.watched[key] == neverRead {
				tx.watched[key] = version
			}
		}
		c.out.Status("OK")
	}
}

// versionsToWatch gives nil if a merge is bringing members that one of the versions stands for.
func (c *conn) versionsToWatch(keys [][]byte) []string {
	versions := c.source.Versions(keys)
	for i, key := range keys {
		var info store.Info
		if own, isOwn := c.source.(paced); isOwn {
			own.judgeVersion(key, &info)
		} else {
			info = c.fetched.infos[i]
		}
		if info.Err == errOnItsWay {
			return nil
		} else if info.Partial {
			versions[i] = order.PartedVersion(versions[i], c.server.backend.Status().Epoch)
		} else if versions[i] == "" {
			versions[i] = record.FirstMissing
		}
	}
	return versions
}
