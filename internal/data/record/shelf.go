package record

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A write after an expiry takes the place of a member that it has not seen, and that a cut-off island may have renewed.
// So the host first puts the old write on a shelf: a row of TypeString under the same key, which no head shows.
// It becomes a conflict if a merge brings its collection back, and otherwise goes like any expired row. This needs feature level 2.
//
//	member = a digest of the row's key, of the parting and of the write's place in the row
//	value  = the write's dot, its RescueOp

// TypeShelf is the type in a shelf's key.
const TypeShelf = TypeString

// MaxShelfBytes bounds a shelf's value, the longest of any state: a member's value, its row's key and the rest of its write.
const MaxShelfBytes = MaxValueBytes + 16<<10

// IsShelf reports whether a row is one.
func IsShelf(row []byte) bool {
	t, _, digest := SplitRowKey(row)
	return t == TypeShelf && len(digest) == 8
}

// CheckRead fails r if s, which it gave for a key, has a value that only a shelf may have.
func (s State) CheckRead(key []byte, r *wire.Reader) {
	for i := range s.siblings {
		if len(s.siblings[i].base.value) > MaxValueBytes && !(IsRow(key) && IsShelf(key)) {
			r.Fail()
		}
	}
}

// Expired lists the writes of a row that only a deadline hides, as the write w would archive them.
func (h *Head) Expired(t Type, row State, w Write) (expired []Sibling) {
	for _, a := range row.without(h.Lost(t, row)).siblings {
		if h.onlyExpired(t, &a) {
			expired = append(expired, a.Clone().losing(&base{dot: w.Dot, stamp: w.Stamp}, adopted))
		}
	}
	return expired
}

func (h *Head) onlyExpired(t Type, a *Sibling) bool {
	return a.exists() && !h.shows(t, a) && h.expired.Has(a.Dot) && !h.deleted.Has(a.Dot)
}

// ShelfOp sets the shelf for the nth of those.
func ShelfOp(row []byte, parting uint64, nth int, expired Sibling) Op {
	name := wire.AppendFixed(nil, uint64(DigestOf(row).With(parting).With(uint64(nth))))
	return Op{Key: AppendRowKey(nil, TypeShelf, Owner(row), name), Value: RescueOp(row, expired).Append(expired.Dot.Append(nil)), Cond: IfAbsent}
}

// wantsBack reports whether another island has kept the collection of the write on a shelf.
func (h *Head) wantsBack(shelf State) bool {
	value, _ := shelf.Value(nil)
	dot := frontier.ReadDot(wire.NewReader(value))
	return h.Live.Has(dot) || h.lapsed.Has(dot) || h.Contested && !h.expired.Has(dot) && !h.deleted.Has(dot)
}

// Unshelve is the write w that ends a shelf. If the write there is wanted, it gives that with its row, to be archived.
func (h *Head) Unshelve(shelf State, w Write) (next State, row []byte, losers []Sibling) {
	next, _ = h.Tidy(TypeShelf, shelf, w)
	if !h.wantsBack(shelf) {
		return next, nil, nil
	}
	value, _ := shelf.Clone().Value(nil)
	r := wire.NewReader(value)
	frontier.ReadDot(r)
	op := ReadOp(r)
	for _, a := range op.Rescued() {
		losers = append(losers, a.losing(&base{dot: w.Dot, stamp: w.Stamp}, adopted))
	}
	return next, op.Key, losers
}

// CarriedOutOp tells a host that a file is taking its collections to a site that is cut off. That counts as a parting.
func CarriedOutOp() Op { return Op{Kind: Tidy, Key: OfCarrying.Key()} }
