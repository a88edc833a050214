package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// decodes reports whether other nodes can read all that a command would send them.
func decodes(c *conn, args [][]byte) (sends, ok bool) {
	cmd, refusal := lookup(args)
	switch {
	case refusal != "":
	case cmd.kind == write:
		if ops, refusal := cmd.ops(nil, args); refusal == "" && checkKeys(ops) == "" {
			r := wire.NewReader(wire.AppendList(nil, ops, record.Op.Append))
			return true, len(wire.ReadList(r, record.ReadOp)) <= record.MaxWideOps && len(ops) > 0 && r.Done() == nil
		}
	case cmd.pick != nil:
		if q, refusal := cmd.pick(c, args); refusal == "" {
			r := wire.NewReader(q.Append(nil))
			collection.ReadQuery(r)
			return true, r.Done() == nil && len(cmd.keysOf(args)) <= record.MaxOps
		}
	}
	return false, true
}

func TestNoCommandMakesARequestThatCannotBeDecoded(t *testing.T) {
	words := bytes.Fields([]byte("k 0 1 2 -1 * > $ - + 1-1 nx streams group hash fill"))
	words = append(words, nil, make([]byte, record.MaxKeyBytes+1), make([]byte, record.MaxMemberBytes+1), make([]byte, record.MaxValueBytes))
	c, random, sent := &conn{server: start(t, Config{}).server}, rand.New(rand.NewPCG(1, 1)), 0
	for _, cmd := range commands {
		for range 500 {
			args := [][]byte{[]byte(cmd.name)}
			for n := max(cmd.arity, -cmd.arity+random.IntN(4)); len(args) < n; {
				args = append(args, words[random.IntN(len(words))])
			}
			if last := args[max(len(args)-2, 0):]; cmd.arity < 0 && random.IntN(20) == 0 && len(slices.Concat(last...)) < 100 {
				for len(args)+len(last) <= clientLimits.Args {
					args = append(args, last...)
				}
			}
			for _, args := range [][][]byte{args, append(bytes.Fields([]byte("atoll.once id")), args...)} {
				if len(args) > clientLimits.Args {
					continue
				}
				sends, ok := decodes(c, args)
				if sent += bit(sends); !ok {
					t.Fatalf("no node could decode %.20q, which has %d words", args[:min(len(args), 8)], len(args))
				}
			}
		}
	}
	if sent < 10_000 {
		t.Errorf("only %d commands were accepted", sent)
	}
}

func TestMembersDoNotCountAsATransactionsKeys(t *testing.T) {
	for shape, want := range map[[2]int]string{{10, 1}: "", {12, 1}: errTransactionTooWide, {10, 120}: errTransactionTooWide} {
		tx, refusal := new(transaction), ""
		for i := 0; i < record.MaxOps && refusal == ""; i++ {
			args := bytes.Fields(fmt.Appendf(nil, "HSET %0*d%s", shape[1], i, strings.Repeat(" f v", shape[0])))
			cmd, _ := lookup(args)
			refusal = tx.add(nil, cmd, args, maxTransactionBytes)
		}
		if refusal != want || checkKeys(tx.ops) != "" {
			t.Errorf("with %d fields each, and keys of %d bytes: %q", shape[0], shape[1], refusal)
		}
	}
}
