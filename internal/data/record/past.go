package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// Past is the records that can add nothing to s, since a write has seen all that came before it in its log.
func (s State) Past() frontier.Frontier { return PastOf(s.context()) }

// AppendContext appends each log's last write of the key.
func (s State) AppendContext(dots []frontier.Dot) []frontier.Dot { return append(dots, s.context()...) }

// PastOf is Past for such a context.
func PastOf(context []frontier.Dot) (past frontier.Frontier) {
	for _, d := range context {
		past = append(past, upTo(d))
	}
	return past
}

// Basis is the writes that make up the value of s, with all that came before them in their logs.
// It leaves out the writes that a Set or Del of another log has replaced.
func (s State) Basis() (basis frontier.Frontier) {
	for i := range s.siblings {
		sibling := &s.siblings[i]
		if basis = basis.Add(upTo(sibling.Dot)); sibling.base.dot.Origin != blankOrigin {
			basis = basis.Add(upTo(sibling.base.dot))
		}
		if sibling.life.isMarked() {
			basis = basis.Add(upTo(sibling.life.end.notice))
		}
		for _, d := range s.context() {
			for _, t := range sibling.tallies {
				if t.origin == d.Origin {
					basis = basis.Add(upTo(d))
				}
			}
		}
	}
	return basis
}

func upTo(d frontier.Dot) frontier.Range {
	return frontier.Range{Origin: d.Origin, First: 1, Last: d.Seq}
}

// SetAt is the stamp of the Set or Del under the value of s, or 0. Any earlier write would lose to it.
// It is 0 for a stock, which is never set.
func (s State) SetAt() int64 {
	if winner := s.winner(); !winner.base.isStock() {
		return winner.base.stamp
	}
	return 0
}

// SetBy is the Set or Del under the value of s, or the zero Dot.
func (s State) SetBy() frontier.Dot { return s.winner().base.dot }

// Writer is that of the write which s shows, or 0.
func (s State) Writer() Writer { return s.winner().Writer }

// WrittenBy reports whether some writers made all the writes of s that no other has replaced.
func (s State) WrittenBy(writers []Writer) bool {
	return !slices.ContainsFunc(s.siblings, func(a Sibling) bool { return !slices.Contains(writers, a.Writer) })
}
