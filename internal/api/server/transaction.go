package server

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// A transaction is some commands that run as one. If it writes, watches or publishes, it is one request: a Require for
// each watched key, and then each command's ops, with a Read for each key that is read. Otherwise it is one read, like MGET.
// So a new command can be in one with no code here, if its ops are Plain or it reads only the keys that it names.
type transaction struct {
	watched  map[string]string // each key's version
	commands []queued
	ops      []record.Op     // of the commands
	keyBytes int             // of the ops
	keys     map[uint64]bool // see countKeys
	size     int             // bytes of arguments and versions
	scripts  *ownScripts     // nil unless it has a SCRIPT

	writes, adds, asks bool
	open               bool // MULTI has come
	spoilt             bool // a command could not join it
	permitted          int  // see permitQueued
}

// A queued command has the transaction's ops from first to end.
type queued struct {
	cmd        *command
	args       [][]byte
	first, end int
	question   *question
	query      *collection.Query // of a read of members, whose last op is a Select
	refusal    string            // for bad arguments, which Redis finds only as it runs a command. The others still run
}

const (
	maxTransactionBytes = record.MaxRequestBytes * 3 / 4
	// maxRowKeyBytes leaves a request room in a message, since each member repeats its key.
	maxRowKeyBytes      = 1 << 20
	errNotInTransaction = "ERR Command not allowed inside a transaction"
)

var errTransactionTooLarge = fmt.Sprintf("ERR transaction too large: the limit is %d commands, %[1]d keys and %d bytes", record.MaxOps, maxTransactionBytes)

var errTransactionTooWide = fmt.Sprintf("ERR transaction too large: the limit is %d keys and members together, and %d bytes with each member's key", record.MaxWideOps, maxRowKeyBytes)

// weight is about the memory that tx takes. It may be nil.
func (tx *transaction) weight() int {
	if tx == nil {
		return 0
	}
	return max(tx.size, tx.keyBytes) + opWeight*max(len(tx.ops), len(tx.commands))
}

// add copies a command to the end of tx, unless that would take it past room bytes. c may be nil.
func (tx *transaction) add(c *conn, cmd *command, args [][]byte, room int) (refusal string) {
	if cmd.kind != plain && cmd.kind != read && cmd.kind != write && cmd.name != "script" || cmd.query != nil || cmd.history != nil || cmd.pubsub || cmd.listens {
		return errNotInTransaction
	}
	q, size := queued{cmd: cmd, args: make([][]byte, len(args)), first: len(tx.ops)}, tx.size
	size += copyArgs(q.args, args, nil)
	ops := tx.ops[q.first:] // empty, with the spare room
	if cmd.kind == write {
		if ops, q.refusal = cmd.ops(ops, q.args); q.refusal != "" {
			ops = nil
		}
		if refusal = checkKeys(ops); tx.scripts != nil && !tx.scripts.supply(ops) {
			ops, q.refusal = nil, errNoScript
		}
	} else if cmd.pick != nil {
		if q.query, q.refusal = cmd.pick(c, q.args); q.refusal == "" && q.query.Snapshot != 0 {
			return errNotInTransaction
		} else if q.refusal == "" {
			ops = queryOps(ops, record.Select, q.query.Keys[0], q.query)
		}
	} else {
		for _, key := range cmd.keysOf(q.args) {
			ops = append(ops, record.Op{Kind: record.Read, Key: key, WantOld: !cmd.counts})
		}
		if cmd.name == "lcs" {
			ops[1].Joint = true
		}
	}
	q.end = q.first + len(ops)
	if own := q.ownRefusal(); own != "" {
		return own
	}
	keyBytes := tx.keyBytes
	for i := range ops {
		keyBytes += len(ops[i].Key)
	}
	switch wide := len(tx.watched)+q.end > record.MaxOps; {
	case slices.ContainsFunc(ops, func(op record.Op) bool { return !op.Kind.Plain() }):
		return errNotInTransaction
	case size > room || wide && len(tx.watched)+tx.countKeys(ops) > record.MaxOps || len(tx.commands) == record.MaxOps:
		return errTransactionTooLarge
	case len(tx.watched)+q.end > record.MaxWideOps || wide && keyBytes > maxRowKeyBytes:
		return errTransactionTooWide
	case refusal == "":
		tx.commands, tx.ops, tx.size, tx.keyBytes = append(tx.commands, q), append(tx.ops, ops...), size, keyBytes
		tx.asks, tx.scripts = tx.asks || cmd.asks != nil || cmd.asksInside, tx.scripts.after(&q)
		tx.writes, tx.adds = tx.writes || cmd.kind == write && len(ops) > 0, tx.adds || cmd.adds && len(ops) > 0
	}
	return refusal
}

