package server

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/internal/api/resp"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/status"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// A fake is a one-node mesh over the real store, whose troubles a test sets.
type fake struct {
	t               testing.TB
	server          *Server
	addr            string
	store           *store.Store
	born            time.Time
	stale, hopeless atomic.Bool
	cache, stuck    atomic.Bool      // stuck loses all that it is handed
	reads           chan *cache.Read // for the test to answer
	tears           atomic.Uint64    // odd while the store has a gap
	expecting       atomic.Bool
	merging         atomic.Bool
	turnedUp        atomic.Int64
	seeking, unmet  atomic.Bool
	tearsAt         atomic.Int64                        // counts down the calls of Intact to the next gap
	arrivals        atomic.Pointer[chan func()]         // if not nil, for the test to let them go on
	diverted        atomic.Pointer[chan *order.Request] // if not nil, for the test to answer
	lead            atomic.Int64                        // of its mesh clock
	pause           atomic.Int64                        // for which the next reader of its clock is held up
	drag            atomic.Int64                        // for which every reader is
	stopsAt, lost   atomic.Int64                        // where its clock waits, if not 0, and for how long it has; see runFor
	givenUp         atomic.Int32
	allowance       atomic.Pointer[order.Allowance]
	held            atomic.Pointer[frontier.Frontier]

	mu      sync.Mutex
	seq     uint64
	stalled bool
	waiting []*order.Request
	adopted []record.Op   // see handedOver
	expiry  order.Outcome // of a stalled request at its deadline
	early   time.Duration // how long before that it comes; the server waits only a little longer
}

// pulseEvery is the longest that a node's loop sleeps.
const pulseEvery = 50 * time.Millisecond

func start(t testing.TB, cfg Config) *fake {
	f := &fake{t: t, store: store.New(), born: time.Now(), reads: make(chan *cache.Read, maxQueued),
		expiry: order.Outcome{Fate: order.Refused, Reason: refusal.Saying("no host")}}
	f.held.Store(new(frontier.Frontier))
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	if f.server, err = New(cfg, f); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.server.Close)
	f.addr = l.Addr().String()
	var serving sync.WaitGroup
	served := make(chan struct{})
	serving.Go(func() { f.server.Serve(l); close(served) })
	serving.Go(func() {
		for beats := time.Tick(pulseEvery); ; {
			f.server.pulse.Beat(f.Now())
			f.server.resends.Tick(f.Now())
			select {
			case <-beats:
			case <-served:
				return
			}
		}
	})
	t.Cleanup(func() {
		l.Close()
		serving.Wait()
		if n := f.server.buffered.Load() + f.server.backlogged.Load() + f.server.admission.open.Load() + f.server.admission.heavy.Load(); n != 0 {
			t.Errorf("%d bytes still count as buffered", n)
		}
	})
	return f
}

func (f *fake) Now() time.Duration {
	time.Sleep(time.Duration(f.pause.Swap(0) + f.drag.Load()))
	return f.clock()
}

func (f *fake) clock() time.Duration {
	stopsAt, lost := time.Duration(cmp.Or(f.stopsAt.Load(), math.MaxInt64)), time.Duration(f.lost.Load())
	return min(time.Since(f.born)+time.Hour-lost, stopsAt)
}

// runFor lets the clock go on by d and no further, so that a stall of the test's process is none of the node's.
func (f *fake) runFor(d time.Duration) {
	if now := f.clock(); now == time.Duration(f.stopsAt.Load()) {
		f.lost.Store(int64(time.Since(f.born) + time.Hour - now))
	}
	f.stopsAt.Store(int64(f.clock() + d))
}

func (f *fake) Serving(now time.Duration) bool          { return f.Fresh(now) }
func (f *fake) MeshTime(now time.Duration) int64        { return now.Milliseconds() + f.lead.Load() }
func (f *fake) GiveUp(*order.Request)                   { f.givenUp.Add(1) }
func (f *fake) HostReads() uint64                       { return 5 }
func (f *fake) Fresh(time.Duration) bool                { return !f.stale.Load() }
func (f *fake) Age(time.Duration) (time.Duration, bool) { return 7 * time.Millisecond, true }
func (f *fake) Hopeless() bool                          { return f.hopeless.Load() }
func (f *fake) Held() frontier.Frontier                 { return *f.held.Load() }
func (f *fake) Seen() frontier.Frontier                 { return f.Held() }
func (f *fake) WriterName(record.Writer) string         { return "n1" }

