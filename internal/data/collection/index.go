// Package collection answers questions about hashes, sets, sorted sets, lists and streams. A keeper runs a Query for a read,
// and a host for a transaction or for a write that depends on many members. How rows merge is up to package record.
package collection

import (
	"iter"
	"math"
	"sort"

	"github.com/tidwall/btree"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// An Index has the names of a collection's members in order, and for a sorted set also by score. Its zero value is empty.
type Index struct {
	byName  btree.Map[string, float64]
	byScore *btree.BTreeG[scored] // nil unless it is a sorted set's, or has a stream's entries
	owned   *btree.Set[string]    // a stream's deliveries, by stream.OwnedKey; nil until it has had one
	lives   *lives                // nil until Follow adds a member
	bytes   int64
}

type scored struct {
	score float64
	name  string
}

func (a scored) before(b scored) bool {
	return a.score < b.score || a.score == b.score && a.name < b.name
}

// entryBytes is about what a member takes in one tree, without its name.
const entryBytes = 48

// Len is the number of members.
func (x *Index) Len() int { return x.byName.Len() }

// Bytes is about the memory that x takes.
func (x *Index) Bytes() int64 {
	if x.byScore != nil {
		return x.bytes + x.lives.bytes() + entryBytes*int64(x.Len()+2*x.ownedLen())
	}
	return x.bytes + x.lives.bytes()
}

// Follow adds, moves or removes a member, by the value of its row and the births of its cells.
func (x *Index) Follow(t record.Type, name, value []byte, exists bool, births ...frontier.Dot) {
	if !exists {
		x.Remove(name)
		return
	}
	size := x.Len()
	if x.put(t, name, value); x.lives == nil {
		x.lives = new(lives)
	} else if x.Len() == size {
		x.lives.remove(name)
	}
	x.lives.add(name, births)
}

func (x *Index) put(t record.Type, name, value []byte) {
	if t == record.TypeSortedSet {
		score, _ := record.ParseScore(value)
		x.place(string(name), score)
	} else if score, isEntry := stream.RunOf(t, name); isEntry {
		x.place(string(name), score)
	} else if owner, isDelivery := stream.OwnerOf(t, name, value); isDelivery {
		x.deliver(name, owner)
	} else {
		x.Add(name)
	}
}

// Add adds a member that has no score. Where a set stands for a sorted one, that counts as 1.
func (x *Index) Add(name []byte) { x.addUnranked(name, 1) }

func (x *Index) addUnranked(name []byte, number float64) (old float64, had bool) {
	if old, had = x.byName.Set(string(name), number); !had {
		x.bytes += int64(entryBytes + len(name))
	}
	return old, had
}

func (x *Index) deliver(name []byte, owner float64) {
	if x.owned == nil {
		x.owned = new(btree.Set[string])
	}
	if old, had := x.addUnranked(name, owner); had {
		x.owned.Delete(stream.OwnedKey(name, old))
	}
	x.owned.Insert(stream.OwnedKey(name, owner))
}

// OwnedFrom yields a stream's deliveries by their consumers, from one on.
func (x *Index) OwnedFrom(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if x.owned != nil {
			x.owned.Ascend(key, yield)
		}
	}
}

// OwnedBefore is how many of those are less than one.
func (x *Index) OwnedBefore(key string) int {
	return sort.Search(x.ownedLen(), func(rank int) bool {
		other, _ := x.owned.GetAt(rank)
		return other >= key
	})
}

func (x *Index) ownedLen() int {
	if x.owned == nil {
		return 0
	}
	return x.owned.Len()
}

func (x *Index) place(name string, score float64) {
	if x.byScore == nil {
		x.byScore = btree.NewBTreeGOptions(scored.before, btree.Options{NoLocks: true})
	}
	if old, had := x.byName.Set(name, score); had {
		x.byScore.Delete(scored{old, name})
	} else {
		x.bytes += int64(entryBytes + len(name))
	}
	x.byScore.Set(scored{score, name})
}

