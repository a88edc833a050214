package guard

import "time"

const (
	forgottenBuckets = 1 << 16
	forgottenWays    = 7
	timeBits         = 40 // milliseconds, for 34 years
)

// forgotten has the time of the last write of keys that Rivals has dropped, in 4 MiB. It knows the last
// 200,000 or so by a part of their hash. For others it gives a time that is too late, if anything.
type forgotten [forgottenBuckets]struct {
	keys  [forgottenWays]uint64 // the hash's high bits above the time, the latest to be dropped first
	older time.Duration         // the latest time among those that have left keys
}

func (f *forgotten) add(key uint64, at time.Duration) {
	b := &f[key%forgottenBuckets]
	b.older = max(b.older, timeOf(b.keys[forgottenWays-1]))
	copy(b.keys[1:], b.keys[:])
	b.keys[0] = key>>timeBits<<timeBits | uint64(at/time.Millisecond+1)
}

func (f *forgotten) latest(key uint64) time.Duration {
	b := &f[key%forgottenBuckets]
	at := b.older
	for _, entry := range b.keys {
		if entry>>timeBits == key>>timeBits {
			at = max(at, timeOf(entry))
		}
	}
	return at
}

func timeOf(entry uint64) time.Duration { return time.Duration(entry%(1<<timeBits)) * time.Millisecond }
