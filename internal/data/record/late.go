package record

import (
	"bytes"
	"encoding/binary"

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
