package server

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func TestWritesFlyTogether(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	c := f.dial()
	c.send("PING", "SET a 1", "GET a", "INCR b", "ATOLL.SESSION")
	c.expect("+PONG") // not kept back behind the write
	f.awaitOps(2)
	c.send("INCR b", "SET a 2", "INCR b", "MGET a b")
	f.awaitOps(3) // the second SET waits for the GET, and the last INCR for that SET
	f.resume()
	c.expect("+OK", "1", ":1", "a1...", ":2", "+OK", ":3", "[2 3]")
}

// Whatever is in flight, replies are those of running the commands one by one.
func TestPipelineMatchesASerialRun(t *testing.T) {
	t.Run("keeper", func(t *testing.T) { matchSerialRun(t, func(int) bool { return false }) })
	t.Run("cache", func(t *testing.T) { matchSerialRun(t, func(int) bool { return true }) })
	t.Run("changing", func(t *testing.T) { matchSerialRun(t, func(turn int) bool { return turn%3 > 0 }) })
}

func matchSerialRun(t *testing.T, isCache func(turn int) bool) {
	f := start(t, Config{Timeout: time.Minute})
	f.keep(100 * time.Microsecond)
	rng := rand.New(rand.NewPCG(1, 2))
	var counts [30]int
	var commands, wants []string
	for range 3 * maxQueued {
		k := rng.IntN(len(counts))
		key := " k" + strconv.Itoa(k)
		if rng.IntN(2) == 0 || counts[k] == 0 {
			counts[k]++
			commands, wants = append(commands, "INCR"+key), append(wants, ":"+strconv.Itoa(counts[k]))
		} else {
			commands, wants = append(commands, "GET"+key), append(wants, strconv.Itoa(counts[k]))
		}
	}
	go func() {
		for turn := 0; t.Context().Err() == nil; turn++ {
			f.cache.Store(isCache(turn))
			f.stall()
			time.Sleep(50 * time.Microsecond)
			f.resume()
		}
	}()
	c := f.dial()
	go c.Write(encode(commands...))
	c.expect(wants...)
}

func TestReadIsHeldUntilFresh(t *testing.T) {
	f := start(t, Config{Timeout: 10 * time.Second})
	f.stale.Store(true)
	c := f.dial()
	c.send("PING", "GET a", "SET a 1")
	c.expect("+PONG")
	time.AfterFunc(100*time.Millisecond, func() { f.stale.Store(false); f.server.Changed(f.Now()) })
	within(t, 90*time.Millisecond, 2*time.Second, func() { c.expect("nil", "+OK") })
}

func TestDeadlineRunsFromArrival(t *testing.T) {
	const timeout = time.Second
	for _, depth := range []int{1, 5 * maxQueued / 3} {
		f := start(t, Config{Timeout: timeout})
		f.early = timeout / 2
		f.stall()
		f.stale.Store(true)
		c := f.dial()
		commands := encode(slices.Repeat([]string{"SET a 1", "GET a", "INCR b"}, depth)...)
		within(t, timeout*3/4, timeout*7/4, func() {
			go c.Write(commands)
			c.expect(slices.Repeat([]string{"-TRYAGAIN...", "-STALE ...", "-TRYAGAIN ..."}, depth)...)
		})
		f.resume()
		c.script("INCR b", ":1")
	}
}

func TestUncertainNamesItsID(t *testing.T) {
	f := start(t, Config{})
	f.expiry, f.early = order.Outcome{Fate: order.Uncertain, ID: "@abc"}, DefaultTimeout
	f.stall()
	f.dial().script("INCR a", "-UNCERTAIN w:0-0-abc ...", "ATOLL.ONCE mine INCR a", "-UNCERTAIN mine ...", "ATOLL.OUTCOME mine", "+UNKNOWN", "PING", "+PONG")
}

func TestOversizedCommandsLeaveTheConnectionUsable(t *testing.T) {
	value, key := strings.Repeat("v", record.MaxValueBytes), strings.Repeat("k", record.MaxKeyBytes)
	start(t, Config{}).dial().script(
		"SET "+key+" "+value, "+OK",
		"SET "+key+" x"+value, "-ERR value too large...",
		"SET x"+key+" 1", "-ERR key too large...",
		"DEL"+strings.Repeat(" k", record.MaxOps), ":0",
		"DEL"+strings.Repeat(" k", record.MaxOps+1), "-ERR too many arguments...",
		"DEL"+strings.Repeat(" "+key, 500), "-ERR command too large...",
		"SET v "+value, "+OK",
		"MGET"+strings.Repeat(" v", 300), "-ERR reply too large...",
		"SET "+key+" "+value+" IFEQ "+value+" GET", value,
	)
}

func TestConnectionLimit(t *testing.T) {
	f := start(t, Config{MaxConnections: 1})
	f.dial().script("PING", "+PONG")
	f.dial().expect("-ERR max number of clients reached")
}

func TestWritesInFlightAreBounded(t *testing.T) {
	f := start(t, Config{Timeout: 10 * time.Second})
	f.stall()
	const each = 250 // each reserves room for the largest old value
	for i := range maxWriteBytes/(each*record.MaxValueBytes) + 1 {
		f.dial().send(slices.Repeat([]string{"SET a 1 GET"}, each)...)
		if i == 0 {
			f.awaitOps(each)
		}
	}
	for f.server.writeBytes.Load() <= maxWriteBytes {
		time.Sleep(time.Millisecond)
	}
	f.dial().script("SET b 1", "-TRYAGAIN this node has too many writes in flight")
	f.resume()
	f.dial().script("SET b 1 NX", "+OK")
}

// awaitRefusedWrite allows limit from when the kernel last took some of the only connection's
// replies. It counts its own pauses, so that a stall of the machine uses up no time.
func (f *fake) awaitRefusedWrite(limit time.Duration) {
	var waited time.Duration
	var progress int64
	for f.server.Meter().Counts(meter.Write).Outcomes[meter.Refused] == 0 {
		f.server.each(func(c *conn) {
			if at := c.sock.progress.Load(); at != progress {
				waited, progress = 0, at
			}
		})
		if waited += time.Millisecond; waited > limit {
			f.t.Fatal("the write was not refused")
		}
		time.Sleep(time.Millisecond)
	}
}

func TestUnreadRepliesAreBounded(t *testing.T) {
	f := start(t, Config{})
	c, value := f.dial(), strings.Repeat("v", record.MaxValueBytes)
	c.script("SET v "+value, "+OK")
	c.SetReadBuffer(1 << 20) // or fast reading may grow it to 32 MiB, and it then takes the replies that should pile up
	gets := slices.Repeat([]string{"GET v"}, 2*maxUnreadBytes/len(value))

	c.send(gets...)
	c.expect(slices.Repeat([]string{value}, len(gets))...) // a client that reads loses nothing

	c.send(append(gets, "INCR n")...)
	f.awaitRefusedWrite(2 * clogWait)
	if n := f.server.buffered.Load(); n > maxUnreadBytes+1<<20 {
		t.Fatalf("%d bytes buffered", n)
	}
	refused := 0
	for range gets {
		if c.reply() == "-ERR too many unread replies" {
			refused++
		}
	}
	if refused == 0 {
		t.Fatal("no read was refused")
	}
	c.expect("-TRYAGAIN too many unread replies")
	c.script("INCR n", ":1")
}
