package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A merge forks many keys, and every keeper needs each one's value. Nearly all of them have only sets, deletes
// and plain increments, so the value needs none of the copies that winner makes.

// simpleTop is the sibling whose base wins, or nil unless s is forked in that way.
func (s State) simpleTop() (top *Sibling) {
	if len(s.siblings) < 2 {
		return nil
	}
	for i := range s.siblings {
		one := &s.siblings[i]
		if one.isOpaque() || one.life != nil || one.saw != nil || one.score != 0 || one.followsDoubt() || one.base.isStock() || one.base.isBlank() {
			return nil
		}
		if top == nil || one.base.compare(&top.base) > 0 {
			top = one
		}
	}
	return top
}

// simpleValue is Value for a state with a simpleTop.
func (s State) simpleValue(top *Sibling, buf []byte) ([]byte, bool) {
	folded := Sibling{base: top.base, tallies: top.tallies}
	for i := range s.siblings {
		if other := &s.siblings[i]; other != top && other.base.compare(&top.base) == 0 {
			folded.fold(other)
		}
	}
	return folded.value(buf)
}

// lastOfLives is the cell that runs, if all the others are earlier lives that have ended and are of no consequence. A rate limit is like that.
func (s State) lastOfLives() (last *Sibling) {
	var born frontier.Dot // the last birth, while each cell has one and they rise
	plain := true
	for i := range s.siblings {
		a := &s.siblings[i]
		if a.isOpaque() || a.life == nil || len(a.life.pins) > 0 || a.life.lift != 0 || a.life.earlier != "" || a.followsDoubt() {
			return nil
		}
		own := a.onlyTimer()
		if plain = plain && own != nil && CompareDots(born, own.birth) < 0; plain {
			born = own.birth
		}
		if !a.life.isMarked() && last == nil && !a.isPlain() {
			last = a
		} else if !a.life.isMarked() || (own == nil || a.life.end.deadline != own.deadline) && a.life.end.deadline != a.timer().deadline {
			return nil
		}
	}
	if last == nil || !plain && s.sharesBirths() {
		return nil
	}
	for i := range s.siblings {
		if s.siblings[i].base.compare(&last.base) > 0 {
			return nil
		}
	}
	return last
}

// sharesBirths reports whether two cells have a life in common.
func (s State) sharesBirths() bool {
	births := make([]frontier.Dot, 0, 16)
	for i := range s.siblings {
		var own [2]frontier.Dot
		births = append(births, s.siblings[i].births(own[:0])...)
	}
	slices.SortFunc(births, CompareDots)
	return len(slices.Compact(births)) < len(births)
}
