// Package retry is each node's part in making writes safe to send again. A Clerk
// names the node's requests and remembers which of them ended uncertain. A Roll
// lets a host learn that no other node has a write that it lacks. The host's own
// decisions are in package order.
package retry

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// MaxIDBytes bounds an ID that an app chooses.
const MaxIDBytes = 128

// namePrefix starts the IDs that nodes make.
const namePrefix = "w:"

// ErrID is for an ID that is neither an app's nor a node's.
var ErrID = errors.New("an ID is 1 to 128 printable ASCII characters with no space, and it starts with w: only if a node made it")

// CheckID reports whether an app may choose id. It must be one word in an error reply.
func CheckID(id []byte) error {
	if len(id) == 0 || len(id) > MaxIDBytes || bytes.HasPrefix(id, []byte(namePrefix)) ||
		bytes.ContainsFunc(id, func(r rune) bool { return r < '!' || r > '~' }) {
		return ErrID
	}
	return nil
}

// ID is the word for a request that ended uncertain. outcomeID may be empty.
func ID(name record.Name, outcomeID string) string {
	return fmt.Sprintf("%s%x-%x-%x", namePrefix, name.Sender, name.Number, uint64(order.EpochIn(outcomeID)))
}

// Question is the operation that asks for the outcome of an app's ID, or of one from ID.
// inWindow says that an app's ID is too young to have been forgotten.
func Question(id []byte, inWindow bool) (record.Op, error) {
	text, made := strings.CutPrefix(string(id), namePrefix)
	if !made {
		op := record.Op{Kind: record.Ask, Key: record.KeyOfID(id)}
		if inWindow {
			op.Delta = record.InWindow
		}
		return op, CheckID(id)
	}
	var parts []uint64
	for digits := range strings.SplitSeq(text, "-") {
		part, err := strconv.ParseUint(digits, 16, 64)
		if parts = append(parts, part); err != nil {
			return record.Op{}, ErrID
		}
	}
	if len(parts) != 3 || parts[0] == 0 {
		return record.Op{}, ErrID
	}
	return record.Op{Kind: record.Ask, Key: record.Name{Sender: parts[0], Number: parts[1]}.Key(), Delta: int64(parts[2])}, nil
}