func (f *fake) CatchUp(_ time.Duration, done func()) {
	if arrivals := f.arrivals.Load(); arrivals != nil {
		*arrivals <- done
	} else {
		done()
	}
}

func (f *fake) Times(now time.Duration) (deadline, unix int64, guessed bool) {
	return f.MeshTime(now), f.MeshTime(now), false
}

func (f *fake) Allowance() order.Allowance {
	return *cmp.Or(f.allowance.Load(), &ample)
}

var ample = order.Allowance{Bytes: 4 << 20}

func (f *fake) Corrected() int64 { return 0 }

func (f *fake) TimeOf(stamp int64) int64 { return stamp }

func (f *fake) Gate() *fresh.Gate { return nil }

func (f *fake) Intact() (uint64, bool) {
	if f.tearsAt.Add(-1) == 0 {
		f.tears.Add(1)
	}
	mark := f.tears.Load()
	return mark, mark%2 == 0
}

func (f *fake) Read(r *cache.Read) {
	switch {
	case r.Query == nil || f.cache.Load():
		f.reads <- r
	case f.stuck.Load():
	case f.stale.Load() || !f.Held().Covers(r.Need):
		r.Done(cache.Answer{Refusal: refusal.Saying("behind")})
	default:
		held := f.Held()
		for !f.store.Sort() {
		}
		page, _ := f.store.Query(*r.Query)
		r.Done(cache.Answer{Page: &cache.Page{Page: page, Held: held}})
	}
}

func (f *fake) Store() *store.Store {
	if f.cache.Load() {
		return nil
	}
	return f.store
}

func (f *fake) Status() status.Summary {
	return status.Summary{Node: "n1", Site: "hq", Role: "keeper", Host: "n2", Standby: "n3", Epoch: "e1", Tag: 1, Members: 3, Joined: true, Settled: true, Seeking: f.seeking.Load(), Unmet: f.unmet.Load(), Expecting: f.expecting.Load(), Merging: f.merging.Load(), TurnedUp: f.turnedUp.Load()}
}

func (f *fake) Write(r *order.Request) {
	if left := r.Deadline - f.Now(); left > f.server.backstop {
		f.t.Errorf("a write has %v, but the server waits only %v for its answer", left, f.server.backstop)
	}
	if f.stuck.Load() {
		return
	} else if diverted := f.diverted.Load(); diverted != nil {
		*diverted <- r
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.stalled {
		f.saveLocked(r)
		return
	}
	f.waiting = append(f.waiting, r)
	f.expireAtLocked(r.Deadline-f.early, r.Deadline)
}

func (f *fake) expireAtLocked(at, deadline time.Duration) {
	left := at - f.clock()
	if left <= 0 {
		f.expireLocked(deadline)
		return
	}
	time.AfterFunc(left, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.expireAtLocked(at, deadline)
	})
}

func (f *fake) expireLocked(deadline time.Duration) {
	for len(f.waiting) > 0 && f.waiting[0].Deadline <= deadline {
		f.waiting[0].Done(f.expiry)
		f.waiting = f.waiting[1:]
	}
}

func (f *fake) saveLocked(r *order.Request) {
	outcome := order.Outcome{Epoch: "e1", Host: "n2", Standby: "n3"}
	for _, op := range r.Ops {
		f.seq++
		outcome.Results = append(outcome.Results, f.apply(op, frontier.Dot{Origin: 1, Seq: f.seq}, f.store.State(op.Key)))
	}
	r.Done(outcome)
}

// apply writes op on top of state, which need not be the key's latest.
func (f *fake) apply(op record.Op, dot frontier.Dot, state record.State) record.Result {
	w := record.Write{Dot: dot, Stamp: 1000 * int64(dot.Origin)}
	next, hidden, result := state.Apply(op, w)
	if op.Kind == record.Adopt {
		next, hidden, result = state.Adopt(op, nil, w)
	}
	b := record.NewBuilder(dot)
	b.Add(op.Key, next, hidden)
	batch := b.Finish()
	f.store.Apply(batch)
	f.held.Store(new(f.Held().Add(batch.Range)))
	f.server.Changed(f.Now())
	return result
}

