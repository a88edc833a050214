package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

func startCache(t *testing.T, cfg Config) *fake {
	f := start(t, cfg)
	f.cache.Store(true)
	return f
}

// nextRead waits for a Read, which must have these keys.
func (f *fake) nextRead(keys string) *cache.Read {
	f.t.Helper()
	select {
	case r := <-f.reads:
		if got := string(bytes.Join(r.Keys, []byte(" "))); got != keys {
			f.t.Fatalf("a Read of %q, want %q", got, keys)
		}
		return r
	case <-time.After(5 * time.Second):
		f.t.Fatalf("no Read of %q", keys)
		return nil
	}
}

func (f *fake) expectNoRead() {
	f.t.Helper()
	select {
	case r := <-f.reads:
		f.t.Fatalf("an early Read of %q", r.Keys)
	case <-time.After(30 * time.Millisecond):
	}
}

// answer plays a keeper that has no key named "lost".
func (f *fake) answer(r *cache.Read) {
	answer, size := cache.Answer{Age: 9 * time.Millisecond}, 0
	for _, key := range r.Keys {
		info := f.store.Inspect(key)
		if !r.Conflicts {
			info.Version, info.Conflicts = "", nil
		} else if r.Part.Count {
			info.Count, info.Conflicts = len(info.Conflicts), nil
		}
		answer.Infos, size = append(answer.Infos, info), size+len(info.Value)
		if string(key) == "lost" {
			answer.Refusal = refusal.Saying("no keeper")
		}
	}
	if size > maxAnswerBytes {
		answer.Refusal = refusal.Saying("too large")
	}
	r.Done(answer)
}

// keep answers every Read, after a random delay of up to most.
func (f *fake) keep(most time.Duration) {
	rng := rand.New(rand.NewPCG(3, 4))
	go func() {
		for {
			select {
			case r := <-f.reads:
				time.AfterFunc(time.Duration(rng.Int64N(int64(most))), func() { f.answer(r) })
			case <-f.t.Context().Done():
				return
			}
		}
	}()
}

func TestEveryReadWorksOnACache(t *testing.T) {
	f := startCache(t, Config{Password: "sesame"})
	f.keep(time.Millisecond)
	c := f.dial()
	c.script("GET k", "-NOAUTH...", "AUTH sesame", "+OK", "SET k old", "+OK")
	f.apply(record.Op{Kind: record.Set, Key: []byte("k"), Value: []byte("new")}, frontier.Dot{Origin: 2, Seq: 1}, record.State{})
	c.script("GET k", "new", "MGET x k", "[nil new]", "EXISTS k k x", ":2", "HELLO 3", "{...",
		"ATOLL.GET k", "{value new version "+f.store.Inspect([]byte("k")).Version+" conflicts :1}",
		"ATOLL.CONFLICTS k", "[{value old ...", "ATOLL.PEEK k", "{value new age_ms :9}", "ATOLL.PEEK lost", "-STALE no keeper")
	c.send("INFO atoll")
	if info := c.reply(); strings.Contains(info, "fingerprint") || !strings.Contains(info, "atoll_settled:1\r\natoll_merging:0\r\natoll_host_reads:5\r\n") {
		t.Fatal(info)
	}
}

func TestOnlyAReadOfSeveralKeysAsksForOneState(t *testing.T) {
	f := startCache(t, Config{})
	c := f.dial()
	for _, commands := range [][]string{{"GET a", "GET b"}, {"MGET a b"}, {"EXISTS a b"}} {
		c.send(commands...)
		r := f.nextRead("a b")
		if r.Atomic != (len(commands) == 1) {
			t.Errorf("%q is atomic: %v", commands, r.Atomic)
		}
		f.answer(r)
		c.replies(len(commands))
	}
}

func TestAnUnknownHistoryIsNotCalledEmpty(t *testing.T) {
	f := startCache(t, Config{})
	c := f.dial()
	c.script("HELLO 3", "{...")
	for command, want := range map[string]string{"ATOLL.GET k": "{value v version 1 conflicts nil}", "ATOLL.CONFLICTS k": "-STALE no keeper..."} {
		c.send(command)
		f.nextRead("k").Done(cache.Answer{Infos: []store.Info{{Value: []byte("v"), Exists: true, Version: "1", Err: cache.ErrHistoryUnknown}}})
		c.expect(want)
	}
}

func TestACountAndAListOfOneHistoryShareAFetch(t *testing.T) {
	f := startCache(t, Config{})
	c := f.dial()
	c.script("HELLO 3", "{...", "SET k old", "+OK")
	f.apply(record.Op{Kind: record.Set, Key: []byte("k"), Value: []byte("new")}, frontier.Dot{Origin: 2, Seq: 1}, record.State{})
	counted := "{value new version " + f.store.Inspect([]byte("k")).Version + " conflicts :1}"
	c.send("ATOLL.GET k", "ATOLL.CONFLICTS k", "ATOLL.GET k")
	f.answer(f.nextRead("k k k"))
	c.expect(counted, "[{value old ...", counted)

	// A list that is too long for a cache costs the count nothing.
	c.send("ATOLL.GET k", "ATOLL.CONFLICTS k")
	f.nextRead("k k").Done(cache.Answer{Refusal: refusal.Of(refusal.AnswerTooLarge)})
	count := f.nextRead("k")
	if f.answer(count); !count.Part.Count {
		t.Error("the count asks for the whole list again")
	}
	f.nextRead("k").Done(cache.Answer{Refusal: refusal.Of(refusal.AnswerTooLarge)})
	c.expect(counted, "-ERR...")
}

