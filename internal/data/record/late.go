package record

import (
	"bytes"
	"encoding/binary"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// LateTicket is the bit of an Answer's ticket that says that its batch was saved after its epoch had ended.
// No requester's own ticket has it.
const LateTicket = 1 << 63

// Late is b with LateTicket in each of its answers.
func (b Batch) Late() Batch {
	if len(b.answers) == 0 {
		return b
	}
	late, _ := splitBatch(bytes.Clone(b.Data)) // b is a good one
	r := wire.NewReader(late.answers)
	for range r.Uint() {
		word := r.Take(8)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|LateTicket)
	}
	return late
}

// Outlast gives the op that restores the latest loser of s, with its deadline, if that was written after a Set or Del among
// the late records and loses to it. The restore should have the loser's stamp and writer.
func (s State) Outlast(key []byte, late frontier.Frontier) (_ Op, loser Conflict, ok bool) {
	winner, overwrites := s.Overwrite()
	if !overwrites || !late.Has(winner.Dot) {
		return Op{}, Conflict{}, false
	}
	for _, c := range s.Conflicts(nil) {
		if c.Stamp > max(winner.Stamp, loser.Stamp) {
			loser, ok = c, true
		}
	}
	return Op{Kind: Restore, Key: key, Match: []byte(loser.Version), Delta: reorders}, loser, ok
}
