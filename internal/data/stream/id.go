package stream

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// An ID names an entry, or a place between entries.
//
//	seq = 0, 1, 34 random bits, 8 bits of the key's hash, the entry's number in its run (20 bits)
//
// All but the number is the tag of the run. Number 0 is the run's start.
type ID struct{ ms, seq uint64 }

const (
	numberBits = 20
	maxNumber  = 1<<numberBits - 1
	tagMark    = 1 << 42
	keyBits    = 0xff

	// A name is an ID of fixed width, so that names sort as IDs do.
	timeDigits, nameBytes = 13, 33
	maxIDBytes            = 41
	// maxTime, in the year 2255, leaves room for the steps that keep IDs rising.
	maxTime = 9_000_000_000_000
)

var lastID = ID{math.MaxUint64, math.MaxUint64}

func newTag(random uint64, key []byte) uint64 {
	return tagMark | random%tagMark&^keyBits | xxh3.Hash(key)&keyBits
}

// beforeRun is less than any other ID of a tag.
func beforeRun(tag uint64) ID { return ID{0, tag << numberBits} }

func (a ID) tag() uint64    { return a.seq >> numberBits }
func (a ID) number() uint64 { return a.seq & maxNumber }

func (a ID) hasTagOf(b ID) bool { return a.tag() == b.tag() }

func (a ID) numbered(n uint64) ID { return ID{a.ms, a.seq&^maxNumber | n} }

// minted reports whether a host may have given this ID.
func (a ID) minted() bool { return a.tag()/tagMark == 1 && a.ms < 1e13 }

func (a ID) compare(b ID) int { return cmp.Or(cmp.Compare(a.ms, b.ms), cmp.Compare(a.seq, b.seq)) }
func (a ID) after(b ID) bool  { return a.compare(b) > 0 }

func later(a, b ID) ID {
	if a.after(b) {
		return a
	}
	return b
}

func earlier(a, b ID) ID {
	if a.after(b) {
		return b
	}
	return a
}

// above is the least ID with a's seq that is after b, and not before a.
func (a ID) above(b ID) ID {
	if a.ms = max(a.ms, b.ms); !a.after(b) {
		a.ms++
	}
	return a
}

// next and previous wrap around.
func (a ID) next() ID {
	if a.seq++; a.seq == 0 {
		a.ms++
	}
	return a
}

func (a ID) previous() ID {
	if a.seq--; a.seq == math.MaxUint64 {
		a.ms--
	}
	return a
}

func (a ID) append(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, a.ms, 10), '-'), a.seq, 10)
}

// String is as Redis writes an ID.
func (a ID) String() string { return string(a.append(make([]byte, 0, maxIDBytes))) }

// name is that of an entry's row. For an ID that no entry can have, it sorts among entries' names as the ID would.
func (a ID) name() string {
	if a.ms >= 1e13 {
		a = ID{1e13 - 1, math.MaxUint64}
	}
	var name [nameBytes]byte
	fill := func(digits []byte, n uint64) {
		for i := len(digits) - 1; i > 0; i, n = i-2, n/100 { // both widths are odd
			pair := byte(n % 100)
			digits[i-1], digits[i] = '0'+pair/10, '0'+pair%10
		}
		digits[0] = '0' + byte(n)
	}
	fill(name[:timeDigits], a.ms)
	name[timeDigits] = '-'
	fill(name[timeDigits+1:], min(a.seq, 1e19-1))
	return string(name[:])
}

// Row is the name of an entry's row.
func (a ID) Row() string { return a.name() }

// named is the reverse of name. It gives 0-0 for any other text.
func named(name string) ID {
	if len(name) == nameBytes && name[timeDigits] == '-' {
		ms, msOK := fromDigits(name[:timeDigits])
		if seq, seqOK := fromDigits(name[timeDigits+1:]); msOK && seqOK {
			return ID{ms, seq}
		}
	}
	id, _ := parseID(name, 0)
	return id
}

// fromDigits takes up to 19, which cannot overflow. It is several times as fast as strconv, and each step along a stream needs it.
func fromDigits(digits string) (n uint64, ok bool) {
	for _, c := range []byte(digits) {
		if c -= '0'; c > 9 {
			return 0, false
		}
		n = n*10 + uint64(c)
	}
	return n, true
}

// parseID takes seq for one that is left out.
func parseID(text string, seq uint64) (_ ID, ok bool) {
	first, second, both := strings.Cut(text, "-")
	ms, err := strconv.ParseUint(first, 10, 64)
	if both && err == nil {
		seq, err = strconv.ParseUint(second, 10, 64)
	}
	if err != nil {
		return ID{}, false
	}
	return ID{ms, seq}, true
}
