package order

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A Site lends a host to the tests that need the app port's commands, whose package imports this one.
type Site struct{ site *site }

// A splitMesh is the Roll of a host that has yet to meet some nodes.
type splitMesh struct{ wholeMesh }

func (splitMesh) MayTurnUp(record.Writer, int64) bool { return true }
func (splitMesh) Here(record.Writer) bool             { return false }

// NewSite opens an epoch at a time, with all that some others have.
func NewSite(origin frontier.Origin, now int64, scripts Scripts, from ...Site) Site {
	s := newSite(origin, &now)
	s.Scripts = scripts
	s.turns.open(now)
	for _, other := range from {
		s.merge(other.site)
	}
	return Site{s}
}

func (s Site) Store() *store.Store { return s.site.store }

// Run orders and applies a node's request, and reports whether it was saved.
func (s Site) Run(now int64, node record.Writer, ops []record.Op) bool {
	h := s.site
	h.clock.Now = now
	h.begin(now)
	var steps []step
	for _, op := range ops {
		steps = append(steps, step{op: op, writer: node})
		if base, needs := op.HistoryBase(); needs {
			steps[len(steps)-1].recall = &recall{key: op.Key, bases: map[frontier.Dot]bool{base: true}}
		}
	}
	h.answer(steps, 1, 1)
	b, _ := h.finish()
	h.store.Apply(b)
	h.Applied(b)
	h.held = h.held.Add(b.Range)
	results := slices.Collect(b.Answers)[0].Results
	return len(results) == len(ops) && results[0].Status != record.Unmerged && !h.turns.late && h.veto == record.Applied
}

// Tidy does the chores that follow a merge.
func (s Site) Tidy(now int64) {
	for range 2 {
		streams := new(store.Tidier).NextStreams(s.Store(), 100, collection.Budget{}).Ops
		if ops := append(streams, s.site.chores(new(record.Holders))...); len(ops) > 0 {
			s.Run(now, 0, ops)
		}
	}
}

type meshWithoutASite struct{ splitMesh }

func (meshWithoutASite) Missing() int { return 3 }

type meshWithoutATruck struct{ splitMesh }

func (meshWithoutATruck) Missing() int      { return 1 }
func (meshWithoutATruck) SoloMissing() bool { return true }

// meshWithAnOldSplit has had all its nodes but a site for long. So only an old write may turn up.
type meshWithAnOldSplit struct{ meshWithoutASite }

func (meshWithAnOldSplit) MayTurnUp(node record.Writer, _ int64) bool { return node == 0 }

// MissesASiteSinceLong has the host know that no write from the time of a token's last doubts can turn up.
func (s Site) MissesASiteSinceLong() { s.site.Roll = meshWithAnOldSplit{} }

// MissesATruck has the host know that one node is away, which goes on alone.
func (s Site) MissesATruck() { s.site.Roll = meshWithoutATruck{} }

// MissesASite has the host know that enough nodes are away to save a write.
func (s Site) MissesASite() { s.site.Roll = meshWithoutASite{} }
