package fresh

import (
	"slices"

	"atoll/internal/frontier"
	"atoll/internal/record"
)

// A Tear judges a read of several keys, from their states at one instant. The read is torn if one key
// is ahead of a missing record, and that record may yet change another. A key is ahead
//
//   - of the write of several keys that its value rests on, if the copy lacks that;
//   - of the missing writes to it that such a write replaced in a merge, since those may have been of several keys too;
//   - of all that came before its writes in their logs, while that is in reach;
//   - of a gap before the writes that make up its value, even after a split;
//   - of all that came before such a write in its log, if no merge has named that: a cache has brought the value across a split.
//
// A split that cuts a merge short leaves only the first two, or one increment would refuse its key until the heal.
type Tear struct {
	gate  *Gate
	ahead frontier.Frontier
	keys  []tornKey
	dots  []frontier.Dot // the keys' contexts, one after another
}

type tornKey struct {
	key     []byte
	tie     frontier.Dot
	dotsEnd int
}

// Tear is nil unless a read is of several keys, and some keys of the copy may be out of step.
func (g *Gate) Tear(several bool) *Tear {
	if !several || g == nil {
		return nil
	}
	return &Tear{gate: g}
}

// Add takes one key of the read, and keeps it.
func (t *Tear) Add(key []byte, state record.State) {
	if g := t.gate; len(g.coming)+len(g.gaps) > 0 {
		t.ahead = t.ahead.Union(state.Past().Intersect(g.coming)).Union(state.Basis().Intersect(g.gaps))
	}
	if g := t.gate; g.split && !state.Within(g.known) {
		for _, r := range state.Basis() {
			if !g.known.Has(frontier.Dot{Origin: r.Origin, Seq: r.Last}) {
				t.ahead = t.ahead.Union(frontier.Of(r).Minus(g.known))
			}
		}
	}
	t.ahead = t.ahead.Union(t.gate.replaced(key, state))
	t.dots = state.AppendContext(t.dots)
	t.keys = append(t.keys, tornKey{key, state.Tie(), len(t.dots)})
}

// Torn reports whether the keys may show a write without an earlier one, or half of an MSET. seen covers the copy that they are from.
func (t *Tear) Torn(seen frontier.Frontier) bool {
	ahead := t.ahead
	for _, k := range t.keys {
		if d := k.tie; t.gate.lacks(d, seen) {
			ahead = ahead.Add(frontier.Range{Origin: d.Origin, First: d.Seq, Last: d.Seq})
		}
	}
	from := 0
	return len(ahead) > 0 && slices.ContainsFunc(t.keys, func(k tornKey) bool {
		past := record.PastOf(t.dots[from:k.dotsEnd])
		from = k.dotsEnd
		return len(t.gate.lists.Touching(k.key, ahead.Minus(past))) > 0
	})
}

// lacks reports whether a copy is without a value's tie, and may yet get it.
func (g *Gate) lacks(tie frontier.Dot, seen frontier.Frontier) bool {
	return tie.Seq > 0 && (g.coming.Has(tie) || g.split && !seen.Has(tie) && !g.lost.Has(tie))
}

// replaced is the records out of reach that may have changed a key, before a write of several keys did so in their merge.
// A write from after the merge was cut frees the key.
func (g *Gate) replaced(key []byte, s record.State) frontier.Frontier {
	if len(g.cut) == 0 || !g.midMerge.Has(s.Tie()) || !g.midMerge.Has(s.SetBy()) {
		return nil
	}
	return g.lists.Touching(key, s.Past().Intersect(g.cut))
}

// Parts tells which states of a copy rest on a write of several keys that it may have only in part.
// It is nil if none can. seen covers the copy.
func (g *Gate) Parts(seen frontier.Frontier) func(key []byte, s record.State) bool {
	if g == nil {
		return nil
	}
	return func(key []byte, s record.State) bool { return g.lacks(s.Tie(), seen) || len(g.replaced(key, s)) > 0 }
}

// Mending reports whether a torn read has anything to wait for.
func (t *Tear) Mending() bool { return len(t.ahead.Intersect(t.gate.coming)) > 0 }