func TestReadsFlyTogetherButAKeyFliesOnce(t *testing.T) {
	f := startCache(t, Config{})
	c := f.dial()
	c.send("GET a", "PING", "MGET b a")
	first := f.nextRead("a b a")
	c.send("GET c", "GET a")
	f.answer(f.nextRead("c"))
	f.expectNoRead()
	f.dial().script("SET a 1", "+OK")
	f.answer(first)
	f.answer(f.nextRead("a"))
	c.expect("1", "+PONG", "[nil 1]", "nil", "1")
}

// Each round trip would otherwise bring only the reads up to the next one of the hot key.
func TestAHotKeyDoesNotCutABacklogOfReadsIntoRoundTrips(t *testing.T) {
	f := startCache(t, Config{Timeout: time.Minute})
	f.dial().script("SET hot 1", "+OK")
	c := f.dial()
	c.send("GET hot")
	first := f.nextRead("hot")
	var reads, replies []string
	for i := range requestOps {
		reads, replies = append(reads, "GET hot", fmt.Sprint("GET ", i%10)), append(replies, "1", "nil")
	}
	reads, replies = append(reads, "GET hot", "GET last"), append(replies, "1", "nil")
	f.stall()
	c.send(append(reads, "SET after 1")...)
	f.awaitOps(1) // so all the reads are in the queue
	f.answer(first)
	backlog := <-f.reads
	last := f.nextRead("last")
	f.answer(last)
	f.answer(backlog)
	f.resume()
	c.expect(slices.Concat([]string{"1"}, replies, []string{"+OK"})...)
}

func TestFetchesKeepTheirPlaceAmongWrites(t *testing.T) {
	f := startCache(t, Config{})
	f.stall()
	c := f.dial()
	c.send("SET a 1", "SET b 1", "GET a", "SET a 2")
	f.awaitOps(2)
	f.expectNoRead()
	f.mu.Lock()
	if len(f.waiting) != 2 {
		t.Error("two writes share a request")
	}
	f.mu.Unlock()
	f.resume()
	r := f.nextRead("a")
	f.expectNoRead() // time for the last SET to jump the queue
	f.answer(r)
	c.expect("+OK", "+OK", "1", "+OK")
}

func TestOneRefusedKeySparesTheOthers(t *testing.T) {
	f := startCache(t, Config{})
	f.keep(time.Millisecond)
	c, value := f.dial(), strings.Repeat("v", record.MaxValueBytes)
	c.script("SET a 1", "+OK", "SET v "+value, "+OK")
	c.script("GET a", "1", "GET lost", "-STALE no keeper", "MGET a lost", "-STALE no keeper", "GET a", "1")
	c.script("GET a", "1", "MGET"+strings.Repeat(" v", 40), "-STALE too large", "GET v", value)
	c.send(slices.Repeat([]string{"GET v"}, 40)...)
	c.expect(slices.Repeat([]string{value}, 40)...)
}

func TestRoleChangesUnderAWaitingRead(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	f.stale.Store(true)
	c := f.dial()
	c.send("SET a 1", "GET a")
	c.expect("+OK")
	f.cache.Store(true)
	f.server.Changed(f.Now())
	r := f.nextRead("a")
	f.stale.Store(false)
	f.cache.Store(false)
	r.Done(cache.Answer{Refusal: refusal.Saying("no keeper")})
	c.expect("1")
}

func TestReadsNeverGoBackWhileRolesChange(t *testing.T) {
	f := startCache(t, Config{Timeout: time.Minute})
	f.keep(300 * time.Microsecond)
	writer := f.dial()
	writer.script("SET n 1000000", "+OK")
	go func() {
		for i := 0; f.t.Context().Err() == nil; i++ {
			writer.Write(encode("INCR n"))
			writer.reply()
			f.cache.Store(i%40 > 2)
		}
	}()
	const rounds = 1500
	c := f.dial()
	go c.Write(encode(slices.Repeat([]string{"GET n", "GET lost", "ATOLL.CONFLICTS x", "GET n"}, rounds)...))
	last := ""
	for i := range 4 * rounds {
		if got := c.reply(); i%4 == 0 || i%4 == 3 {
			if len(got) != len("1000000") || got < last {
				t.Fatalf("read %s after %s", got, last)
			}
			last = got
		}
	}
}

func TestTokensSurviveAShrinkingNode(t *testing.T) {
	f := start(t, Config{})
	c, roamer := f.dial(), f.dial()
	c.send("SET a 1", "ATOLL.SESSION")
	c.expect("+OK")
	token, held := c.reply(), f.Held()
	brought := tokenOf(t, 0, held...)
	roamer.script("ATOLL.SESSION "+brought, "a1...", "GET a", "1")

	f.held.Store(new(frontier.Frontier))
	c.script("GET b", "nil", "ATOLL.SESSION", token)
	f.dial().script("ATOLL.SESSION "+token, token, "GET b", "nil") // the node's own part needs no proof
	roamer.script("GET a", "-STALE this session...", "SET a 2", "-TRYAGAIN this session...")

	f.cache.Store(true)
	f.stall()
	roamer.send("GET a", "GET b", "SET c 1")
	r := f.nextRead("a b")
	f.awaitOps(1)
	f.mu.Lock()
	if !r.Need.Covers(held) || !f.waiting[0].Need.Covers(held) {
		t.Error("the token did not go along")
	}
	f.mu.Unlock()
	r.Done(cache.Answer{Refusal: refusal.Saying("behind")})
	roamer.expect("-STALE behind", "-STALE behind")
	f.resume()
}
