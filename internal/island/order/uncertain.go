package order

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"atoll/internal/data/epoch"
	"atoll/internal/data/record"
)

// Doubts is a node's memory of the IDs whose attempts ended uncertain.
type Doubts interface {
	// Doubt notes that an attempt may have run in e, and in no other epoch.
	Doubt(key []byte, e epoch.Tag)
	// AppendDoubts appends the notes of an ID.
	AppendDoubts(b, key []byte) []byte
}

// uncertain gives up on a call that only e can have ordered.
func (q *Requester) uncertain(c *call, e epoch.Tag) Outcome {
	for _, op := range c.Ops {
		if op.Kind == record.Guard && op.Delta > 0 {
			q.Doubts.Doubt(op.Key, e)
		}
	}
	return Outcome{Fate: Uncertain, ID: fmt.Sprintf("@%x", uint64(e))}
}

// EpochIn is the only epoch that can have ordered the request with this Outcome.ID, or 0.
func EpochIn(id string) epoch.Tag {
	digits, bound := strings.CutPrefix(id, "@")
	if tag, err := strconv.ParseUint(digits, 16, 64); bound && err == nil {
		return epoch.Tag(tag)
	}
	return 0
}

// addNotes gives a guard what this node knows of its ID and the host may not.
func (q *Requester) addNotes(op *record.Op, merging bool) {
	if op.Match = q.Doubts.AppendDoubts(slices.Clip(op.Match), op.Key); merging {
		notes, _ := withoutUndone(q.Replica.Store().Notes(op.Key))
		if done := record.First(notes, record.Done); done != nil {
			if !q.Replica.Held().Has(done.Dot) {
				done.Command = nil // see hasWriteOf
			}
			done.Counts = nil
			op.Match = done.Append(nil)
		}
	}
}
