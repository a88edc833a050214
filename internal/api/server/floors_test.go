package server

import (
	"encoding/base64"
	"math"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/secret"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

// doubt has a write end uncertain, with a floor that is so many milliseconds ahead.
func (f *fake) doubt(write string, ahead int64) (_ *client, floor int64) {
	f.stall()
	defer f.resume()
	c := f.dial()
	c.send(write)
	f.awaitOps(1)
	r, now := f.takeWaiting(), f.MeshTime(f.Now())
	r.Ops[0].Turn = session.Turn{At: now, Ceiling: now + ahead}
	r.Done(order.Outcome{Fate: order.Uncertain})
	c.expect("-UNCERTAIN...")
	return c, now + ahead
}

func TestAWriteThatWouldEndUncertainForItsWaitIsRefused(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute, WriteTrip: func() time.Duration { return 30 * time.Second }})
	c, _ := f.doubt("SET k 1", 40_000)
	c.script("SET k 2", "-TRYAGAIN...")
}

// Its stamp would be ahead of the clock, and would beat what another island writes later.
func TestAWriteAfterADoubtWaitsForItsKeysFloor(t *testing.T) {
	for _, sameConn := range []bool{false, true} {
		f := start(t, Config{})
		c, floor := f.doubt("SET k 1", 300)
		if !sameConn {
			c = f.dial()
		}
		if c.script("SET k next", "+OK"); f.MeshTime(f.Now()) < floor {
			t.Errorf("on the same connection: %v. It was saved %d ms early", sameConn, floor-f.MeshTime(f.Now()))
		}
	}
}

// bringFloor gives a connection with IFLOST, whose token is that of a lost write to k.
func (f *fake) bringFloor(ceiling int64) *client {
	c, token := f.dial(), session.Token{ID: 1}.Lost(session.Token{}.IfLost(ceiling), []byte("k"))
	c.script("ATOLL.SESSION "+string(token.Text(0)), "a1....", "ATOLL.SESSION IFLOST", "a1....")
	return c
}

func TestAWriteUnderIfLostWaitsForTheFloorThatItsTokenBrought(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	floor := f.MeshTime(f.Now()) + 300
	if f.bringFloor(floor).script("SET k next", "+OK"); f.MeshTime(f.Now()) < floor {
		t.Errorf("it was saved %d ms early", floor-f.MeshTime(f.Now()))
	}
}

func TestASessionThatMayHaveGivenUpInThatWaitIsNotHeldAgain(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	f.bringFloor(f.MeshTime(f.Now())+time.Second.Milliseconds()).script("SET k held", "+OK")
	f.bringFloor(f.MeshTime(f.Now())+45_000).script("SET k next", "+OK")
}

func TestAFloorHoldsUpNoIncrementAndNoOtherKey(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	c, _ := f.doubt("SET k 1", 40_000)
	c.script("INCR k", ":1", "SET other 1", "+OK")
}

func TestOnlyANodeCanPutAFloorFarAhead(t *testing.T) {
	const ahead = 24 * time.Hour
	cfg := Config{Mesh: secret.Mesh{1}}
	f, fast := start(t, cfg), start(t, cfg)
	fast.lead.Store(ahead.Milliseconds())
	ifLost := func(f *fake) session.Token {
		c := f.dial()
		c.send("ATOLL.SESSION IFLOST")
		token, _, _ := session.Parse([]byte(c.reply()))
		return token
	}
	honest, edited, key := ifLost(fast), ifLost(f), []byte("k")
	edited.Floor += ahead.Milliseconds()
	resealed := edited
	resealed.Seal = session.SealOf("a guess", edited.Floor)
	for want, tokens := range map[string][]session.Token{
		"a1....":       {honest, session.Token{ID: 1}.Lost(honest, key).Overwrote(key), session.Token{ID: 1}.Join(honest)},
		"-TRYAGAIN...": {edited, resealed, session.Token{ID: 1}.Lost(edited, key), {ID: 1, Overwrites: session.Overwrites{}.With(key, edited.Floor)}},
	} {
		for _, token := range tokens {
			f.dial().script("ATOLL.SESSION "+string(token.Text(0)), want)
		}
	}
}

// It knows no seal, and takes only the floor of a token from IFLOST.
func TestAnOldGoClientsDoubtFromAClockThatIsAheadIsTakenOn(t *testing.T) {
	cfg := Config{Mesh: secret.Mesh{1}}
	f, fast := start(t, cfg), start(t, cfg)
	fast.lead.Store(time.Hour.Milliseconds())
	c := fast.dial()
	c.send("ATOLL.SESSION IFLOST")
	ifLost, _, _ := session.Parse([]byte(c.reply()))
	c.send("ATOLL.SESSION")
	raw, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(c.reply(), "a1."))
	r := wire.NewReader(raw[4 : len(raw)-4])
	r.Fixed()
	frontier.Read(r)
	const overwriteOrigins = math.MaxUint64 - 1 - 1<<16 - 1<<32
	token := session.Token{ID: ifLost.ID}.Lost(session.Token{Floor: ifLost.Floor}, []byte("k"))
	f.dial().script("ATOLL.SESSION "+string(token.Text(0)), "-TRYAGAIN...")
	for _, span := range frontier.Read(r) {
		if hash := span.Origin - overwriteOrigins; hash < 1<<32 {
			token.Overwrites = append(token.Overwrites, session.KeyFloor{Key: uint32(hash), Floor: int64(span.Last)})
		}
	}
	f.dial().script("ATOLL.SESSION "+string(token.Text(0)), "a1....")
}

// A far alarm rings early, and the write then waits for its token, which a cache had left to its keeper.
func TestAWriteThatWaitsForAFloorIsAnsweredIfItsCacheBecomesAKeeper(t *testing.T) {
	f := start(t, Config{})
	f.cache.Store(true)
	c := f.dial()
	token := session.Token{ID: 1, Floor: f.MeshTime(f.Now()) + 1200, Elsewhere: frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 1})}
	c.script("ATOLL.SESSION "+string(token.Text(0)), "a1....")
	c.send("SET k 1")
	time.Sleep(50 * time.Millisecond)
	f.cache.Store(false)
	if got := c.reply(); !strings.HasPrefix(got, "-TRYAGAIN") && got != "+OK" { // on a starved machine it may start in time
		t.Errorf("got %s", got)
	}
}
