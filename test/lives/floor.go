// This file adds the freeing of deleted keys to the design. The oracle knows nothing of it, since it must change no answer.

package lives

import "slices"

// A floor has the times of the last rounds in which all islands met, the latest first.
type floor [7]int

// Islands learn of a round at different moments, so each use of a time lags the last by two rounds.
const countsFrom, missingSince, freesBefore = 2, 4, 6

func (f floor) raised(now int) (next floor) {
	next[0] = now
	copy(next[1:], f[:])
	return next
}

func (f floor) join(g floor) floor {
	for i := range f {
		f[i] = max(f[i], g[i])
	}
	return f
}

// A blank is the rank of a string's count from nothing on a key that has long been missing. It adds to the ranks from reach up.
type blank struct{ rank, reach int }

// stringBase is the rank on which a string's increment or renewal builds, if top is the highest that its island has.
func (k *island) stringBase(top int, exists bool) int {
	since := 2*k.floor[countsFrom] + 1
	if exists || top >= since || k.floor[countsFrom] == 0 {
		return top
	}
	reach := top
	if k.freed {
		reach = 2 * k.floor[missingSince]
	} else if top == k.blank.rank {
		reach = k.blank.reach
	}
	if !bug["no-blank-base"] {
		k.blank = blank{since, reach}
		return since
	}
	return top
}

// leastRank is the lowest that a cell of a type may have, and not be beaten.
func (k *island) leastRank(typ int) int {
	top := k.rivalTop(typ)
	if typ == str && top == k.blank.rank && !bug["blank-beats-all"] {
		return k.blank.reach
	}
	return top
}

func (k *island) takeFloor(b *island) {
	k.floor, k.freed = k.floor.join(b.floor), k.freed && k.top == [4]int{}
	if b.blank.rank > k.blank.rank {
		k.blank = b.blank
	}
}

// free forgets the ranks of a key that has nothing left, and that all islands have long known to be so.
func (k *island) free() {
	empty := len(k.head.sibs) == 0 && !slices.ContainsFunc(k.rows[:], func(r reg) bool { return len(r.sibs) > 0 })
	if empty && k.top != [4]int{} && slices.Max(k.top[:]) < 2*k.floor[freesBefore] {
		k.top, k.blank, k.freed = [4]int{}, blank{}, true
	}
}

// versionRank starts the version. That of a freed key is above all that it had.
func (k *island) versionRank() int {
	top := slices.Max(k.top[:])
	if len(k.running()) == 0 { // another island's chore can bring the ranks back
		return max(top, 2*k.floor[missingSince])
	}
	return top
}

// rounds are so many rounds, of which only one island has heard the last.
func rounds(at, many, count int) (steps []step) {
	for range count {
		for round := range 2 * (many - 1) {
			steps = append(steps, meet(at, (at+1+round%(many-1))%many)...)
		}
		steps = append(steps, step{is: rise, at: at})
	}
	return steps
}

// mayRise reports whether all islands have met since the last write and the last round.
func (w *world) mayRise(at int) bool {
	for i := range w.isles {
		if w.knows[i].whole != w.knows[at].whole || !w.isles[i].whole() || w.isles[i].floor != w.isles[at].floor {
			return false
		}
	}
	return w.off < 0
}
