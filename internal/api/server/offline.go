package server

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"atoll/internal/data/record"
)

// These give requests that come from no connection, as in the simulator.

// WriteNames lists the commands that can be writes.
func WriteNames() (names []string) {
	for _, cmd := range commands {
		if cmd.kind == write || cmd.variant != nil && slices.Contains(cmd.groups(), "@write") {
			names = append(names, cmd.name)
		}
	}
	return names
}

// OpsOf is the request for a write, or else the error to answer it with. A script must come with its source.
func OpsOf(args ...[]byte) (ops []record.Op, refusal string) {
	cmd, refusal := lookup(args)
	if refusal == "" {
		ops, refusal = cmd.ops(nil, args)
	}
	for i := range ops {
		if ops[i].Kind == record.Script {
			ops[i].Match = unlimitedBinding(string(ops[i].Match), 0, false)
		}
	}
	return ops, refusal
}

// Unrepeatable reports whether a write is guarded against resends.
func Unrepeatable(args ...[]byte) bool {
	cmd, refusal := lookup(args)
	return refusal == "" && cmd.adds
}

// EvalOps is OpsOf for an EVAL. The first of args are its keys.
func EvalOps(source string, keys int, args ...[]byte) []record.Op {
	ops, _ := OpsOf(append([][]byte{[]byte("eval"), []byte(source), fmt.Append(nil, keys)}, args...)...)
	return ops
}

// QueuedOps gives the ops that a command has in a transaction.
func QueuedOps(command string) (_ []record.Op, refusal string) {
	var tx transaction
	args := bytes.Fields([]byte(command))
	cmd, refusal := lookup(args)
	if refusal == "" {
		refusal = tx.add(nil, cmd, args, maxTransactionBytes)
	}
	for _, q := range tx.commands {
		refusal = cmp.Or(refusal, q.refusal)
	}
	return tx.ops, refusal
}

// HostCommands names those that a host may have to run on a key.
func HostCommands() (names []string) {
	for _, cmd := range commands {
		if cmd.kind == write || cmd.variant != nil || cmd.kind == read && cmd.query == nil && cmd.history == nil {
			names = append(names, cmd.name)
		}
	}
	return names
}