// ownRefusal is the one that a command is sure to get, if Redis would not give it. That keeps the others from running too.
func (q *queued) ownRefusal() string {
	text := q.refusal
	if q.cmd.asks != nil {
		_, text = q.cmd.asks(q.args)
	} else if selectsAnother(q.args) {
		return errOneDatabase
	}
	if !refusal.IsOwn(text) {
		return ""
	}
	return text
}

// markJoint has the host undo all of a transaction if one of these ops meets such a refusal. Like fromUnix, it comes after an ID's digest.
func markJoint(ops []record.Op) {
	for i := range ops {
		op := &ops[i]
		op.Joint = op.Joint || slices.Contains([]record.Kind{record.Append, record.SetRange, record.OnStream, record.Select, record.Script}, op.Kind)
	}
}

// countKeys counts those that tx and some more ops name.
func (tx *transaction) countKeys(more []record.Op) int {
	if tx.keys == nil {
		tx.keys, more = map[uint64]bool{}, slices.Concat(tx.ops, more)
	}
	for i := range more {
		if !record.IsRow(more[i].Key) {
			tx.keys[hashKey(more[i].Key)] = true
		}
	}
	return len(tx.keys)
}

// command gives the one command that runs tx, and its arguments: a read's keys, or all that a write's commands had.
func (tx *transaction) command() (*command, [][]byte, *picks) {
	cmd, args := &command{name: execCommand.name, asksInside: tx.asks, holdsBack: tx.scripts != nil, run: tx.read}, [][]byte{nil}
	// A read can be refused or repeated after it has run, and its messages could not be taken back.
	if tx.writes || len(tx.watched) > 0 || tx.asks && len(tx.ops) > 0 {
		for _, q := range tx.commands {
			args = append(args, q.args...)
		}
		return tx.asWrite(cmd), args, nil
	}
	for i := range tx.ops {
		cmd.kind, cmd.lastKey, args = read, -1, append(args, tx.ops[i].Key)
	}
	var picked *picks
	for _, q := range tx.commands {
		if q.query != nil && q.refusal == "" {
			picked = cmp.Or(picked, &picks{queries: make([]*collection.Query, len(tx.ops))})
			picked.queries[q.first], q.query.InStep = q.query, true
		}
	}
	return cmd, args, picked
}

func (tx *transaction) asWrite(cmd *command) *command {
	cmd.kind, cmd.adds, cmd.ops, cmd.reply = write, tx.adds, tx.request, &wording{'*', tx.answerSaved}
	if len(tx.watched) > 0 {
		cmd.reply.first = '-'
	}
	return cmd
}

func (tx *transaction) request(ops []record.Op, _ [][]byte) ([]record.Op, string) {
	if len(tx.watched) == 0 {
		return record.Group(tx.ops), ""
	}
	for key, version := range tx.watched {
		ops = append(ops, record.Op{Kind: record.Require, Key: []byte(key), Cond: record.IfVersion, Match: []byte(version)})
	}
	return record.Group(append(ops, tx.ops...)), ""
}

// outdated reports whether a watched key has kept tx from running.
func (tx *transaction) outdated(results []record.Result) bool {
	return slices.ContainsFunc(results[:min(len(results), len(tx.watched))], func(r record.Result) bool { return r.Status == record.Outdated })
}

func (tx *transaction) answerSaved(c *conn, results []record.Result) {
	if tx.outdated(results) {
		c.out.NullArray()
		return
	}
	results = results[len(tx.watched):]
	tx.answerEach(c, func(q *queued) { q.answerSaved(c, tx.ops[q.first:q.end], results[q.first:q.end]) })
}

