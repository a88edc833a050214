package server

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/secret"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

func tokenOf(t testing.TB, mesh uint32, ranges ...frontier.Range) string {
	token, err := encodeToken(mesh, session.Token{Elsewhere: ranges})
	if err != nil {
		t.Fatal(err)
	}
	return string(token)
}

// expectToken sends ATOLL.SESSION, and compares all of its token but the ID, which it returns.
func (c *client) expectToken(want string, args ...string) (id uint64) {
	c.t.Helper()
	c.send(strings.Join(append([]string{"ATOLL.SESSION"}, args...), " "))
	got, mesh, err := session.Parse([]byte(c.reply()))
	wanted, wantedMesh, _ := session.Parse([]byte(want))
	if wanted.ID = got.ID; err != nil || got.ID == 0 || mesh != wantedMesh || !reflect.DeepEqual(got, wanted) {
		c.t.Fatalf("the token is %+v (%v), want %+v", got, err, wanted)
	}
	return got.ID
}

func TestASessionHasOneIDOnEveryConnection(t *testing.T) {
	f, empty := start(t, Config{}), tokenOf(t, 0)
	first, second := f.dial().expectToken(empty), f.dial().expectToken(empty)
	if first == second {
		t.Error("two sessions share an ID")
	}
	pooled := f.dial()
	for _, id := range []uint64{first, second} {
		if got := pooled.expectToken(empty, string(session.Token{ID: id}.Text(0))); got != id {
			t.Errorf("a connection that took on session %d has the ID %d", id, got)
		}
	}
	if pooled.expectToken(empty, empty) != start(t, Config{}).dial().expectToken(empty, empty) {
		t.Error("a token with no ID leads to two")
	}
}

func TestSessionTokens(t *testing.T) {
	f := start(t, Config{Mesh: secret.Mesh{8: 7}})
	here, elsewhere := frontier.Range{Origin: 1, First: 1, Last: 1}, frontier.Range{Origin: 2, First: 1, Last: 1}
	servedHere := func(brought ...frontier.Range) string {
		token, _ := encodeToken(7, session.Token{Process: f.server.process, There: frontier.Of(here).Union(brought), Elsewhere: brought})
		return string(token)
	}
	writer := f.dial()
	writer.expectToken(tokenOf(t, 7))
	writer.script("SET a 1", "+OK")
	writer.expectToken(servedHere())

	c, brought := f.dial(), tokenOf(t, 7, elsewhere)
	c.script("ATOLL.SESSION "+tokenOf(t, 8, elsewhere), "-ERR session token is from another mesh",
		"ATOLL.SESSION "+brought[:len(brought)-2], "-ERR malformed session token")
	c.expectToken(tokenOf(t, 7))
	within(t, tokenWait, 2*time.Second, func() {
		c.expectToken(brought, brought)
		c.script("SET a 2", "-TRYAGAIN this session...", "GET a", "-STALE this session...",
			"ATOLL.PEEK a", "[value 1...")
		c.expectToken(brought)
	})

	c.script("PING", "+PONG")
	c.send("GET b", "ATOLL.SESSION", "INCR a")
	time.Sleep(20 * time.Millisecond)
	f.apply(record.Op{Kind: record.Set, Key: []byte("b"), Value: []byte("far")}, frontier.Dot{Origin: 2, Seq: 1}, record.State{})
	c.expect("far", "a1...", ":2")
	here.Last++
	c.expectToken(servedHere(elsewhere))
}

func TestATokenOfLostWritesGetsAFinalError(t *testing.T) {
	c := start(t, Config{Lost: func(frontier.Frontier) bool { return true }}).dial()
	c.script("SET a 1", "+OK", "ATOLL.SESSION "+tokenOf(t, 0, frontier.Range{Origin: 2, First: 1, Last: 1}), "a1...",
		"GET a", "-ERR session token names lost writes...", "SET a 2", "-ERR session token names lost writes...")
}

func TestTokenSizeIsBounded(t *testing.T) {
	var seen frontier.Frontier
	for origin := range frontier.Origin(10000) {
		seen = append(seen, frontier.Range{Origin: origin + 1, First: 1, Last: 1})
	}
	if _, err := encodeToken(1, session.Token{There: seen}); err != errTokenTooLarge {
		t.Fatal(err)
	}
}

