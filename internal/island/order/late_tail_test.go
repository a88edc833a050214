package order

import (
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

// An office is one epoch's host and standby, with a client of its own.
// Their messages and disk jobs wait until the script lets them go.
type office struct {
	t         testing.TB
	now       time.Duration
	host      *Host
	standby   *Standby
	tail      *replica.Replica // the standby's
	requester *Requester
	applied   []record.Batch // by the host
	proposed  []record.Batch // as far as the standby has got them
	waiting   []func()
}

func newOffice(t testing.TB, number uint64, parents ...epoch.Parent) *office {
	f := &office{t: t, now: time.Hour}
	open := func(applied func(time.Duration, record.Batch)) *replica.Replica {
		r, err := replica.Open(replica.Config{FS: memfs.New(1), Mesh: "mesh", Node: "node", Runner: f, Applied: applied})
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	o := &epoch.Opening{Epoch: epoch.Epoch{Number: number, Host: "host"}, Standby: "standby",
		Start: frontier.Dot{Origin: frontier.Origin(number), Seq: 1}, Parents: parents}
	own := open(func(now time.Duration, b record.Batch) {
		f.applied = append(f.applied, b)
		f.host.Applied(b)
		f.requester.Applied(now, b)
	})
	f.tail = open(nil)
	f.host = NewHost(HostConfig{Opening: o, Links: f, Replica: own, Clock: func(time.Duration) record.Clock { return record.Clock{Now: 1} }, MeshTime: func(time.Duration) int64 { return 1 },
		Foreign:   func(time.Duration) frontier.Frontier { return nil },
		Confirmed: func(_, _ time.Duration, _ frontier.Frontier, _ bool) {}})
	f.standby = NewStandby(o, f, f.tail)
	f.requester = NewRequester(RequesterConfig{Replica: own, Rand: rand.New(rand.NewPCG(number, 0)),
		SendUp: func(_ time.Duration, msg []byte) { f.deliver("host", msg) }})
	f.requester.Follow(o)
	return f
}

func (f *office) Run(_ replica.Lane, job func(), done func(time.Duration)) {
	f.waiting = append(f.waiting, func() { job(); done(f.now) })
}

func (f *office) Queued(string, link.Class) int { return 0 }

func (f *office) Send(peer string, _ link.Class, msg []byte) {
	f.waiting = append(f.waiting, func() { f.deliver(peer, msg) })
}

func (f *office) deliver(peer string, msg []byte) {
	handle := f.host.Message
	if peer == "standby" {
		handle = f.standby.Message
	}
	if r := wire.NewReader(msg[1:]); msg[0] == wire.KindPropose && epoch.ReadTag(r) != 0 {
		b, _ := record.ParseBatch(r.Rest())
		f.proposed = append(f.proposed, b)
	}
	if err := handle(f.now, msg[0], wire.NewReader(msg[1:])); err != nil {
		f.t.Fatal(err)
	}
}

// turn lets 10 ms pass, with the messages and jobs that were waiting at its start.
func (f *office) turn() {
	f.now += 10 * time.Millisecond
	due := f.waiting
	f.waiting = nil
	for _, do := range due {
		do()
	}
	f.host.Step(f.now, true)
	f.standby.Step(f.now)
	f.host.Replica.Step(f.now)
	f.tail.Step(f.now)
}

func (f *office) settle() {
	for range 30 {
		f.turn()
	}
}

// increment hands the host an INCR. The total is 0 until it is answered as saved.
func (f *office) increment() *int64 {
	total := new(int64)
	f.requester.Submit(f.now, &Request{Ops: []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}}, Deadline: f.now + time.Minute,
		Done: func(o Outcome) {
			if o.Fate == Saved {
				*total = o.Results[0].Number
			}
		}})
	f.requester.Step(f.now, Route{Confirmed: true, CaughtUp: true})
	return total
}

// lostHost is an epoch whose host died with an increment that only the standby has.
func lostHost(t *testing.T) (old *office, total *int64) {
	old = newOffice(t, 1)
	for total = old.increment(); len(old.tail.Tail()) == 0; {
		old.turn()
	}
	return old, total
}

func (f *office) offerTail(to *office) {
	new(TailOffer).Step(f.now, to.host.tag, f.tail.Tail(), nil, nil, func(msg []byte) { to.deliver("host", msg) })
}

// feed gives f's client what another host has saved, and no word of that host's epoch.
func (f *office) feed(from *office) {
	for _, b := range from.applied {
		f.requester.Applied(f.now, b)
	}
}

func (f *office) expectTotal(want string) {
	f.t.Helper()
	if got, _ := f.host.Replica.Store().Get(nil, []byte("n")); string(got) != want {
		f.t.Errorf("the counter is %q, want %s", got, want)
	}
}

func TestALateBatchThatOvertakesTheOpeningAnswersNothing(t *testing.T) {
	old, first := lostHost(t)
	next := newOffice(t, 2, epoch.Parent{Epoch: old.host.Opening.Epoch})
	second := next.increment()
	next.settle()
	old.offerTail(next)
	next.settle()
	old.feed(next)
	if *first != 0 || *second != 1 {
		t.Errorf("the increments gave %d and %d, want no answer and 1", *first, *second)
	}
	next.expectTotal("2")
}

func TestTheFirstWriteBuildsOnATailThatIsOnlyProposed(t *testing.T) {
	old, first := lostHost(t)
	holder := epoch.Holder{Node: "old standby", Position: frontier.Of(old.tail.Tail()[0].Range)}
	next := newOffice(t, 2, epoch.Parent{Epoch: old.host.Opening.Epoch, Sealed: true, Marks: old.standby.Seal(), Holders: []epoch.Holder{holder}})
	old.offerTail(next)
	second := next.increment()
	next.settle()
	old.feed(next)
	if *first != 0 {
		t.Errorf("the first increment gave %d before its node knew what the next host began with", *first)
	}
	old.requester.Follow(next.host.Opening)
	old.requester.Step(old.now, Route{Begun: true, Skipped: next.standby.Skipped()})
	if *first != 1 || *second != 2 {
		t.Errorf("the increments gave %d and %d, want 1 and 2", *first, *second)
	}
	next.expectTotal("2")
}
