package replica

import (
	"bytes"

	"atoll/internal/data/record"
)

// maxLastBytes is about 2 s of writes at the peak load.
const maxLastBytes = 4 << 20

// lastBatches keeps the end of what a replay has shown.
type lastBatches struct {
	data  [][]byte // oldest first
	bytes int
}

func (l *lastBatches) add(batch []byte) {
	l.data, l.bytes = append(l.data, bytes.Clone(batch)), l.bytes+len(batch)
	for l.bytes > maxLastBytes {
		l.bytes -= len(l.data[0])
		l.data[0], l.data = nil, l.data[1:]
	}
}

// TakeLastBatches gives the last batches that the logs had at Open, oldest first, and forgets them.
func (r *Replica) TakeLastBatches() (batches []record.Batch) {
	for _, data := range r.last.data {
		if b, err := record.ParseBatch(data); err == nil { // the replay has parsed each
			batches = append(batches, b)
		}
	}
	r.last = lastBatches{}
	return batches
}
