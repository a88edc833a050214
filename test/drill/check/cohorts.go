package check

import (
	"encoding/binary"
	"time"
)

// cohort stands for nodes that the faults treated alike, so that the work for a
// write grows with the faults and not with the mesh. A node moves to a new cohort
// with each new stay. A stormy run has thousands, but an era at most one for each node.
type cohort struct {
	node int // any one of them
	stay int32
	fate int32
	// A keeper's copy may outlast its stay. The parent had this one's copy, and the heir has it next. Either may be none.
	parent, heir int32
	// ownUntil is when the parent last served from that copy, as far as the record shows.
	ownUntil time.Duration
}

// member is a cohort in one era of its stay.
type member struct {
	*place
	// Each of its nodes served, within the era, a read that started this late.
	sureRead, sureOwnRead time.Duration
	// By the era's members: since when they share an island with it, or never.
	together []time.Duration
}

func (t *timeline) groupFates() {
	known := map[string]int32{}
	var name []byte
	for n := range t.last().places {
		name = t.appendFate(name[:0], n)
		id, ok := known[string(name)]
		if !ok {
			id, known[string(name)] = int32(len(t.fates)), int32(len(t.fates))
			t.fates = append(t.fates, fate{node: n})
		}
		t.fates[id].count++
		t.fateOf = append(t.fateOf, id)
	}
}

func (t *timeline) groupCohorts(big bool) {
	grain := time.Duration(1)
	if big {
		grain = 500 * time.Millisecond // or busy nodes would all differ
	}
	known := map[string]int32{}
	var name []byte
	for n, fate := range t.fateOf {
		for first, end := 0, 0; first < len(t.eras); first = end {
			stay := t.eras[first].places[n].stay
			name = binary.AppendVarint(binary.AppendVarint(name[:0], int64(fate)), int64(first))
			parent, ownUntil := t.parentOf(n, first)
			name = binary.AppendVarint(binary.AppendVarint(name, int64(parent)), int64(ownUntil))
			for ; end < len(t.eras) && t.eras[end].places[n].stay == stay; end++ {
				read, ownRead := t.eras[end].sureReads(n, grain)
				name = binary.AppendVarint(binary.AppendVarint(name, int64(read)), int64(ownRead))
			}
			id, ok := known[string(name)]
			if !ok {
				id = int32(len(t.cohorts))
				known[string(name)] = id
				t.cohorts = append(t.cohorts, cohort{n, stay, fate, parent, none, ownUntil})
				if parent != none {
					t.cohorts[parent].heir = id
				}
				t.lastNewCohort = max(t.lastNewCohort, first)
			}
			for e := first; e < end; e++ {
				era := &t.eras[e]
				p := &era.places[n]
				if p.cohort = id; !ok {
					p.member = int32(len(era.members))
					read, ownRead := era.sureReads(n, grain)
					era.members = append(era.members, member{place: p, sureRead: read, sureOwnRead: ownRead})
				}
			}
		}
	}
	for e := range t.eras {
		t.pairCohorts(e)
	}
}

// appendFate appends all that the faults did to a node.
func (t *timeline) appendFate(b []byte, node int) []byte {
	for e := range t.eras {
		p := &t.eras[e].places[node]
		b = binary.AppendVarint(b, int64(p.island))
		b = append(b, bit(p.keeps), bit(p.paused), bit(p.newcomer == int32(node)))
		if p.started {
			b = binary.AppendVarint(binary.AppendVarint(b, int64(p.life)), int64(p.upAt))
		}
	}
	return b
}

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func (era *era) sureReads(node int, grain time.Duration) (read, ownRead time.Duration) {
	p := &era.places[node]
	return era.sureRead(p, p.lastRead, grain), era.sureRead(p, p.lastOwnRead, grain)
}

func (era *era) sureRead(p *place, last, grain time.Duration) time.Duration {
	switch {
	case p.island == none:
		return always
	case era.to == never:
		return never // the dump, at the latest
	case last == always:
		return always
	default:
		return era.to - (era.to-last+grain-1)/grain*grain
	}
}

// island returns where a cohort runs in an era, or none.
func (era *era) island(c *cohort) int32 {
	if p := &era.places[c.node]; p.stay == c.stay {
		return p.island
	}
	return none
}

// together returns since when two cohorts share an island in an era, or never.
func (t *timeline) together(era *era, a, b int32) time.Duration {
	pa, pb := &era.places[t.cohorts[a].node], &era.places[t.cohorts[b].node]
	if pa.cohort != a || pb.cohort != b {
		return never
	}
	return era.members[pa.member].together[pb.member]
}

func (t *timeline) pairCohorts(e int) {
	era := &t.eras[e]
	n := len(era.members)
	pairs := make([]time.Duration, n*n)
	for i := range era.members {
		a := &era.members[i]
		a.together = pairs[i*n:][:n]
		for k, b := range era.members {
			since := never
			if !era.turmoil && a.island != none && a.island == b.island {
				since = era.from
				if e > 0 {
					since = min(since, t.together(&t.eras[e-1], a.cohort, b.cohort))
				}
			}
			a.together[k] = since
		}
	}
}
