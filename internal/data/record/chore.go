package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A host's chore must not decide what a later merge gives, since it runs between two meetings only by chance. If it folded
// several heads into one, or dropped a loser, a third island's head would meet other rivals. And a copy of a write is
// not replaced by those that replace the original.
//
// So from feature level 2 a chore leaves every sibling that it need not end, even those of its own log.
// See journal/decisions/chores-leave-siblings.md.

// leftByChores counts the siblings that are not their log's last write of the key.
func (s State) leftByChores() (n int) {
	for i := range s.siblings {
		if !slices.Contains(s.context, s.siblings[i].Dot) {
			n++
		}
	}
	return n
}

// Stepped is the record at dot that changes nothing of s but the version of a collection. It goes with the end of rows that
// have lost, since a third island may still show them. A log's first one archives the heads that have lost, so that the key
// stays contested. The result shares no memory with s.
func (s State) Stepped(dot frontier.Dot) (next State, hidden []Sibling) {
	if !s.Written() || s.winner().base.isStock() {
		return s.Clone(), nil
	}
	var last *life
	others := s.only(func(a *Sibling) bool {
		if a.isStepOf(dot.Origin) {
			last = a.life
		}
		return !a.isStepOf(dot.Origin)
	})
	if last == nil {
		hidden = s.lostHeads()
	}
	step := Sibling{Write: Write{Dot: dot}, base: base{dot: frontier.Dot{Origin: dot.Origin, Seq: s.firstUnnamed(dot.Origin)}, step: true},
		life: last.changed(timer{origin: dot.Origin, deadline: forever}, ended)}
	return s.leaving(dot, append(slices.Clip(others.siblings), step)...), hidden
}

func (s State) lostHeads() []Sibling {
	return slices.DeleteFunc(s.Losing(), func(a Sibling) bool { return a.base.kind == TypeString })
}

func (s *Sibling) isStepOf(log frontier.Origin) bool { return s.base.step && s.Dot.Origin == log }

// firstUnnamed is the seq after a log's last write of s that is no step. So steps leave no gaps among a head's live records.
func (s State) firstUnnamed(log frontier.Origin) uint64 {
	for _, d := range s.context {
		if d.Origin != log {
			continue
		} else if i := slices.IndexFunc(s.siblings, func(a Sibling) bool { return a.Dot == d && a.base.step }); i >= 0 {
			return s.siblings[i].base.dot.Seq
		}
		return d.Seq + 1
	}
	return 1
}

// withoutSteps works in place. It leaves some siblings as they are if all are steps.
func withoutSteps(siblings []Sibling) []Sibling {
	if !slices.ContainsFunc(siblings, func(a Sibling) bool { return !a.base.step }) {
		return siblings
	}
	return slices.DeleteFunc(siblings, func(a Sibling) bool { return a.base.step })
}

// beatenSiblings are those that have lost to a head, with or without a value.
func (s State) beatenSiblings() []Sibling {
	if !s.Forked() {
		return nil
	}
	beaten := s.unite(s.groups())
	return s.only(func(a *Sibling) bool { return slices.Contains(beaten, a.base.id()) }).siblings
}
