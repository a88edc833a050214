package collection

import (
	"math"
	"math/bits"
	"slices"
	"strings"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A Query picks members of one collection, or of a combination of several.
type Query struct {
	Type record.Type
	Keys [][]byte

	Combine   Combination
	Weights   []float64 // of each key's scores; nil for 1
	Aggregate Aggregate

	By          Way
	Names       [][]byte // for Name and RankOf. For Scan: the least name, and a pattern. For Stream: the commands
	Start, Stop int64    // for Rank. Both are included, and negative ones count from the end. For Stream, Start is the time
	Min, Max    Bound    // for Score and Text
	Area        *Area    // for Near. With a name, its centre is that member
	Reverse     bool
	// Limit is -1 for none. For Random it is the count, and a negative one allows repeats.
	Offset, Limit int64

	Gives    Detail
	InStep   bool   // with the other keys of its read, as in a transaction. Those of a combination always are
	Snapshot uint64 // if set, the key is read as it was in that one
}

// A Way is how a Query picks members.
type Way uint8

// The ways.
const (
	Rank Way = iota
	Name
	RankOf // Found.Count is the rank of one name
	Score
	Text // a range of names, among members of one score
	Random
	Scan // looks at Limit names
	Near
	Size    // Found.Count is about the bytes of a key of any type. Query.Type must be that of a hash
	Stream  // runs a packed command on each key, and gives each reply as a member's value
	Outside // the members that Rank would leave out
	Equal   // the items of a list that have the value in Names. It looks at Stop of them, or at all for -1
)

// A Combination makes one collection of several.
type Combination uint8

// The combinations.
const (
	Union Combination = 1 + iota
	Intersection
	Difference
)

// An Aggregate makes one score of a member's scores in a combination.
type Aggregate uint8

// The aggregates.
const (
	Sum Aggregate = iota
	Least
	Greatest
)

// A Detail is how much a Query gives.
type Detail uint8

// The details. A name comes with its score.
const (
	Names Detail = iota
	Values
	OnlyCount
)

// A Bound is one end of a range of scores or names. A name counts only if the score is not infinite.
type Bound struct {
	Score float64
	Name  string
	Open  bool
}

// All is the Query for every member of a key.
func All(t record.Type, key []byte) *Query {
	return &Query{Type: t, Keys: [][]byte{key}, Stop: -1, Limit: -1}
}

// Single reports whether q reads one member alone, and so cannot show half of a command.
func (q *Query) Single() bool { return q.By == Name && len(q.Names) == 1 && !q.InStep }

// MayBeLong reports whether the work of q grows with its collections. It may be nil.
func (q *Query) MayBeLong() bool {
	return q != nil && (q.Combine != 0 || q.By != Name && q.By != RankOf && q.Gives != OnlyCount)
}

// Found is the answer to a Query. It shares no memory with a store.
type Found struct {
	Status  Status
	Exists  bool // the key, or a member of the combination
	Count   int64
	Members []Member
	Next    []byte // for Scan: the least name of the next page, or nil after the last
}

// A Member is a member or a field.
type Member struct {
	Name            string
	Value           []byte
	Score, Distance float64
	Missing         bool // for Name
}

// RowValue is what the row of m holds.
func (m Member) RowValue(t record.Type) []byte {
	if t == record.TypeSortedSet {
		return record.AppendScore(nil, m.Score)
	}
	return m.Value
}

// Status says whether a Query has been answered.
type Status uint8

// The statuses.
const (
	OK Status = iota
	WrongType
	TooLarge   // for its Budget
	Unsettled  // the copy is in the middle of a change to the collection
	NoCentre   // the member that an Area is around is missing. Found.Next has its name
	NoSnapshot // or no longer
)

// Append appends the encoding of q, which may be nil.
func (q *Query) Append(b []byte) []byte {
	if q == nil {
		return append(b, byte(record.TypeString))
	}
	b = wire.AppendBool(append(b, byte(q.Type), byte(q.By), byte(q.Gives)), q.InStep)
	if b = wire.AppendList(wire.AppendList(b, q.Keys, appendName), q.Names, appendName); q.By == Name {
		return b
	}
	b = wire.AppendList(append(b, byte(q.Combine), byte(q.Aggregate)), q.Weights, appendFloat)
	for _, n := range []int64{q.Start, q.Stop, q.Offset, q.Limit} {
		b = wire.AppendInt(b, n)
	}
	if b = wire.AppendUint(wire.AppendBool(q.Max.append(q.Min.append(b)), q.Reverse), q.Snapshot); q.By == Near {
		b = q.Area.append(b)
	}
	return b
}

// ReadQuery reads what Append wrote. The Query points into r's bytes.
func ReadQuery(r *wire.Reader) *Query {
	t := record.Type(r.Byte())
	if t == record.TypeString {
		return nil
	}
	q := &Query{Type: t, By: Way(r.Byte()), Gives: Detail(r.Byte()), InStep: r.Bool(), Keys: wire.ReadList(r, (*wire.Reader).Bytes), Names: wire.ReadList(r, (*wire.Reader).Bytes)}
	if q.By != Name {
		q.Combine, q.Aggregate, q.Weights = Combination(r.Byte()), Aggregate(r.Byte()), wire.ReadList(r, readFloat)
		q.Start, q.Stop, q.Offset, q.Limit = r.Int(), r.Int(), r.Int(), r.Int()
		q.Min, q.Max, q.Reverse, q.Snapshot = readBound(r), readBound(r), r.Bool(), r.Uint()
	}
	if q.By == Near {
		q.Area = readArea(r)
	}
	if t >= record.Types || q.By > Equal || len(q.Keys) == 0 || q.Weights != nil && len(q.Weights) != len(q.Keys) ||
		(q.By == RankOf || q.By == Equal) && len(q.Names) != 1 || q.By == Scan && len(q.Names) != 2 || q.By == Stream && len(q.Names) != len(q.Keys) {
		r.Fail()
	}
	return q
}

// Append appends the encoding of f, which may be nil.
func (f *Found) Append(b []byte) []byte {
	if b = wire.AppendBool(b, f != nil); f == nil {
		return b
	}
	b = wire.AppendBytes(wire.AppendInt(wire.AppendBool(append(b, byte(f.Status)), f.Exists), f.Count), f.Next)
	b = wire.AppendUint(slices.Grow(b, f.Size()), uint64(len(f.Members)))
	for i := range f.Members {
		m := &f.Members[i]
		b = wire.AppendBool(appendFloat(m.Distance, appendFloat(m.Score, wire.AppendBytes(wire.AppendBytes(b, m.Name), m.Value))), m.Missing)
	}
	return b
}

// ReadFound reads what Append wrote. The values point into r's bytes.
func ReadFound(r *wire.Reader) *Found {
	if !r.Bool() {
		return nil
	}
	f := &Found{Status: Status(r.Byte()), Exists: r.Bool(), Count: r.Int()}
	if next := r.Bytes(); len(next) > 0 { // no later page can start with the empty name
		f.Next = next
	}
	const leastBytes, namesRoom = 5, 4 << 10
	count := r.Count()
	f.Members = slices.Grow(f.Members, min(count, r.Len()/leastBytes))
	var names strings.Builder // many share an allocation
	for ; count > 0 && r.Err() == nil; count-- {
		name := r.Bytes()
		if names.Cap()-names.Len() < len(name) {
			names.Reset()
			names.Grow(max(len(name), min(count*len(name), namesRoom)))
		}
		names.Write(name)
		f.Members = append(f.Members, Member{names.String()[names.Len()-len(name):], r.Bytes(), readFloat(r), readFloat(r), r.Bool()})
	}
	return f
}

// Size is what f takes of a Budget's bytes. It may be nil.
func (f *Found) Size() (size int) {
	for i := 0; f != nil && i < len(f.Members); i++ {
		size += f.Members[i].size()
	}
	return size
}

// size is no less than that of m's encoding.
func (m *Member) size() int { return len(m.Name) + len(m.Value) + 24 }

func (a Bound) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendBytes(appendFloat(a.Score, b), a.Name), a.Open)
}

func readBound(r *wire.Reader) Bound { return Bound{readFloat(r), r.Text(), r.Bool()} }

func appendName(name, b []byte) []byte { return wire.AppendBytes(b, name) }

// appendFloat puts the low bytes last, so that round numbers are short.
func appendFloat(f float64, b []byte) []byte {
	return wire.AppendUint(b, bits.ReverseBytes64(math.Float64bits(f)))
}

func readFloat(r *wire.Reader) float64 { return math.Float64frombits(bits.ReverseBytes64(r.Uint())) }
