package collection

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// HoldKept is how long a member stays held if nobody settles its try, and how long a node tries to.
const HoldKept = 7 * 24 * time.Hour

// Holds indexes the rows under one key that have an open hold; see record.RowHold. It is nil if there is none.
type Holds struct {
	byRow btree.Map[string, heldRow]
	byTry btree.Set[string] // each is a try's prefix, and then a row's key
	lives lifeCounts
	bytes int64
}

type heldRow struct {
	holds  []record.RowHold
	births []frontier.Dot
}

const tryBytes = 16

func tryPrefix(try record.TryName) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, tryBytes), try.ID), try.Call))
}

func (r heldRow) bytes(key string) int64 {
	return int64((1 + len(r.holds)) * (2*entryBytes + len(key)))
}

func (x *Holds) follow(row []byte, holds []record.RowHold, births []frontier.Dot) {
	key := string(row)
	if old, had := x.byRow.Delete(key); had {
		for _, h := range old.holds {
			x.byTry.Delete(tryPrefix(h.Try) + key)
		}
		x.lives.add(old.births, -1)
		x.bytes -= old.bytes(key)
	}
	if len(holds) == 0 {
		return
	}
	held := heldRow{holds, births}
	x.byRow.Set(key, held)
	for _, h := range holds {
		x.byTry.Insert(tryPrefix(h.Try) + key)
	}
	x.lives.add(births, 1)
	x.bytes += held.bytes(key)
}

// Len is the number of rows.
func (x *Holds) Len() int {
	if x == nil {
		return 0
	}
	return x.byRow.Len()
}

// Bytes is about the memory that x takes.
func (x *Holds) Bytes() int64 {
	if x == nil {
		return 0
	}
	return IndexBytes + x.bytes
}

// Lives gives the births of the cells that wait.
func (x *Holds) Lives() (births []frontier.Dot) {
	for i := 0; x != nil && i < len(x.lives); i++ {
		births = append(births, x.lives[i].birth)
	}
	return births
}

// Of lists the keys of the rows that a try holds.
func (x *Holds) Of(try record.TryName) (rows [][]byte) {
	if x.Len() == 0 {
		return nil
	}
	prefix := tryPrefix(try)
	x.byTry.Ascend(prefix, func(entry string) bool {
		row, matches := strings.CutPrefix(entry, prefix)
		if matches {
			rows = append(rows, []byte(row))
		}
		return matches
	})
	return rows
}

// From yields the keys of the rows in order, from one on, with their holds.
func (x *Holds) From(row string) iter.Seq2[string, []record.RowHold] {
	return func(yield func(string, []record.RowHold) bool) {
		if x != nil {
			x.byRow.Ascend(row, func(key string, held heldRow) bool { return yield(key, held.holds) })
		}
	}
}

// Clone is as for an Index.
func (x *Holds) Clone() *Holds {
	if x == nil {
		return nil
	}
	return &Holds{*x.byRow.Copy(), *x.byTry.Copy(), slices.Clone(x.lives), x.bytes}
}

// Following changes x for a row's new state, and gives it back. It keeps births, which are those of the cells that wait for a hold.
func (x *Holds) Following(row []byte, state record.State, births []frontier.Dot) *Holds {
	holds := state.Holds()
	if x == nil && len(holds) == 0 {
		return nil
	} else if x == nil {
		x = new(Holds)
	}
	if x.follow(row, holds, births); x.Len() == 0 {
		return nil
	}
	return x
}