// wake has the process come out of a stall.
func (f *fake) wake() {
	f.server.pulse.Beat(f.Now() - time.Second)
	f.server.pulse.Beat(f.Now())
}

// stall holds writes until resume, or their deadline.
func (f *fake) stall() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stalled = true
}

func (f *fake) resume() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.waiting {
		f.saveLocked(r)
	}
	f.stalled, f.waiting = false, nil
}

// takeWaiting hands the test the oldest stalled request to answer.
func (f *fake) takeWaiting() *order.Request {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.waiting[0]
	f.waiting = f.waiting[1:]
	return r
}

// awaitOps waits until exactly n stalled ops are in flight.
func (f *fake) awaitOps(n int) {
	f.t.Helper()
	ops := 0
	for range 400 {
		time.Sleep(5 * time.Millisecond)
		f.mu.Lock()
		ops = 0
		for _, r := range f.waiting {
			ops += len(r.Ops)
		}
		f.mu.Unlock()
		if ops == n {
			return
		}
	}
	f.t.Fatalf("%d ops in flight, want %d", ops, n)
}

// A client speaks the protocol by hand, so that tests see exact replies.
type client struct {
	t testing.TB
	*net.TCPConn
	r *bufio.Reader
	w io.Writer // for commands
}

func (f *fake) dial() *client { return f.dialWith(new(net.Dialer)) }

func (f *fake) dialWith(dialer *net.Dialer) *client {
	conn, err := dialer.Dial("tcp", f.addr)
	if err != nil {
		f.t.Fatal(err)
	}
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	f.t.Cleanup(func() { conn.Close() })
	return &client{f.t, conn.(*net.TCPConn), bufio.NewReader(conn), conn}
}

func encode(commands ...string) []byte {
	var w resp.Writer
	for _, command := range commands {
		args := strings.Split(command, " ")
		w.Array(len(args))
		for _, arg := range args {
			w.Text(arg)
		}
	}
	return w.Buf
}

func (c *client) send(commands ...string) {
	c.t.Helper()
	if _, err := c.w.Write(encode(commands...)); err != nil {
		c.t.Fatal(err)
	}
}

// reply reads one reply as text: a bulk string bare, a list in [], a map in {}, a push in <>.
func (c *client) reply() string {
	line, err := c.r.ReadString('\n')
	if err != nil {
		return err.Error()
	}
	line = strings.TrimSuffix(line, "\r\n")
	n, _ := strconv.Atoi(line[1:])
	switch {
	case line == "$-1" || line == "_":
		return "nil"
	case line[0] == '$' || line[0] == '=':
		data := make([]byte, n+2)
		io.ReadFull(c.r, data)
		return string(data[:n])
	case line[0] == '*':
		return fmt.Sprintf("[%s]", c.replies(n))
	case line[0] == '>':
		return fmt.Sprintf("<%s>", c.replies(n))
	case line[0] == '%':
		return fmt.Sprintf("{%s}", c.replies(2*n))
	}
	return line
}

func (c *client) replies(n int) string {
	var all []string
	for range n {
		all = append(all, c.reply())
	}
	return strings.Join(all, " ")
}

// expect reads replies. A want that ends in "..." is a prefix.
func (c *client) expect(wants ...string) {
	c.t.Helper()
	for i, want := range wants {
		prefix, partial := strings.CutSuffix(want, "...")
		if got := c.reply(); got != want && !(partial && strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("reply %d: got %.200q, want %.200q", i, got, want)
		}
	}
}

// script pipelines commands, each followed by its reply, and checks them.
func (c *client) script(steps ...string) {
	c.t.Helper()
	var commands, wants []string
	for i := 0; i < len(steps); i += 2 {
		commands, wants = append(commands, steps[i]), append(wants, steps[i+1])
	}
	c.send(commands...)
	c.expect(wants...)
}

// within fails unless do takes from least to most.
func within(t *testing.T, least, most time.Duration, do func()) {
	t.Helper()
	began := time.Now()
	do()
	if took := time.Since(began); took < least || took > most {
		t.Fatalf("took %v, want %v to %v", took, least, most)
	}
}