// Remove takes a member out, if it is there.
func (x *Index) Remove(name []byte) {
	if x.Len() == 0 {
		return
	}
	if score, had := x.byName.Delete(string(name)); had {
		if x.bytes -= int64(entryBytes + len(name)); x.byScore != nil {
			x.byScore.Delete(scored{score, string(name)})
		}
		if x.owned != nil {
			x.owned.Delete(stream.OwnedKey(name, score))
		}
		if x.lives != nil {
			x.lives.remove(name)
		}
	}
}

// Take moves the names of other to x, which must have no scores. It takes time for the smaller of the two.
func (x *Index) Take(other *Index) {
	if other.byScore, other.owned, other.lives = nil, nil, nil; other.Len() > x.Len() {
		*x, *other = *other, *x
	}
	for name := range other.From("") {
		x.Add([]byte(name))
	}
	*other = Index{}
}

// Clone takes constant time. It may run beside readers of x, but not beside another Clone.
func (x *Index) Clone() *Index {
	clone := &Index{byName: *x.byName.Copy(), lives: x.lives.clone(), bytes: x.bytes}
	if x.byScore != nil {
		clone.byScore = x.byScore.Copy()
	}
	if x.owned != nil {
		clone.owned = x.owned.Copy()
	}
	return clone
}

// From yields the members in the order of their names, from one on.
func (x *Index) From(name string) iter.Seq2[string, float64] {
	return func(yield func(string, float64) bool) { x.byName.Ascend(name, yield) }
}

// DownFrom is From in reverse.
func (x *Index) DownFrom(name string) iter.Seq2[string, float64] {
	return func(yield func(string, float64) bool) { x.byName.Descend(name, yield) }
}

// CountBefore is how many names are less than one.
func (x *Index) CountBefore(name string) int {
	return sort.Search(x.Len(), func(rank int) bool {
		other, _, _ := x.byName.GetAt(rank)
		return other >= name
	})
}

// Scored is how many members have a score.
func (x *Index) Scored() int {
	if x.byScore == nil {
		return 0
	}
	return x.byScore.Len()
}

// ScoredAt is the name of one of those.
func (x *Index) ScoredAt(rank int) string { return x.at(rank).name }

// FromScore yields them in order, from a score and a name on.
func (x *Index) FromScore(score float64, name string) iter.Seq2[string, float64] {
	return func(yield func(string, float64) bool) {
		if x.byScore != nil {
			x.byScore.Ascend(scored{score, name}, func(m scored) bool { return yield(m.name, m.score) })
		}
	}
}

// LastWith is the greatest name that has a score.
func (x *Index) LastWith(score float64) (name string, ok bool) {
	if x.byScore != nil {
		x.byScore.Descend(scored{score: math.Nextafter(score, math.Inf(1))}, func(m scored) bool {
			name, ok = m.name, m.score == score
			return m.score > score
		})
	}
	return name, ok
}

// at is the member of a rank, which goes by score if there are scores.
func (x *Index) at(rank int) (m scored) {
	if x.byScore != nil {
		m, _ = x.byScore.GetAt(rank)
	} else {
		m.name, m.score, _ = x.byName.GetAt(rank)
	}
	return m
}

// search is the first rank whose member is past some point, or Len.
func (x *Index) search(past func(scored) bool) int {
	return sort.Search(x.Len(), func(rank int) bool { return past(x.at(rank)) })
}

// ranks yields the members from one rank up to another.
func (x *Index) ranks(first, end int) iter.Seq[scored] {
	return func(yield func(scored) bool) {
		left := end - first
		next := func(m scored) bool { left--; return yield(m) && left > 0 }
		if left > 0 && x.byScore != nil {
			x.byScore.Ascend(x.at(first), next)
		} else if left > 0 {
			x.byName.Ascend(x.at(first).name, func(name string, score float64) bool { return next(scored{score, name}) })
		}
	}
}
