package merge

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

// A node keeps the chunks of a cut transfer for as long as it lacks their records, and shows none of them. If no neighbour has that
// parcel any more, one that has its records builds what is missing. The old chunks and the new then make one parcel, with a new name.

// maxFormers bounds the earlier names that a parcel goes by.
const maxFormers = 4

// continuing is what a parcel has from earlier ones.
type continuing struct {
	formers []partial // it begins as these do; the latest comes last
	lent    int       // its first chunks, which its builder never had
}

// A rest asks for what would complete a partial parcel.
type rest struct {
	partial
	requires, gives frontier.Frontier
	starts          []store.Start
}

func (t *rest) append(b []byte) []byte {
	return wire.AppendList(t.gives.Append(t.requires.Append(t.partial.append(b))), t.starts, func(s store.Start, b []byte) []byte {
		return wire.AppendUint(s.Records.Append(b), uint64(s.Lots))
	})
}

func readRest(r *wire.Reader) *rest {
	t := &rest{partial: readPartial(r), requires: frontier.Read(r), gives: frontier.Read(r)}
	t.starts = wire.ReadList(r, func(r *wire.Reader) store.Start { return store.Start{Records: frontier.Read(r), Lots: int(r.Uint())} })
	if t.chunks > maxChunks {
		r.Fail()
	}
	return t
}

// maxChunks is half a terabyte.
const maxChunks = 1 << 24

// appendPast ends p's header. Most milestones have the records of the one before.
func (p *parcel) appendPast(b []byte) []byte {
	var last frontier.Frontier
	return wire.AppendList(wire.AppendList(b, p.formers, partial.append), p.Milestones, func(m replica.Milestone, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(b, uint64(m.Chunks)), uint64(m.Lots))
		if slices.Equal(m.Records, last) {
			return frontier.Frontier{}.Append(b)
		}
		last = m.Records
		return last.Append(b)
	})
}

func (p *parcel) readPast(r *wire.Reader) {
	var last frontier.Frontier
	p.formers = wire.ReadList(r, readPartial)
	p.Milestones = wire.ReadList(r, func(r *wire.Reader) (m replica.Milestone) {
		m.Chunks, m.Lots = int(r.Uint()), int(r.Uint())
		if records := frontier.Read(r); len(records) > 0 {
			last = records
		}
		m.Records = last
		return m
	})
}

// canGoOn reports whether the rest of a cut parcel is worth asking for.
func (m *Merger) canGoOn(p *parcel) bool {
	accepted := m.Replica.Accepted()
	return !p.whole() && p.spent == 0 && len(p.Milestones) > 0 && p.Milestones[0].Chunks <= len(p.Chunks) && !m.arriving(p) &&
		m.Replica.FillsGaps() && accepted.Covers(p.Requires) && !accepted.Covers(p.Gives)
}

// restOf describes the cut parcel that has come furthest with any of some records, or is nil.
func (m *Merger) restOf(lacks frontier.Frontier) *rest {
	var best *parcel
	for _, p := range m.shelf {
		if m.canGoOn(p) && len(p.Gives.Intersect(lacks)) > 0 && (best == nil || len(p.Chunks) > len(best.Chunks)) {
			best = p
		}
	}
	if best == nil {
		return nil
	}
	t := &rest{partial: partial{best.id, uint64(len(best.Chunks))}, requires: best.Requires, gives: best.Gives}
	for _, reached := range best.Milestones {
		if reached.Chunks <= len(best.Chunks) {
			t.starts = append(slices.DeleteFunc(t.starts, func(s store.Start) bool { return s.Lots <= reached.Lots }), reached.Start)
		}
	}
	return t
}

// canFinish reports whether this node can build a rest, which may be nil. Without some of its records, the whole would show more than it names.
func (m *Merger) canFinish(t *rest) bool { return t != nil && m.Replica.Held().Covers(t.gives) }

// follow puts the chunks that were built for a rest behind those that its asker has.
func (p *parcel) follow(t rest) {
	p.lent, p.formers, p.Requires = int(t.chunks), []partial{t.partial}, p.Requires.Union(t.requires)
	p.spent, p.count, p.Chunks = p.lent, p.lent+p.count, append(make([][]byte, p.lent), p.Chunks...)
	var all []replica.Milestone
	for _, s := range t.starts {
		all = append(all, replica.Milestone{Chunks: p.lent, Start: s})
	}
	for _, m := range p.Milestones {
		all = append(all, replica.Milestone{Chunks: p.lent + m.Chunks, Start: m.Start})
	}
	p.Milestones = all
}

// continues reports whether p begins with the chunks of part.
func (p *parcel) continues(part partial) bool {
	return p.id == part.id || slices.ContainsFunc(p.formers, func(f partial) bool { return f.id == part.id && part.chunks <= f.chunks })
}

// takeOver gives a parcel that has just been announced its first chunks, if a cut one here has exactly so many of them.
func (m *Merger) takeOver(p *parcel, chunks uint64) bool {
	i := slices.IndexFunc(m.shelf, func(old *parcel) bool {
		return !old.whole() && old.spent == 0 && !m.arriving(old) && uint64(len(old.Chunks)) == chunks && p.continues(partial{old.id, chunks})
	})
	if i < 0 || chunks > uint64(p.count) {
		return false
	}
	old := m.shelf[i]
	p.Chunks, p.Spool, p.spooling = slices.Clone(old.Chunks), old.Spool, old.spooling
	if len(p.formers) == 1 { // nodes behind this one may have the start of an earlier one still
		p.formers = slices.Concat(old.formers[max(len(old.formers)+1-maxFormers, 0):], p.formers)
	}
	m.shelf = slices.Delete(m.shelf, i, i+1)
	return true
}
