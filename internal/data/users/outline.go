package users

import (
	"encoding/binary"
	"maps"
	"slices"
)

// A hundred changed users are in nearly every bucket. So their offer has an outline:
// a short hash of each user of those buckets. A user whose own hash is among those has no news to wait for.

// Names is a set of users. It is immutable, and may be nil.
type Names struct{ has map[string]bool }

// Has reports whether the user of that name is one of them.
func (n *Names) Has(name string) bool { return n != nil && n.has[name] }

// Unchanged has those of Awaited for whom the news will change nothing. Call it only from Changed.
func (s *Spreader) Unchanged() *Names { return s.unchanged }

const printBytes = 4

type userPrint [printBytes]byte

// prints has Default too, which exists with no history.
func (t *Table) prints(b Buckets) map[string]userPrint {
	prints := map[string]userPrint{}
	for _, name := range append(slices.Collect(maps.Keys(t.byName)), Default) {
		if b.Has(name) {
			prints[name] = userPrint(binary.LittleEndian.AppendUint64(nil, t.byName[name].hash(name)))
		}
	}
	return prints
}

// withOutline adds none that would hold up adverts. A heal makes many links, and one copy serves them all.
func (s *Spreader) withOutline(offer []byte, marks []mark) []byte {
	prints := s.Table().prints(bucketsOf(marks))
	if len(offer)+len(prints)*printBytes > inlineBytes || slices.Equal(marks, s.lastOutlined) {
		return offer
	}
	s.lastOutlined = marks
	for _, name := range slices.Sorted(maps.Keys(prints)) {
		offer = append(offer, new(prints[name])[:]...)
	}
	return offer
}

// takeOutline passes it on to those that were warned.
func (s *Spreader) takeOutline(from string, marks []mark, prints []byte) {
	news := s.wanted(func(m mark, w *want) bool { return w.outline == nil && slices.Contains(marks, m) })
	if len(news) == 0 || len(prints) == 0 || len(prints)%printBytes != 0 {
		return
	}
	outline := map[userPrint]bool{}
	for one := range slices.Chunk(prints, printBytes) {
		outline[userPrint(one)] = true
	}
	for _, m := range news {
		s.wants[m].outline = outline
	}
	s.noteAll(from, noteOutline, 0, news, prints...)
	s.publish()
}

// findUnchanged does its work only if the table or the wants have changed.
func (s *Spreader) findUnchanged() {
	outlined := s.wanted(func(_ mark, w *want) bool { return w.outline != nil })
	bare := bucketsOf(s.wanted(func(_ mark, w *want) bool { return w.outline == nil }))
	outlined = slices.DeleteFunc(outlined, func(m mark) bool { return m.bucket()&bare != 0 })
	if slices.Equal(outlined, s.outlined) && (len(outlined) == 0 || s.outlinedIn == s.Table()) {
		return
	}
	s.outlined, s.outlinedIn, s.unchanged = outlined, s.Table(), &Names{map[string]bool{}}
	for name, own := range s.Table().prints(bucketsOf(outlined)) {
		s.unchanged.has[name] = !slices.ContainsFunc(outlined, func(m mark) bool { return m.bucket().Has(name) && !s.wants[m].outline[own] })
	}
}
