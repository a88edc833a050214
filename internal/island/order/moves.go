package order

import (
	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// A node remembers for so many milliseconds which connection of a session wrote a key,
// if there are no more keys than this. That is about as long as TCP tries to deliver.
const movesKept, maxMoves = 120_000, 1 << 17

// moves shows that a write is from a connection which its session has left, or else says that it cannot tell.
type moves struct {
	byKey     keyStamps             // the latest Joined of each session's writes to each key
	bySession recent[uint64, int64] // and to any key, for as long as there is room

	now int64
	// A move before blindUntil may be in neither table, and one before keysLackUntil only in the second.
	blindUntil, keysLackUntil int64
}

func mayBeLeft(turn *session.Turn) bool { return turn.Session != 0 && turn.Since != 0 && !turn.Shared }

func (m *moves) age(now int64) {
	m.now = now
	if now-m.byKey.since >= movesKept || len(m.byKey.young) >= maxMoves {
		m.keysLackUntil = m.byKey.turn(now)
	}
	if len(m.bySession.young) >= maxMoves {
		m.blindUntil = max(m.blindUntil, m.bySession.turn(now))
	}
}

// note takes in a write that may have taken effect.
func (m *moves) note(turn *session.Turn, key []byte, kind record.Kind) {
	if joined := min(turn.Joined, m.now); joined != 0 {
		m.byKey.raise(turn.Session, key, record.StampsOf(kind, joined))
		m.bySession.put(turn.Session, max(m.bySession.get(turn.Session), joined))
	}
}

// after reports whether the session has written a key through a connection that it took up after the turn's was last used.
func (m *moves) after(turn *session.Turn, key []byte, kind record.Kind) bool {
	return m.byKey.of(turn.Session, key).Against(kind) > turn.Since
}

// mayLack reports whether after can have missed that.
func (m *moves) mayLack(turn *session.Turn) bool {
	return turn.Since < m.blindUntil || turn.Since < m.keysLackUntil && m.hasMoved(turn)
}

// hasMoved is after for any key.
func (m *moves) hasMoved(turn *session.Turn) bool { return m.bySession.get(turn.Session) > turn.Since }

// ownMoves has those between one node's connections. A new host cannot tell them from the writes of one connection.
type ownMoves struct {
	moves
	epoch   uint64
	epochAt int64 // when a write first came in that
}

// noteRequest takes in one that may have taken effect.
func (m *ownMoves) noteRequest(ops []record.Op) {
	if turn := &ops[0].Turn; turn.Joined != 0 && !turn.None() {
		m.age(turn.At)
		for op := range changing(ops) {
			m.note(turn, op.Key, kindAtNode(op))
		}
	}
}

// check has the host refuse a request whose connection was left under an earlier host.
func (m *ownMoves) check(ops []record.Op) {
	turn := &ops[0].Turn
	if turn.Epoch != m.epoch {
		m.epoch, m.epochAt = turn.Epoch, turn.At
	}
	if !mayBeLeft(turn) || turn.Since > m.epochAt {
		return
	}
	for op := range changing(ops) {
		if m.after(turn, op.Key, kindAtNode(op)) {
			turn.Expire()
		}
	}
}

// kindAtNode allows for the rows of a stream or a list, which only the host sees.
func kindAtNode(op *record.Op) record.Kind {
	if op.Kind.PicksRows() {
		return record.Set
	}
	return op.Kind
}
