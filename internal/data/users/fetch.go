package users

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"atoll/internal/data/wire"
)

// Many users would hold up the adverts and proofs behind them. So a node only offers those, by the marks of their buckets, and a
// neighbour that lacks them fetches one copy, on another stream. The islands may merge meanwhile. So that neighbour first warns
// all who lack them too, and none serves a user of those buckets until it has them.

// The byte after wire.KindUserMarks. A number and some marks follow it.
const (
	noteSummary  = iota // the sender's marks, as a link starts, if it has any
	noteOffer           // its table covers these; the number is that of a passage. An outline may follow
	noteWarning         // some node is fetching these; the number names the warning
	noteAsk             // then the asker's own marks
	noteAnswer          // then the users, packed
	noteFetching        // a warning from a node of this site that has asked for them
	noteOutline         // then an outline of them; see outline.go
)

const (
	inlineBytes = 2 << 10 // the most users that go ahead of adverts
	answerBytes = 1 << 20 // past which an answer goes on in another message
	// A node repeats its warning while it fetches. If it is cut off instead, the others stop waiting once the split is real.
	warnEvery   = 500 * time.Millisecond
	warningLife = 2 * time.Second
)

// fetching is the part of a Spreader that gets what was only offered.
type fetching struct {
	digest    digest
	silent    []string     // the peers whose summaries may yet come
	covered   recent[mark] // the table has all that these had
	offers    []offer      // of which something is still wanted
	wants     map[mark]*want
	warnings  recent[uint64]
	summaries map[string][]mark // by peer

	lastOutlined []mark // in an offer of this node's
	unchanged    *Names
	outlined     []mark // that it was worked out from
	outlinedIn   *Table
}

type offer struct {
	peer    string
	passage uint64
	marks   []mark
}

// A want is a mark that the table may not cover.
type want struct {
	warning   uint64 // the last that named it
	warnedAt  time.Duration
	asked     string        // a peer, if any
	leftUntil time.Duration // to another node of the site
	outline   map[userPrint]bool
}

func note(kind byte, number uint64, marks []mark) []byte {
	return appendMarks(wire.AppendUint([]byte{wire.KindUserMarks, kind}, number), marks)
}

// Awaited has the users of whom news is on its way. Any goroutine may call it, and must do so before it calls Table.
func (s *Spreader) Awaited() Buckets { return Buckets(s.awaited.Load()) }

// Note takes a message of wire.KindUserMarks.
func (s *Spreader) Note(now time.Duration, peer string, r *wire.Reader) error {
	kind, number, marks := r.Byte(), r.Uint(), readMarks(r)
	if err := r.Err(); err != nil {
		return err
	}
	switch kind {
	case noteSummary:
		s.compare(peer, marks)
	case noteOffer:
		s.offers = append(s.offers, offer{peer, number, marks})
		s.warn(now, noteWarning, s.newWarning(), peer, slices.DeleteFunc(s.lacking(marks), func(m mark) bool { return s.wants[m] != nil }))
		s.takeOutline(peer, marks, r.Rest())
		s.endOffers(&passage{})
	case noteWarning, noteFetching:
		lacking := s.lacking(marks)
		if held := minus(marks, lacking); len(held) > 0 {
			s.Send(peer, note(noteOffer, 0, held))
		}
		if !s.warnings.has(number) {
			s.warn(now, kind, number, peer, lacking)
		}
	case noteAsk:
		s.answer(peer, marks, readMarks(r))
	case noteOutline:
		s.takeOutline(peer, marks, r.Rest())
	case noteAnswer:
		brought, err := unpack(r.Rest())
		if err != nil {
			return err
		}
		s.covered.add(marks...)
		s.pass(now, brought, &passage{from: peer})
	default:
		r.Fail()
	}
	return r.Done()
}

// Greeted must come before the view takes a message of a peer. One that has sent no summary by then has no users.
func (s *Spreader) Greeted(peer string) {
	if slices.Contains(s.silent, peer) {
		s.compare(peer, nil)
	}
}

func (s *Spreader) compare(peer string, theirs []mark) {
	s.silent, s.summaries[peer] = without(s.silent, peer), theirs
	s.repeatWarnings(peer)
	if differ := minus(s.digest.marks(), theirs); len(differ) > 0 {
		s.tell([]string{peer}, 0, s.Table().within(bucketsOf(differ)), differ)
	}
}

// tell sends some users to each peer, or offers them by their marks.
func (s *Spreader) tell(peers []string, passage uint64, some *Table, marks []mark) {
	whole := some.Append(header(passage))
	for _, peer := range peers {
		if len(whole) > inlineBytes {
			s.Send(peer, s.withOutline(note(noteOffer, passage, marks), marks))
		} else {
			s.Send(peer, whole)
		}
	}
}

func (s *Spreader) lacking(marks []mark) []mark {
	return slices.DeleteFunc(slices.Clone(marks), s.covered.has)
}

func (s *Spreader) wanted(test func(mark, *want) bool) []mark {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.wants)), func(m mark) bool { return !test(m, s.wants[m]) })
}

