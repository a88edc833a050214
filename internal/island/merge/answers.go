package merge

import (
	"maps"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/mesh/link"
)

// On a full link an answer can take longer than askAgain. To answer each repeat of its question would only lengthen
// the queue that it waits in, and live writes with it. Links lose nothing, so the first answer will do.

// answers has those that a neighbour may not have got yet.
type answers struct {
	unacked map[askedKey]*answerPlace
	sweepAt time.Duration
}

type askedKey struct{ peer, key string }

// An answerPlace is where a message about some records ends in a link's stream.
type answerPlace struct {
	records frontier.Frontier
	class   link.Class
	end     uint64
}

// noteAnswers follows the sending of n in a class.
func (s *Scout) noteAnswers(now time.Duration, n *note, class link.Class) {
	if len(n.answers) == 0 {
		return
	}
	if s.unacked == nil {
		s.unacked = map[askedKey]*answerPlace{}
	}
	p := s.Progress(now, n.peer, class)
	place := &answerPlace{n.records, class, p.Sent + uint64(p.Unsent)}
	for _, key := range n.answers {
		s.unacked[askedKey{n.peer, string(key)}] = place
	}
}

// answerIsOnItsWay reports whether the link still has an answer to q about a key.
func (s *Scout) answerIsOnItsWay(now time.Duration, q *question, key []byte) bool {
	place := s.unacked[askedKey{q.peer, string(key)}]
	return place != nil && place.records.Covers(q.records) && !s.acked(now, q.peer, place)
}

func (s *Scout) acked(now time.Duration, peer string, place *answerPlace) bool {
	p := s.Progress(now, peer, place.class)
	return p.Acked >= min(place.end, p.Sent+uint64(p.Unsent)) // messages ahead of it may have been discarded
}

// sweepAnswers forgets those that have arrived.
func (s *Scout) sweepAnswers(now time.Duration) {
	if len(s.unacked) == 0 || now < s.sweepAt {
		return
	}
	s.sweepAt = now + askAgain
	maps.DeleteFunc(s.unacked, func(k askedKey, place *answerPlace) bool { return s.acked(now, k.peer, place) })
	if len(s.unacked) == 0 {
		s.unacked = nil
	}
}

// forgetAnswers is for a link that has failed, and may have lost them.
func (a *answers) forgetAnswers(peer string) {
	maps.DeleteFunc(a.unacked, func(k askedKey, _ *answerPlace) bool { return k.peer == peer })
}
