package emulator

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/test/drill/cores"
	"atoll/test/drill/netmodel"
	"atoll/test/drill/scenario"
)

// BenchmarkForwarding offers 300-byte packets at a steady rate between random
// nodes, a tenth of them over links. Run it with -benchtime 1x.
func BenchmarkForwarding(b *testing.B) {
	for _, c := range []struct {
		scenario string
		perS     int
	}{{"demo", 0}, {"demo", 10_000}, {"district", 100_000}, {"tidewater", 500_000}, {"tidewater", 800_000}} {
		b.Run(fmt.Sprint(c.scenario, "/", c.perS), func(b *testing.B) {
			sc, err := scenario.Builtin(c.scenario)
			if err != nil {
				b.Fatal(err)
			}
			const span = 3 * time.Second
			net := newBench(b, sc)
			senders := (c.perS + 49_999) / 50_000
			spent := make(chan time.Duration, senders)
			before, started := cpuTime(unix.RUSAGE_SELF), time.Now()
			var sending sync.WaitGroup
			for i := range senders {
				sending.Go(func() { spent <- net.offer(uint64(i), float64(c.perS/senders), span) })
			}
			time.Sleep(span)
			sending.Wait()
			cpu, took := cpuTime(unix.RUSAGE_SELF)-before, time.Since(started).Seconds()
			for range senders {
				cpu -= <-spent
			}
			stats := net.Stats()
			b.ReportMetric(cpu.Seconds()/took, "cores")
			b.ReportMetric(float64(stats.Delivered)/took, "delivered/s")
			b.ReportMetric(float64(stats.Dropped.Overrun), "overrun")
			b.ReportMetric(float64(stats.Late.P50.Microseconds()), "late-p50-µs")
			b.ReportMetric(float64(stats.Late.P99.Microseconds()), "late-p99-µs")
		})
	}
}

// offer sends for span, and gives the processor time that it took. Nothing
// reads the nodes' sockets, so waking a node is not part of the cost.
func (b *bench) offer(seed uint64, perS float64, span time.Duration) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := cpuTime(unix.RUSAGE_THREAD)
	random, nodes := rand.New(rand.NewPCG(seed, 0)), b.scenario.Nodes()
	type flow struct {
		from int
		to   netip.AddrPort
	}
	var flows []flow
	for len(flows) < 2000 {
		r := netmodel.Route{From: random.IntN(len(nodes)), To: random.IntN(len(nodes)), Link: netmodel.LAN}
		if len(flows)%10 == 0 {
			r.Link = random.IntN(len(b.scenario.Links))
		}
		if b.network.Open(r) {
			flows = append(flows, flow{r.From, b.LinkAddress(r.To, r.Link)})
		}
	}
	data, sent := make([]byte, 300), 0
	for started := time.Now(); time.Since(started) < span; cores.Nap(200 * time.Microsecond) {
		for ; sent < int(time.Since(started).Seconds()*perS) && time.Since(started) < span; sent++ {
			f := flows[sent%len(flows)]
			_, _ = b.conns[f.from].WriteToUDPAddrPort(data, f.to)
		}
	}
	return cpuTime(unix.RUSAGE_THREAD) - before
}

func cpuTime(who int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
