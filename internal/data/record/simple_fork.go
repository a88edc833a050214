package record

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
