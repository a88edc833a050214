package epoch

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// MaxAncestors is more epochs than a node that is keeping up can miss.
const MaxAncestors = 6

// An Ancestor is an epoch that a parent had sealed, or its parents had. When
// several islands meet, openings follow each other so fast that some nodes miss
// one. An Ancestor tells them what it would have.
type Ancestor struct {
	Epoch     Epoch
	Marks     Marks
	Foreign   frontier.Frontier // what the parent had taken over from other islands than this one's
	TakenOver frontier.Frontier // what the parent's host built on, like each host before it since this one
}

// Ancestors lists the latest epochs that o has sealed, or its parents had. skipped is what o's host began without.
func (o *Opening) Ancestors(skipped frontier.Frontier) (list []Ancestor) {
	var sealed []Epoch
	for _, p := range o.Parents {
		if p.Sealed {
			sealed = append(sealed, p.Epoch)
		}
		for _, a := range p.Ancestors {
			sealed = append(sealed, a.Epoch)
		}
	}
	slices.SortFunc(sealed, func(a, b Epoch) int { return b.Compare(a) })
	for _, e := range slices.Compact(sealed) {
		if len(list) < MaxAncestors {
			marks, _ := o.MarksOf(e)
			list = append(list, Ancestor{e, marks, o.Foreign(e), o.TakenOver(e).Minus(skipped)})
		}
	}
	return list
}

func (p *Parent) ancestor(e Epoch) *Ancestor {
	for i := range p.Ancestors {
		if p.Ancestors[i].Epoch == e {
			return &p.Ancestors[i]
		}
	}
	return nil
}

// MarksOf returns the marks of e, if o knows it to be sealed. Its host and its standby may have
// reported to different calls. Each one's marks are a bound, and only the standby's are exact.
func (o *Opening) MarksOf(e Epoch) (marks Marks, sealed bool) {
	if o.Seals(e) {
		marks, sealed = o.Parent(e).Marks, true
	}
	for i := range o.Parents {
		switch a := o.Parents[i].ancestor(e); {
		case a == nil:
		case sealed:
			marks = marks.least(a.Marks)
		default:
			marks, sealed = a.Marks, true
		}
	}
	return marks, sealed
}

// Knows reports whether e is among o's parents or their ancestors.
func (o *Opening) Knows(e Epoch) bool {
	_, sealed := o.MarksOf(e)
	return sealed || o.Parent(e) != nil
}

// TakenOver is what o inherits, and each host between e and o built on. Any other record of e was ordered beside
// a later host's writes, not before them. It is empty if a host may have come between that nobody has accounted for.
func (o *Opening) TakenOver(e Epoch) frontier.Frontier {
	records, traced := o.Inherited(), false
	for i := range o.Parents {
		if a := o.Parents[i].ancestor(e); a != nil {
			records, traced = records.Intersect(a.TakenOver), true
		}
	}
	later := func(p Parent) bool { return p.Epoch.After(e) }
	if p := o.Parent(e); traced || p != nil && (p.Hosted || !slices.ContainsFunc(o.Parents, later)) {
		return records
	}
	return nil
}

// Foreign is what o took over from other islands than the one that followed e.
// An epoch that succeeded e is the same island moving on. If o knows nothing of
// e, nothing is foreign.
func (o *Opening) Foreign(e Epoch) frontier.Frontier {
	if !o.Knows(e) {
		return nil
	}
	records := o.Inherited()
	for _, p := range o.Parents {
		if a := p.ancestor(e); a != nil {
			records = records.Minus(p.Position().Minus(a.Foreign))
		}
	}
	p := o.Parent(e)
	if p == nil {
		return records
	}
	// Its holders may have fetched the end of another island's log before they reported. That is as foreign as the part before it.
	foreign, others := records.Minus(p.Position()), records.Intersect(o.Others(e))
	var ends frontier.Frontier
	for _, r := range foreign {
		r.Last = math.MaxInt64
		ends = ends.Add(r)
	}
	return foreign.Union(ends.Intersect(others))
}

// Others is all that the parents had which are neither e nor its successors. If o knows nothing of e, there are none.
func (o *Opening) Others(e Epoch) (records frontier.Frontier) {
	for _, p := range o.Parents {
		if o.Knows(e) && !p.follows(e) {
			records = records.Union(p.Position())
		}
	}
	return records
}

func (p *Parent) follows(e Epoch) bool { return p.Epoch == e || p.ancestor(e) != nil }

// From is what o took over, for a node that followed last, from other islands that had one of the given nodes as a holder or a host.
func (o *Opening) From(last *Opening, given func(node string) bool) frontier.Frontier {
	records := o.Beside(last, func(e Epoch) bool { return given(e.Host) })
	for _, p := range o.Parents {
		for _, h := range p.Holders {
			if !p.follows(last.Epoch) && given(h.Node) {
				records = records.Union(h.Position)
			}
		}
	}
	return records
}

// Beside is what o took over from other islands that had one of the given epochs, and ran it beside last.
func (o *Opening) Beside(last *Opening, given func(Epoch) bool) (records frontier.Frontier) {
	ranBeside := func(e Epoch) bool {
		_, sealed := last.MarksOf(e)
		return !sealed && !e.None() && e != last.Epoch && given(e)
	}
	for _, p := range o.Parents {
		if !p.follows(last.Epoch) && ranBeside(p.Epoch) {
			records = records.Union(p.Position())
		}
		for _, a := range p.Ancestors {
			if ranBeside(a.Epoch) {
				records = records.Union(p.Position().Minus(a.Foreign))
			}
		}
	}
	return records
}

// Append appends the encoding of a.
func (a Ancestor) Append(b []byte) []byte {
	return a.TakenOver.Append(a.Foreign.Append(a.Marks.Append(a.Epoch.Append(b))))
}

// ReadAncestor reads what Ancestor.Append wrote.
func ReadAncestor(r *wire.Reader) Ancestor {
	return Ancestor{Read(r), ReadMarks(r), frontier.Read(r), frontier.Read(r)}
}
