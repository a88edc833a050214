package record

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"atoll/internal/data/wire"
)

// Each member of a collection is a row: an ordinary state under a reserved key. So it is logged, merged,
// freed and given a history as any key is. The collection's own key has its head; see head.go.
//
//	row key = the prefix of OfRow, type, length of the key, key, member

// A Type is what a key holds. A counter and a stock are strings.
type Type uint8

// The types.
const (
	TypeString Type = iota
	TypeHash
	TypeSet
	TypeSortedSet
	TypeStream
	TypeList
	Types // their number
)

var typeNames = [Types]string{"string", "hash", "set", "zset", "stream", "list"}

// String is the name that Redis gives t.
func (t Type) String() string { return typeNames[t] }

// HasValues reports whether the members of a collection have more than a name and a score.
func (t Type) HasValues() bool { return t == TypeHash || t == TypeStream || t == TypeList }

func (t Type) isSet() bool { return t == TypeSet || t == TypeSortedSet }

// TypeNamed is the reverse of String, in any case.
func TypeNamed(name string) (_ Type, ok bool) {
	i := slices.Index(typeNames[:], strings.ToLower(name))
	return Type(max(i, 0)), i >= 0
}

const (
	// MaxMemberBytes bounds the name of a field or member, but see Type.MaxNameBytes.
	MaxMemberBytes = 4096
	maxRowKeyBytes = len(notePrefix) + 4 + MaxKeyBytes + MaxValueBytes
	// MaxVersionBytes bounds a MemberVersion.
	MaxVersionBytes = 2*MaxValueBytes + 1<<10
)

// MaxNameBytes bounds the members of a type. A sorted set's may be as long as a list's items, since job queues keep their retries there.
func (t Type) MaxNameBytes() int {
	if t == TypeSortedSet {
		return MaxValueBytes
	}
	return MaxMemberBytes
}

// AppendRowKey appends the key of a member's row.
func AppendRowKey[T []byte | string](b []byte, t Type, key []byte, member T) []byte {
	b = slices.Grow(b, len(notePrefix)+4+len(key)+len(member))
	return append(wire.AppendBytes(append(append(b, notePrefix...), byte(OfRow), byte(t)), key), member...)
}

// IsRow reports whether a key is from AppendRowKey.
func IsRow(key []byte) bool { return TopicOf(key) == OfRow }

func keyFits(key []byte) bool {
	return len(key) <= MaxKeyBytes || len(key) <= maxRowKeyBytes && IsRow(key)
}

// SplitRowKey is the reverse of AppendRowKey.
func SplitRowKey(row []byte) (t Type, key, member []byte) {
	r := wire.NewReader(row[len(notePrefix)+1:])
	return Type(r.Byte()) % Types, r.Bytes(), r.Rest()
}

// Owner is the app's key that a key belongs to: a row's collection, or else the key itself.
func Owner(key []byte) []byte {
	if IsRow(key) {
		_, key, _ = SplitRowKey(key)
	}
	return key
}

// MemberVersion names a conflict of a row among those of its whole collection.
func MemberVersion(version string, t Type, member []byte) string {
	return fmt.Sprintf("%s@%s:%x", version, t, member)
}

// SplitMemberVersion is the reverse of MemberVersion. It gives any other version as it is, with TypeString.
func SplitMemberVersion(text string) (version string, t Type, member []byte) {
	version, rest, _ := strings.Cut(text, "@")
	name, digits, _ := strings.Cut(rest, ":")
	t, _ = TypeNamed(name)
	member, err := hex.DecodeString(digits)
	if t == TypeString || err != nil {
		return text, TypeString, nil
	}
	return version, t, member
}
