package collection

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

// MaxWork is the most members that one command may look at. No write is applied meanwhile.
const MaxWork = 100_000

// A Budget is what some queries may yet take between them.
type Budget struct {
	Work, Bytes int
	Cramped     bool   // a query has stopped short for want of Bytes
	Fills       bool   // one by Rank or Random then gives the members that fit, and at least one
	Seed        uint64 // for Random
	// Parted may be nil. It reports whether a keeper's copy may lack one of the ties of a key's state.
	Parted func(key []byte, state record.State) bool
	Coming frontier.Frontier        // the records that a merge is bringing to that copy
	Here   func(record.Writer) bool // a node is in its island. It may be nil
}

// A View is a key as a Query sees it.
type View struct {
	Status Status
	Exists bool
	Type   record.Type
	Index  *Index // may be nil for a Query by Name
	// ValueBytes is the length of a string.
	ValueBytes int
	// Value is that of a member's row, and is valid until the next call.
	Value func(name string) (_ []byte, ok bool)
	// These are for a stream: its head, a row's state, and whether the copy may lack what some records have made of the key.
	Head   *record.Head
	Row    func(name string) record.State
	Lacks  func(frontier.Frontier) bool // may be nil if it cannot
	Joined bool                         // its runs are known to be
}

type run struct {
	*Query
	*Budget
	view  View
	found Found
	room  []byte // for the next values

	streamGave bool
}

// Run answers q. It calls open for each key.
func (q *Query) Run(b *Budget, open func(key []byte) View) *Found {
	r := &run{Query: q, Budget: b}
	var parts []*Index
	for i, key := range q.Keys {
		v := open(key)
		switch {
		case v.Status != OK:
			return &Found{Status: v.Status}
		case !v.Exists, q.By == Size && v.Index == nil:
			v.Index = new(Index)
		case v.Type != q.Type && q.By != Size && (q.Combine == 0 || v.Type != record.TypeSet):
			return &Found{Status: WrongType}
		}
		if r.view = v; q.Combine != 0 {
			parts = append(parts, v.Index)
		} else if q.By == Stream {
			r.runOnStream(i)
		}
	}
	if q.Combine != 0 {
		r.combine(parts)
	} else {
		r.found.Exists = r.view.Exists
		r.pick(r.view.Index)
	}
	if !r.spend(0) {
		return &Found{Status: TooLarge}
	}
	return &r.found
}

// spend reports whether the budget still holds.
func (r *run) spend(work int) bool {
	r.Work -= work
	return r.Work >= 0 && r.Bytes >= 0
}

// spendAhead is for members that are yet to be given. If only some may fit, each is paid for as it is added.
func (r *run) spendAhead(members int) bool { return r.Fills || r.spend(members) }

func (r *run) pick(x *Index) {
	switch r.By {
	case Name:
		r.byName()
	case RankOf:
		if score, ok := x.byName.Get(string(r.Names[0])); ok {
			own := scored{score, string(r.Names[0])}
			r.give(own)
			if r.found.Count = int64(x.search(own.before)) - 1; r.Reverse {
				r.found.Count = int64(x.Len()) - 1 - r.found.Count
			}
		}
	case Rank, Outside:
		if r.Type == record.TypeStream { // only a copy asks, and wants every row
			x.From("")(func(name string, _ float64) bool { return r.spend(1) && r.give(scored{name: name}) })
			return
		}
		size := int64(x.Len())
		place := func(rank int64) int {
			if rank < 0 {
				rank += size
			}
			return int(min(max(rank, -1), size))
		}
		first, end := max(place(r.Start), 0), min(place(r.Stop)+1, x.Len())
		if r.Reverse {
			first, end = x.Len()-end, x.Len()-first
		}
		if r.By == Rank {
			r.giveRanks(x, first, end)
		} else if r.spend(x.Len() - max(end-first, 0)) {
			x.ranks(0, first)(r.give)
			x.ranks(max(first, end), x.Len())(r.give)
		}
	case Equal:
		r.giveEqual(x)
	case Score, Text:
		r.giveRanks(x, r.cut(x, r.Min, r.Min.Open), r.cut(x, r.Max, !r.Max.Open))
	case Random:
		r.draw(x)
	case Scan:
		r.scan(x)
	case Near:
		r.near(x)
	case Size:
		r.size(x)
	}
}

// cut is the rank of the first member that is not below a bound, or else of the first that is above it.
func (r *run) cut(x *Index, b Bound, above bool) int {
	return x.search(func(m scored) bool {
		order := cmp.Compare(m.score, b.Score)
		if r.By == Text {
			order = cmp.Or(cmp.Compare(0, b.Score), strings.Compare(m.name, b.Name))
		}
		return order > 0 || order == 0 && !above
	})
}

