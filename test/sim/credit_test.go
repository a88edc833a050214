package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/load"
)

const twoRadios = `
name: two-radios
duration: 1s
sites:
  - {name: base, nodes: 4, ram_gib: [64, 32, 8, 4], lan: {rtt: 2ms, mbit: 300}}
  - {name: camp, nodes: 4, ram_gib: [8, 8, 8, 4], lan: {rtt: 2ms, mbit: 300}}
  - {name: pier, nodes: 2, ram_gib: [8], lan: {rtt: 2ms, mbit: 300}}
links:
  - {name: camp-radio, between: [base, camp], kind: radio, rtt: %v, loss: 0.02, mbit: 4}
  - {name: pier-radio, between: [base, pier], kind: radio, rtt: 30ms, loss: 0.02, mbit: 6}
`

// A setter is an app that sets new keys to values that do not compress, and never retries.
type setter struct {
	b       bench
	node    string
	session uint32
	size    int
	setterCounts
}

type setterCounts struct {
	saved, refused, uncertain int
	waits, refusals           load.Waits
}

func (a *setter) write(keys int, then func()) {
	ops, began := make([]record.Op, keys), a.b.now
	for i := range ops {
		ops[i] = record.Op{Key: fmt.Append(nil, "app:", a.b.rand.Uint32()), Value: make([]byte, a.size)}
		for j := range ops[i].Value {
			ops[i].Value[j] = byte(a.b.rand.Uint32())
		}
	}
	a.b.Machine(a.node).Write(&order.Request{Ops: ops, Session: a.session, Done: func(o order.Outcome) {
		switch o.Fate {
		case order.Saved:
			a.saved += keys
			a.waits.Add(a.b.now - began)
		case order.Refused:
			a.refused += keys
			a.refusals.Add(a.b.now - began)
		default:
			a.uncertain += keys
		}
		a.b.After(time.Millisecond, then)
	}})
}

// offer writes so many times a second, whatever the answers.
func (a *setter) offer(rate *float64) *setter {
	if !a.b.quiet {
		a.write(1, func() {})
		a.b.After(time.Duration(a.b.rand.ExpFloat64() / *rate * float64(time.Second)), func() { a.offer(rate) })
	}
	return a
}

// pump writes so many keys again as soon as it has an answer.
func (a *setter) pump(keys int) {
	if !a.b.quiet {
		a.write(keys, func() { a.pump(keys) })
	}
}

// measure lets d pass, and leaves the apps with the counts of that time.
func (b bench) measure(d time.Duration, apps ...*setter) {
	for _, a := range apps {
		a.setterCounts = setterCounts{}
	}
	b.Run(d)
}

func onTwoRadios(t *testing.T, roundTrip time.Duration, script func(b bench)) {
	t.Parallel()
	o := Defaults()
	o.CheckpointBytes, o.Think, o.Log = 0, time.Hour, logWriter()
	b := newBench(t, fmt.Sprintf(twoRadios, roundTrip)+fmt.Sprintln("seed:", *firstSeed), *firstSeed, o)
	b.Run(3 * time.Second)
	epoch := b.Machine("base-0").Node.Status().Epoch
	script(b)
	if now := b.Machine("camp-0").Node.Status().Epoch; now != epoch {
		t.Errorf("the epoch went from %s to %s", epoch, now)
	}
	b.settle()
}

// radioCarries is how many values of 200 bytes fit 4 Mbit/s, with their keys, the packets' headers and the lost ones.
const radioCarries = 1700

func TestFarWritersPastTheirLinkAreRefusedAtOnce(t *testing.T) {
	// A long path spends a quarter on repairs.
	for roundTrip, carries := range map[time.Duration]int{30 * time.Millisecond: radioCarries, 600 * time.Millisecond: radioCarries * 3 / 4} {
		for _, times := range []float64{2, 5} {
			t.Run(fmt.Sprint(roundTrip, "/", times), func(t *testing.T) {
				onTwoRadios(t, roundTrip, func(b bench) {
					rate := radioCarries / 4.0
					first, second := (&setter{b: b, node: "camp-0", size: 200}).offer(&rate), (&setter{b: b, node: "camp-3", size: 200}).offer(&rate)
					small := (&setter{b: b, node: "camp-3", session: 1, size: 20}).offer(new(20.0))
					b.Run(3 * time.Second)
					b.measure(2*time.Second, first)
					calm := first.waits.Percentile(50)

					rate = times * radioCarries / 2
					b.Run(3 * time.Second)
					uncertain := first.uncertain + second.uncertain
					b.measure(5*time.Second, first, second, small)
					saved, refusal := (first.saved+second.saved)/5, max(first.refusals.Percentile(99), second.refusals.Percentile(99))
					uncertain += first.uncertain + second.uncertain
					t.Logf("%d + %d saved a second; %d uncertain; refusals after %v; the small writer waited %v and had %d refused",
						first.saved/5, second.saved/5, uncertain, refusal, small.waits.Percentile(99), small.refused)
					if saved < carries*9/10 || min(first.saved, second.saved)/5 < saved*4/10 || uncertain > saved*8/1000 || refusal > 100*time.Millisecond || small.refused > 0 {
						t.Error("the link was not shared, or the excess not refused at once")
					}

					rate = radioCarries / 4
					b.Run(2 * time.Second)
					if b.measure(time.Second, first); first.refused > 0 || first.waits.Percentile(50) > 2*calm {
						t.Errorf("2 s after the load fell, %d were refused, and the median wait was %v against %v", first.refused, first.waits.Percentile(50), calm)
					}
				})
			})
		}
	}
}

func TestBulkGoesAtThePaceOfTheSlowestSite(t *testing.T) {
	for _, node := range []string{"base-2", "camp-3", "pier-1"} {
		t.Run(node, func(t *testing.T) {
			onTwoRadios(t, 30*time.Millisecond, func(b bench) {
				small := (&setter{b: b, node: "camp-3", session: 99, size: 20}).offer(new(100.0))
				b.Run(8 * time.Second)
				calm, bulk := small.waits.Percentile(99), &setter{b: b, node: node, size: 200}
				for range 32 {
					bulk.pump(20)
				}
				b.measure(10*time.Second, small)
				t.Logf("%d keys a second, %d not saved; a small writer's p99 went from %v to %v", bulk.saved/10, bulk.refused+bulk.uncertain, calm, small.waits.Percentile(99))
				if bulk.saved/10 < radioCarries*3/5 || bulk.refused+bulk.uncertain+small.refused+small.uncertain > 0 ||
					small.waits.Percentile(50) > 100*time.Millisecond || small.waits.Percentile(99) > 400*time.Millisecond || !b.Machine("camp-0").Fresh() {
					t.Error("the bulk writer did not yield, or was refused")
				}
			})
		})
	}
}
