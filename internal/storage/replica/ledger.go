package replica

import (
	"fmt"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/storage/disk"
)

// A ledger is the replica's own part of the meta file: what the other files
// cannot say about themselves. It trails them, and never runs ahead.
type ledger struct {
	// Parcels before firstParcel, and other files before firstLog, are of a dropped copy.
	firstLog, firstParcel uint64
	// The folder once held this log and these records, so their lack is damage.
	lastLog uint64
	held    frontier.Frontier
	damage  damage
	// rotten is set when a read of the history file fails.
	rotten bool
}

func (l ledger) encode(blob []byte) []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, l.firstLog), l.firstParcel), l.lastLog)
	return append(wire.AppendBool(append(l.held.Append(b), byte(l.damage)), l.rotten), blob...)
}

func parseLedger(body []byte) (l ledger, blob []byte, err error) {
	r := wire.NewReader(body)
	l, blob = ledger{r.Uint(), r.Uint(), r.Uint(), frontier.Read(r), damage(r.Byte()), r.Bool()}, r.Rest()
	if r.Err() != nil {
		return ledger{}, nil, fmt.Errorf("file meta: %w: %v", disk.ErrDamaged, r.Err())
	}
	return l, blob, nil
}

// current is files without those of a dropped copy.
func (l ledger) current(files map[disk.Kind][]uint64) map[disk.Kind][]uint64 {
	kept := map[disk.Kind][]uint64{}
	for kind, numbers := range files {
		first := l.firstLog
		if kind == disk.Parcel {
			first = l.firstParcel
		}
		for len(numbers) > 0 && numbers[0] < first {
			numbers = numbers[1:]
		}
		kept[kind] = numbers
	}
	return kept
}
