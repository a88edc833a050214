package server

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

var (
	memoryCommand = &command{name: "memory", arity: -2, kind: read, variant: memoryVariant, summary: "Estimates the bytes that a key takes: MEMORY USAGE key [SAMPLES n]."}
	usageCommand  = func() *command {
		cmd := reading("memory", -3, pickUsage, showUsage, "")
		cmd.beforeKeys, cmd.lastKey = 1, 2
		return cmd
	}()
)

func memoryVariant(args [][]byte) *command {
	if named(args[1], "usage") && len(args) > 2 {
		return usageCommand
	}
	return &command{name: "memory", run: func(c *conn, args [][]byte) { c.unknownSubcommand(args[1]) }}
}

const defaultSamples = 5

func pickUsage(args [][]byte) (*collection.Query, string) {
	q := &collection.Query{Type: record.TypeHash, Keys: args[2:3], By: collection.Size, Limit: defaultSamples}
	for pair := range slices.Chunk(args[3:], 2) {
		if len(pair) < 2 || !named(pair[0], "samples") {
			return nil, errSyntax
		}
		var ok bool
		if q.Limit, ok = record.ParseInt(pair[1]); !ok {
			return nil, errNotInteger
		} else if q.Limit < 0 {
			return nil, errSyntax
		}
	}
	return q, ""
}

func showUsage(c *conn, _ [][]byte, found *collection.Found) {
	if found.Exists {
		c.out.Int(found.Count)
	} else {
		c.out.Null()
	}
}
