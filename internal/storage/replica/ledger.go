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
	// logEnd is how far lastLog was synced, or 0. A hole elsewhere can explain missing records, but not a shorter log.
	logEnd int64
	damage damage
	// rotten is set when a read of the history file fails.
	rotten bool
	// rewriting is set from the start of a rewrite until a checkpoint is durable.
	rewriting bool
}

// The flags of a ledger. Only format 7 has hasLogEnd.
const (
	isRotten = 1 << iota
	hasLogEnd
	isRewriting
)

func (l ledger) encode(blob []byte) []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, l.firstLog), l.firstParcel), l.lastLog)
	b = wire.AppendBool(append(l.held.Append(b), byte(l.damage)), l.rotten)
	if l.rewriting {
		b[len(b)-1] |= isRewriting
	}
	if l.logEnd != 0 {
		b[len(b)-1] |= hasLogEnd
		b = wire.AppendInt(b, l.logEnd)
	}
	return append(b, blob...)
}

func parseLedger(body []byte) (l ledger, blob []byte, err error) {
	r := wire.NewReader(body)
	l = ledger{firstLog: r.Uint(), firstParcel: r.Uint(), lastLog: r.Uint(), held: frontier.Read(r), damage: damage(r.Byte())}
	flags := r.Byte()
	if l.rotten, l.rewriting = flags&isRotten != 0, flags&isRewriting != 0; flags&hasLogEnd != 0 {
		l.logEnd = r.Int()
	}
	if blob = r.Rest(); r.Err() != nil {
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
		} else if kind == disk.Part { // they count only through their checkpoint
			continue
		}
		for len(numbers) > 0 && numbers[0] < first {
			numbers = numbers[1:]
		}
		kept[kind] = numbers
	}
	return kept
}
