package order

import (
	"iter"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/record"
)

// A Lane is a line of writes that keep their order: a session's, or one node's to one key.
// The second is for an app that gives up on a connection, and writes again on another.
// It is a hash, and two lanes that share one only wait for each other.
type Lane uint64

// Lane is the session's own.
func (s Session) Lane() Lane { return Lane(s.Writer)<<32 | Lane(s.Number) }

func keyLane(from record.Writer, key []byte) Lane { return Lane(xxh3.HashSeed(key, uint64(from))) }

// Lanes gives those of a request.
func Lanes(s Session, ops []record.Op) iter.Seq[Lane] {
	return func(yield func(Lane) bool) {
		more := yield(s.Lane())
		for i := 0; more && i < len(ops); i++ {
			more = yield(keyLane(s.Writer, ops[i].Key))
		}
	}
}