func (r *run) giveRanks(x *Index, first, end int) {
	count := int64(max(end-first, 0))
	skipped := min(r.Offset, count)
	if count -= skipped; r.Offset < 0 {
		return
	} else if r.Limit >= 0 {
		count = min(count, r.Limit)
	}
	if r.Gives == OnlyCount {
		r.found.Count = count
		return
	}
	if first += int(skipped); r.Reverse {
		first = end - int(skipped+count)
	}
	if !r.spendAhead(int(count)) {
		return
	}
	r.found.Members = make([]Member, 0, count)
	if r.Fills && r.Reverse { // those at the end come first
		for rank := first + int(count) - 1; rank >= first && r.give(x.at(rank)); rank-- {
		}
	} else if x.ranks(first, first+int(count))(r.give); r.Reverse {
		slices.Reverse(r.found.Members)
	}
}

// give adds a member of the index to the answer, and reports whether there is room for more.
func (r *run) give(m scored) bool {
	member := Member{Name: m.name, Score: m.score}
	if r.Gives == Values && r.Type.HasValues() {
		value, _ := r.view.Value(m.name)
		member.Value = r.keep(value)
	}
	return r.add(member)
}

// keep copies a value. Those of many members share an allocation.
func (r *run) keep(value []byte) []byte {
	const mostRoom = 16 << 10
	if len(value) == 0 {
		return bytes.Clone(value)
	} else if toCome := cap(r.found.Members) - len(r.found.Members); len(value) > len(r.room) {
		r.room = make([]byte, max(len(value), min(toCome*len(value), mostRoom)))
	}
	kept := r.room[:copy(r.room, value):len(value)]
	r.room = r.room[len(value):]
	return kept
}

func (r *run) add(m Member) bool {
	if r.Fills {
		if m.size() > r.Bytes && len(r.found.Members) > 0 {
			return false
		}
		r.Work, r.Bytes = r.Work-1, max(r.Bytes, m.size())
	}
	if r.found.Count++; r.Gives != OnlyCount {
		r.found.Members, r.Bytes = append(r.found.Members, m), r.Bytes-m.size()
	}
	return r.spend(0)
}

// byName gives members in the order of the names, which it does not repeat.
func (r *run) byName() {
	for _, name := range r.Names {
		m := Member{Missing: true}
		if r.view.Exists {
			value, ok := r.view.Value(string(name))
			if m.Missing = !ok; ok && r.Type == record.TypeSortedSet {
				m.Score, _ = record.ParseScore(value)
			} else if r.Gives == Values {
				m.Value = bytes.Clone(value)
			}
		}
		if !r.spend(1) || !r.add(m) {
			return
		}
	}
}

func (r *run) draw(x *Index) {
	r.Seed++
	random, size := rand.New(rand.NewPCG(r.Seed, 0)), x.Len()
	if r.Limit < 0 {
		for n := int(-max(r.Limit, -MaxWork-1)); size > 0 && n > 0 && r.spend(1) && r.give(x.at(random.IntN(size))); n-- {
		}
		return
	}
	// A shuffle that stops early, and notes only the ranks that it has moved.
	count, moved := int(min(r.Limit, int64(size))), map[int]int{}
	for i, fits := 0, r.spendAhead(count); i < count && fits; i++ {
		j := i + random.IntN(size-i)
		fits = r.give(x.at(j + moved[j]))
		moved[j] = i + moved[i] - j
	}
}

// These bound a page of a scan, in names looked at and in bytes given.
const pageWork, pageBytes = 2048, 128 << 10

// stepsPerWork of matching count as one name. So MaxWork allows the longest pattern on the longest name.
const stepsPerWork = 96

// wholePage is the size up to which a collection comes in one page whatever the Limit, as in Redis.
const wholePage = 128

func (r *run) scan(x *Index) {
	left, full, pattern := int(min(r.Limit, pageWork)), r.Bytes-pageBytes, string(r.Names[1])
	if x.Len() <= wholePage {
		left = pageWork
	}
	for name, score := range x.From(string(r.Names[0])) {
		if left <= 0 || r.Bytes < full {
			r.found.Next = []byte(name)
			return
		}
		matches, steps := glob.MatchWithin(pattern, []byte(name), r.Work*stepsPerWork)
		work := 1 + steps/stepsPerWork
		if left -= work; !r.spend(work) {
			return
		} else if matches {
			r.give(scored{score, name})
		}
	}
}
