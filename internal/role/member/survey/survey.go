// Package survey asks other nodes for what adverts leave out because it changes
// too often to flood: the path and loss of their links, their delays, and how far
// their merges and copies have come. It sends nothing unless an operator is looking or a node is
// pacing a rescue of losers, and does no I/O.
//
// A message carries its whole route, and an answer retraces its question's.
package survey

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/island/merge"
	"atoll/internal/mesh/link"
)

const (
	roundEvery = 900 * time.Millisecond
	reportLife = 5 * time.Second
	// These keep a crowd of onlookers from taking a link's capacity, or delaying an election.
	answersPerSecond = 20
	maxQueued        = 16 << 10
)

// Links is the part of the transport that a survey uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Queued(peer string, class link.Class) int
}

// A Report is one node's answer.
type Report struct {
	Links []Link // to other sites, and those that its writes take
	Merge merge.Progress
	Lag   time.Duration // of its copy behind the host's; 0 if it has none

	Sync, Loop time.Duration // how long its disk takes, and the lasting gaps in its loop
	Refuses    bool          // reads
	StoreFull  string        // why it would refuse to let the store grow
}

// A Link is one end's measure of a link.
type Link struct {
	Peer, Path    string
	RTT           time.Duration
	Loss          float64
	MinRTT, Queue time.Duration
	Thin, Crammed bool
}

// A Surveyor is one node's part in surveys: it asks, relays and answers.
type Surveyor struct {
	ID    string
	Links Links
	Own   func() Report

	reports map[string]dated
	nextAt  time.Duration
	awaited map[string]bool
	done    func()

	answers     int // since the count was reset
	answersFrom time.Duration
}

type dated struct {
	Report
	at time.Duration
}

// Start asks the last node of each route, each of which begins with this node.
// It calls done once all have answered, which may be never, or at once if the
// last round is recent enough.
func (s *Surveyor) Start(now time.Duration, routes func() [][]string, done func()) {
	if now < s.nextAt {
		done()
		return
	}
	s.nextAt, s.awaited, s.done = now+roundEvery, map[string]bool{}, done
	for _, route := range routes() {
		s.awaited[route[len(route)-1]] = true
		s.pass(message{route: route})
	}
	s.finish()
}

// Report is a node's latest answer, unless that is old.
func (s *Surveyor) Report(now time.Duration, id string) (Report, bool) {
	if id == s.ID {
		return s.Own(), true
	}
	r, ok := s.reports[id]
	if !ok || now-r.at > reportLife {
		return Report{}, false
	}
	return r.Report, true
}

// Message handles a KindSurvey message.
func (s *Surveyor) Message(now time.Duration, r *wire.Reader) error {
	m, err := readMessage(r)
	switch {
	case err != nil:
		return err
	case m.hop < len(m.route)-1:
		s.pass(m)
	case len(m.report) > 0:
		return s.take(now, m.route[0], m.report)
	case s.mayAnswer(now):
		slices.Reverse(m.route)
		s.pass(message{route: m.route, report: s.Own().encode()})
	}
	return nil
}

func (s *Surveyor) pass(m message) {
	m.hop++
	if next := m.route[m.hop]; s.Links.Queued(next, link.Control) < maxQueued {
		s.Links.Send(next, link.Control, m.encode())
	}
}

func (s *Surveyor) mayAnswer(now time.Duration) bool {
	if now-s.answersFrom >= time.Second {
		s.answers, s.answersFrom = 0, now
	}
	s.answers++
	return s.answers <= answersPerSecond
}

func (s *Surveyor) take(now time.Duration, from string, data []byte) error {
	report, err := readReport(wire.NewReader(data))
	if err != nil {
		return err
	}
	if s.reports == nil {
		s.reports = map[string]dated{}
	}
	s.reports[from] = dated{report, now}
	delete(s.awaited, from)
	s.finish()
	return nil
}

func (s *Surveyor) finish() {
	if done := s.done; done != nil && len(s.awaited) == 0 {
		s.done = nil
		done()
	}
}