// answerEach words the whole reply. What the keys give is bounded before that, and the other commands share a bound here.
func (tx *transaction) answerEach(c *conn, answer func(*queued)) {
	c.takeMessages(tx)
	c.out.Array(len(tx.commands))
	room := order.MaxToldBytes
	for i := range tx.commands {
		q, start := &tx.commands[i], len(c.out.Buf)
		switch {
		case q.first < q.end || q.question != nil:
			answer(q)
		case room < 0:
			c.out.Error(transactionReplyTooLarge(order.MaxToldBytes))
		default:
			answer(q)
			room -= len(c.out.Buf) - start
			c.keepIfRoom(q.cmd, start)
		}
	}
}

func transactionReplyTooLarge(limit int) string {
	return fmt.Sprintf("ERR %s: the limit for a transaction is %d bytes", phrase.ReplyTooLarge, limit)
}

// answerSaved words the results of a command's own ops.
func (q *queued) answerSaved(c *conn, ops []record.Op, results []record.Result) {
	if q.cmd.kind == write && q.refusal == "" {
		c.answerSaved(&call{cmd: q.cmd, args: q.args}, ops, results)
		return
	}
	var infos []store.Info
	for _, r := range results {
		info := store.Info{Value: r.Old, Exists: r.Existed, Deadline: r.Number}
		if r.Status == record.OtherType && len(r.Old) > 0 {
			info.Type = record.Type(r.Old[0]) % record.Types
		}
		infos = append(infos, info)
	}
	if q.query != nil && q.refusal == "" {
		infos[0].Found = foundIn(results[len(results)-1])
	}
	q.answer(c, infos)
}

// read answers a transaction that only reads.
func (tx *transaction) read(c *conn, args [][]byte) {
	infos, size := make([]store.Info, 0, len(tx.ops)), 0
	if len(tx.ops) > 0 {
		c.source.GetInfos(args[1:], func(info store.Info) {
			if size += len(info.Value) + info.Found.Size(); size <= cache.MaxAnswerBytes {
				info.Value = bytes.Clone(info.Value)
				infos = append(infos, info)
			}
		})
	}
	if size > cache.MaxAnswerBytes {
		c.out.Error(transactionReplyTooLarge(cache.MaxAnswerBytes))
		return
	}
	tx.answerEach(c, func(q *queued) { q.answer(c, infos[q.first:q.end]) })
}

// answer runs a command that writes nothing, on what was read of its keys.
func (q *queued) answer(c *conn, infos []store.Info) {
	if q.refusal != "" {
		c.out.Error(q.refusal)
	} else if q.question != nil {
		c.wordAnswer(&call{question: q.question})
	} else {
		c.readFrom(&fetched{infos: infos}, &call{cmd: q.cmd, args: q.args})
	}
}

// packedCommand is a transaction in one command, which can therefore have an ID.
var packedCommand = &command{name: "atoll.exec", arity: -3, kind: write, summary: "Runs commands as a transaction. Before each comes the number of its words."}

func (k *call) isTransaction() bool {
	return k.cmd.name == execCommand.name || k.cmd.name == packedCommand.name || k.cmd.name == "atoll.once" && named(k.args[2], packedCommand.name)
}

// unpack gives the command that runs one ATOLL.EXEC.
func unpack(args [][]byte) (*command, string) {
	tx := new(transaction)
	for rest := args[1:]; len(rest) > 0; {
		n, ok := record.ParseInt(rest[0])
		if !ok || n < 1 || n >= int64(len(rest)) {
			return nil, errSyntax
		}
		if named(rest[1], "multi", "exec", "discard", "atoll.exec", "atoll.once") {
			return nil, errNotInTransaction
		}
		cmd, refusal := lookup(rest[1 : 1+n])
		if refusal == "" {
			refusal = tx.add(nil, cmd, rest[1:1+n], maxTransactionBytes)
		}
		if rest = rest[1+n:]; refusal != "" {
			return nil, refusal
		}
	}
	cmd := &command{name: packedCommand.name, parts: tx.commands, asksInside: tx.asks, holdsBack: tx.scripts != nil}
	if len(tx.ops) > 0 {
		return tx.asWrite(cmd), ""
	}
	cmd.run = tx.read
	return cmd, ""
}