func FuzzToken(f *testing.F) {
	f.Add([]byte(tokenOf(f, 7, frontier.Range{Origin: 9, First: 3, Last: 500})))
	f.Add([]byte("a1.AAAA"))
	f.Fuzz(func(t *testing.T, token []byte) {
		seen, _, err := session.Parse(token)
		if err != nil {
			return
		}
		token, _ = encodeToken(7, seen)
		if again, _, err := session.Parse(token); err != nil || !reflect.DeepEqual(again, seen) {
			t.Fatalf("%v came back as %v, %v", seen, again, err)
		}
	})
}

func TestAWriteThatAStuckLoopLeftUncertainGivesItsSessionAFloor(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout})
	f.stuck.Store(true)
	c, sent := f.dial(), f.MeshTime(f.Now())
	c.script("SET a 1", "-UNCERTAIN ...")
	c.send("ATOLL.SESSION")
	if token, _, _ := session.Parse([]byte(c.reply())); token.Keys.Of([]byte("a")) <= sent+f.server.hold.Milliseconds() || token.Floor != 0 {
		t.Errorf("a write from %d leaves the token %+v", sent, token)
	}
}

func TestAFloorForAllKeysIsWaitedOutAndLiftsNothing(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c, floor := f.dial(), f.MeshTime(f.Now())+300
	c.send("ATOLL.SESSION " + string(session.Token{ID: 5, Floor: floor}.Text(0)))
	c.reply()
	c.send("SET a 1")
	f.awaitOps(1)
	if early := floor - f.MeshTime(f.Now()); early > 0 {
		t.Errorf("the write was sent on %d ms before its floor", early)
	}
}

func TestAWriteIsDatedByTheLastReplyThatItsAppWentOnFrom(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c := f.dial()
	refuseNext := func(reason refusal.Code) session.Turn {
		f.awaitOps(1)
		r := f.takeWaiting()
		r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(reason)})
		c.expect("-TRYAGAIN...")
		return r.Ops[0].Turn
	}
	c.send("SET a 1")
	plain := refuseNext(refusal.NoHost)
	c.expectToken(tokenOf(t, 0))
	c.send("SET a 1", "GET a", "SET a 2")
	first := refuseNext(refusal.TooLate)
	c.expect("nil")
	second := refuseNext(refusal.TooLate)
	c.send("SET a 2")
	third := refuseNext(refusal.NoHost)
	if plain.Since != 0 || first.Since == 0 || second.Since != first.Since || third.Since <= second.Since || third.Joined != first.Joined {
		t.Errorf("the turns are %+v with no token, and then %+v, %+v and %+v", plain, first, second, third)
	}
}

func TestOnlyARequestFromInsideThatBringsATokenHasASession(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	for _, resume := range []string{"ATOLL.SESSION", "ATOLL.SESSION " + tokenOf(t, 0)} {
		conn, err := (&Door{Server: f.server}).Connect(nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.Write(slices.Concat(encode("ATOLL.SESSION IFLOST"), encode(resume), encode("SET a 1")))
		f.awaitOps(1)
		r := f.takeWaiting()
		if r.Done(order.Outcome{Fate: order.Refused}); (r.Ops[0].Turn.Session != 0) != (resume != "ATOLL.SESSION") {
			t.Errorf("after %s the turn is %+v", resume, r.Ops[0].Turn)
		}
	}
}

func TestALargeWriteIsDatedByItsLastReplyToo(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c, write := f.dial(), "SET a "+strings.Repeat("v", wholeBytes)
	c.expectToken(tokenOf(t, 0))
	first := f.refuseAsLate(c, write)
	if second := f.refuseAsLate(c, write); second.Since <= first.Since {
		t.Errorf("%+v follows %+v", second, first)
	}
}

func TestAConnectionWithNoTokenSignsAsItsSessionWill(t *testing.T) {
	const node = 7
	f := start(t, Config{Node: node})
	f.stall()
	c, other := f.dial(), f.dial()
	signed, others := f.refuseAsLate(c, "SET k 1"), f.refuseAsLate(other, "SET k 2")
	c.send("ATOLL.SESSION")
	token, _, err := session.Parse([]byte(c.reply()))
	sent := session.ReadTurn(wire.NewReader(session.Turn{At: 1, Author: signed.Author}.Append(nil)))
	if err != nil || record.Author(sent.Author) != record.AuthorOf(token.ID, node) || sent.Shared || others.Author == signed.Author {
		t.Errorf("its write has %+v and another's %+v, and its token is %+v (%v)", sent, others, token, err)
	}
}

// refuseAsLate sends a write, and gives the turn that it had.
func (f *fake) refuseAsLate(c *client, write string) session.Turn {
	c.send(write)
	f.awaitOps(1)
	r := f.takeWaiting()
	r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.TooLate)})
	c.expect("-TRYAGAIN...")
	return r.Ops[0].Turn
}