// noteAll spares each peer the marks that it has shown or offered. On a thin path, warnings of those would crowd out its answer.
func (s *Spreader) noteAll(except string, kind byte, number uint64, marks []mark, rest ...byte) {
	for _, peer := range slices.Clone(s.peers) {
		news := minus(marks, s.summaries[peer])
		for _, o := range s.offers {
			if o.peer == peer {
				news = minus(news, o.marks)
			}
		}
		switch p := s.Peer(peer); {
		case len(news) == 0 || peer == except || slices.Contains(s.silent, peer): // compare will tell that one
		case kind == noteFetching && !p.Near:
			s.Send(peer, note(noteWarning, number, news))
		default:
			s.Send(peer, append(note(kind, number, news), rest...))
		}
	}
}

func (s *Spreader) newWarning() uint64 {
	s.lastID++
	return s.Boot + s.lastID
}

func (s *Spreader) warn(now time.Duration, kind byte, number uint64, from string, marks []mark) {
	if len(marks) == 0 {
		return
	}
	for _, m := range marks {
		w := cmp.Or(s.wants[m], new(want))
		s.wants[m], w.warning, w.warnedAt = w, number, now
		if kind == noteFetching && from != "" {
			w.leftUntil = now + 2*warnEvery
		}
	}
	s.warnings.add(number)
	s.noteAll(from, kind, number, marks)
	s.publish()
}

// repeatWarnings tells a new neighbour of those in force. They keep their numbers, so new links prolong none.
func (s *Spreader) repeatWarnings(peer string) {
	for rest := minus(slices.Sorted(maps.Keys(s.wants)), s.summaries[peer]); len(rest) > 0; {
		number := s.wants[rest[0]].warning
		named := s.wanted(func(m mark, w *want) bool { return w.warning == number && slices.Contains(rest, m) })
		s.Send(peer, note(noteWarning, number, named))
		rest = minus(rest, named)
	}
}

// Step asks for what has been offered, and repeats or ends the warnings.
func (s *Spreader) Step(now time.Duration) {
	if len(s.wants) == 0 {
		return
	}
	for _, o := range slices.Clone(s.offers) {
		asking := s.wanted(func(m mark, w *want) bool { return slices.Contains(o.marks, m) && s.worthAsking(now, o, w) })
		for _, m := range asking {
			s.wants[m].asked = o.peer
		}
		if len(asking) > 0 {
			s.Send(o.peer, appendMarks(note(noteAsk, 0, asking), s.digest.marks()))
			s.warn(now, noteFetching, s.newWarning(), "", asking)
		}
	}
	s.warn(now, noteFetching, s.newWarning(), "", s.wanted(func(_ mark, w *want) bool { return w.asked != "" && now-w.warnedAt >= warnEvery }))
	maps.DeleteFunc(s.wants, func(_ mark, w *want) bool { return now-w.warnedAt >= warningLife })
	s.publish()
}

// worthAsking keeps the copies on a path few. A heal makes many links on it, and most never open. One copy serves a site.
func (s *Spreader) worthAsking(now time.Duration, o offer, w *want) bool {
	p := s.Peer(o.peer)
	if w.asked != "" {
		return p.Open && p.Near && !s.Peer(w.asked).Near
	}
	return p.Open && (p.Near || now >= w.leftUntil) || now-w.warnedAt >= warningLife/2
}

func (s *Spreader) answer(peer string, asked, theirs []mark) {
	unsent := bucketsOf(minus(s.digest.marks(), theirs))
	for len(asked) > 0 {
		count := len(asked)
		encode := func() []byte { return s.Table().within(bucketsOf(asked[:count]) & unsent).Append(nil) }
		data := encode()
		for ; len(data) > answerBytes && count > 1; data = encode() {
			count /= 2
		}
		s.SendBulk(peer, append(note(noteAnswer, 0, asked[:count]), pack(data)...))
		unsent, asked = unsent&^bucketsOf(asked[:count]), asked[count:]
	}
}

// Answers are rare, so no node keeps the memory of a coder. Making one fails only for bad options.
func pack(data []byte) []byte {
	coder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true))
	return coder.EncodeAll(data, nil)
}

func unpack(packed []byte) (*Table, error) {
	coder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(16*answerBytes))
	defer coder.Close()
	data, err := coder.DecodeAll(packed, nil)
	r := wire.NewReader(data)
	t := ReadTable(r)
	return t, cmp.Or(err, r.Done())
}

// endWants follows each join. The neighbours may have been warned of the same marks.
func (s *Spreader) endWants() {
	if met := s.wanted(func(m mark, _ *want) bool { return s.covered.has(m) }); len(met) > 0 {
		maps.DeleteFunc(s.wants, func(m mark, _ *want) bool { return s.covered.has(m) })
		s.noteAll("", noteOffer, 0, met)
	}
}

// endOffers has those confirmed that are covered now. The peer that brought a passage also waits for its onward way.
func (s *Spreader) endOffers(brought *passage) {
	s.offers = slices.DeleteFunc(s.offers, func(o offer) bool {
		if slices.ContainsFunc(o.marks, func(m mark) bool { return s.wants[m] != nil }) {
			return false
		}
		p := &passage{from: o.peer, fromID: o.passage}
		if o.peer == brought.from {
			p.id, p.awaited, p.until = brought.id, slices.Clone(brought.awaited), brought.until
		}
		s.passing = append(s.passing, p)
		return true
	})
}

func (s *Spreader) publish() {
	s.findUnchanged()
	s.awaited.Store(uint32(bucketsOf(slices.Collect(maps.Keys(s.wants)))))
	if s.Changed != nil {
		s.Changed()
	}
}
