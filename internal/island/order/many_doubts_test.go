package order_test

import (
	"fmt"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
)

// A pipeline has ended uncertain, with many keys.
func byFullToken(_ string, first, second []record.Op) record.Writer {
	first[0].Turn = timed(beforeToken(1), firstAt)
	token := order.Doubted(session.Token{ID: 1}, first[0].Turn, first).Join(fullToken)
	second[0].Turn = timed(order.TurnOf(moved(token), second), secondAt)
	return otherNode
}

var fullToken = func() (token session.Token) {
	for i := range 70 {
		token = order.Doubted(token, timed(session.Turn{}, firstAt+1), []record.Op{{Key: fmt.Append(nil, "other", i)}})
	}
	return token
}()

func TestATokenProtectsTheKeysOfALongPipeline(t *testing.T) {
	for _, c := range []struct{ start, first, second, want string }{
		{"SET k 40", "SET k 100", "INCRBY k 5", "map[k:105]"},
		{"", "SET k 100", "DEL k", "map[]"},
		{"SET k 40 EX 600", "SET k 7 EX 500", "PERSIST k", "map[k:40]"},
		{"HSET k a 1", "DEL k", "HSET k b 2", `map[k hash "b":"2" 1]`},
	} {
		if got := newPairs(t, c.start).play(c.first, c.second, byFullToken, split); got.String() != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAFullTokenLeavesKeysAloneThatWereNeverInDoubt(t *testing.T) {
	for _, c := range []struct{ start, other, second, want string }{
		{"SET k ann EX 600", "DEL k", "EXPIRE k 900", "map[]"},
		{"HSET k a 1", "DEL k", "HSET k b 2", "map[]"},
		{"", "SET k 7", "DEL k", "map[k:7]"},
	} {
		got := newPairs(t, c.start).play("SET i 1", c.second, byFullToken, func(p *pairs, saver order.Site, _ []record.Op) order.Site {
			return split(p, saver, opsOf(t, c.other))
		})
		if got.String() != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// The token cannot tell whether it has doubted k, so the DEL of a missing key is no write.
func TestATokenWithThousandsOfDoubtsUndoesNoOtherAppsWrite(t *testing.T) {
	var token session.Token
	for i := range 5000 {
		token = order.Doubted(token, timed(session.Turn{}, firstAt+1), []record.Op{{Key: fmt.Append(nil, "other", i)}})
	}
	byOverfullToken := func(_ string, first, second []record.Op) record.Writer {
		first[0].Turn, second[0].Turn = timed(session.Turn{}, firstAt), timed(order.TurnOf(moved(session.Token{ID: 1}.Join(token)), second), secondAt)
		if floor := second[0].Turn.FloorOf([]byte("k")); floor <= first[0].Turn.Ceiling {
			t.Errorf("the next write waits only until %d", floor)
		}
		return otherNode
	}
	for _, c := range []struct{ start, other, second, want string }{
		{"", "SET k 7", "DEL k", "map[k:7]"},
		{"SET k ann EX 600", "DEL k", "EXPIRE k 900", "map[]"},
		{"HSET k a 1", "DEL k", "HSET k b 2", "map[]"},
	} {
		got := newPairs(t, c.start).play("SET i 1", c.second, byOverfullToken, func(p *pairs, saver order.Site, _ []record.Op) order.Site {
			return split(p, saver, opsOf(t, c.other))
		})
		if got.String() != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// doubtedBefore is the token of a session that has moved, after a write and so many others have ended uncertain.
func doubtedBefore(first []record.Op, others int) session.Token {
	first[0].Turn = timed(beforeToken(1), firstAt)
	token := order.Doubted(session.Token{ID: 1}, first[0].Turn, first)
	for i := range others {
		token = order.Doubted(token, timed(session.Turn{}, firstAt+1), []record.Op{{Key: fmt.Append(nil, "other", i)}})
	}
	return moved(token)
}

func TestNoNumberOfLaterDoubtsLetsAWriteUndoItsSessionsNext(t *testing.T) {
	t.Run("a site is away", func(t *testing.T) { playLaterDoubts(t, order.Site.MissesASite) })
	t.Run("a solo node is away", func(t *testing.T) { playLaterDoubts(t, order.Site.MissesATruck) })
}

func playLaterDoubts(t *testing.T, misses func(order.Site)) {
	for _, c := range []struct{ start, first, second, want string }{
		{"", "SET k 100", "DEL k", "map[]"},
		{"SET k 40 EX 600", "SET k 7 EX 500", "PERSIST k", "map[k:40]"},
		{"HSET k a 1", "DEL k", "HSET k b 2", `map[k hash "b":"2" 1]`},
		{"HSET k a 1", "HSET k a 7", "HINCRBY k a 2", `map[k hash "a":"9" 1]`},
		{"", "DEL k", "SET k 2", "map[k:2]"},
	} {
		for _, others := range []int{400, 3000} {
			p, first, second := newPairs(t, c.start), opsOf(t, c.first), opsOf(t, c.second)
			second[0].Turn = timed(order.TurnOf(doubtedBefore(first, others), second), secondAt)
			saver := order.NewSite(2, startAt, p.scripts, p.start)
			misses(saver)
			saved, mayBeRefused := saver.Run(secondAt, otherNode, second), others > 400 && second[0].Kind != record.Set
			if got := factsOf(split(p, saver, first)); saved && got.String() != c.want || !saved && !mayBeRefused {
				t.Errorf("%+v, with %d other doubts: got %v; it was saved: %v", c, others, got, saved)
			}
		}
	}
}

// The one floor that a token keeps says nothing of how old the writes below it are.
func TestADroppedDoubtMayBeOlderThanItsFloor(t *testing.T) {
	p, first, second := newPairs(t, ""), opsOf(t, "SET k 100"), opsOf(t, "DEL k")
	second[0].Turn = timed(order.TurnOf(doubtedBefore(first, 3000), second), secondAt)
	saver := order.NewSite(2, startAt, p.scripts, p.start)
	saver.MissesASiteSinceLong()
	saved := saver.Run(secondAt, otherNode, second)
	if got := factsOf(split(p, saver, first)); saved && len(got) > 0 {
		t.Errorf("the DEL was confirmed, and the merge gave %v", got)
	}
}