func TestAWriteWithACeilingStillTellsOfItsSessionsMove(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c := f.dial()
	c.expectToken(tokenOf(t, 0))
	c.send("ATOLL.SESSION IFLOST")
	c.reply()
	if turn := f.refuseAsLate(c, "SET a 1"); turn.Joined == 0 || turn.Since != 0 {
		t.Errorf("the turn is %+v", turn)
	}
}

func TestASessionIsSharedOnlyIfItsAppRetriesAndIsOvertakenAgain(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c := f.dial()
	c.expectToken(tokenOf(t, 0))
	c.send("SET a 1", "GET a", "SET a 2", "GET a", "SET a 3") // as if the network had held them up
	for range 3 {
		f.awaitOps(1)
		r := f.takeWaiting()
		if r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.TooLate)}); r.Ops[0].Turn.Shared {
			t.Fatal("a pipeline's own refusals made it shared")
		}
	}
	c.replies(5)
	if second, third := f.refuseAsLate(c, "SET a 3"), f.refuseAsLate(c, "SET a 3"); second.Shared || !third.Shared {
		t.Errorf("the retries have %+v and %+v", second, third)
	}
}

func TestResetDropsACeilingAndATokenThatIsRefused(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("ATOLL.SESSION IFLOST", "a1...", "ATOLL.SESSION "+tokenOf(t, 0, frontier.Range{Origin: 2, First: 1, Last: 1}), "a1...")
	c.script("RESET", "+RESET", "ATOLL.SESSION", "a1...", "GET a", "nil")
	f.stall()
	if turn := f.refuseAsLate(c, "SET a 1"); turn.Ceiling != 0 {
		t.Errorf("the turn is %+v", turn)
	}
}

func TestATokenThatResetDropsSettlesNoDoubtOfTheNextSession(t *testing.T) {
	c, key := start(t, Config{}).dial(), []byte("k")
	doubtful := session.Token{ID: 1}.Attempted(key, 1000)
	unmet := doubtful.Settled(2000).Join(session.Token{There: frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 1})})
	c.script("ATOLL.SESSION "+string(unmet.Text(0)), "a1...", "RESET", "+RESET")
	c.send("ATOLL.SESSION " + string(doubtful.Text(0)))
	if given, _, err := session.Parse([]byte(c.reply())); err != nil || given.Overwrites.Of(key) == 0 {
		t.Errorf("the next session has the doubts %v: %v", given.Overwrites, err)
	}
}

func TestATokenGivesUpTheDoubtsOfWritesThatHaveTurnedUp(t *testing.T) {
	f := start(t, Config{})
	f.lead.Store(1e9)
	now := f.MeshTime(f.Now())
	for _, c := range []struct {
		doubts, turnedUp int64
		keeps            int
		isRefused        bool
	}{
		{doubts: 500, keeps: 501},
		{doubts: 500, turnedUp: 1399, keeps: 102},
		{doubts: 500, turnedUp: now, keeps: 2},
		{doubts: 1100, keeps: 589, isRefused: true},
		{doubts: 1100, turnedUp: 1100, keeps: 589, isRefused: true},
		{doubts: 1100, turnedUp: now, keeps: 2},
	} {
		long := session.Token{ID: 1}.Attempted([]byte("recent"), now)
		for i := range c.doubts {
			long = long.Attempted(fmt.Append(nil, i), 1000+i)
		}
		f.turnedUp.Store(c.turnedUp)
		conn := f.dial()
		conn.send("ATOLL.SESSION " + string(long.Text(0)))
		given, _, err := session.Parse([]byte(conn.reply()))
		kept := long.Join(given).Overwrites // as a Go client has it
		if err != nil || len(kept) != c.keeps || kept.Of([]byte("recent")) != now || (kept.Unnamed() != 0) != c.isRefused {
			t.Errorf("%+v: it keeps %d floors, and %d for the rest: %v", c, len(kept), kept.Unnamed(), err)
		}
		if gaveUp := len(kept) < len(long.Overwrites); gaveUp && !given.There.Covers(f.Seen()) {
			t.Errorf("%+v: it covers only %v", c, given.There)
		}
	}
}
