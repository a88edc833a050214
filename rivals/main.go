// Rivals times a feed over several transports, on real sockets through one
// emulated lossy link. Run it as root in a network namespace of its own:
//
//	go build && unshare -n ./rivals -transport link -rtt 16ms -jitter 4ms
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"
)

var (
	name    = flag.String("transport", "link", "link, tcp-cubic, tcp-bbr, quic, quic-bbr, kcp or kcp-rs")
	rtt     = flag.Duration("rtt", 16*time.Millisecond, "the link's round trip")
	jitter  = flag.Duration("jitter", 4*time.Millisecond, "its jitter")
	mbit    = flag.Float64("mbit", 100, "its capacity")
	seed    = flag.Uint64("seed", 1, "of its losses")
	rate    = flag.Int("rate", 360, "messages a second")
	size    = flag.Int("size", 4600, "bytes in each")
	measure = flag.Duration("for", 15*time.Second, "how long to measure, after the warm-up")
)

const warmUp, drain = 5 * time.Second, 3 * time.Second

// A transport connects two ends. It calls got with each message, in order.
type transport func(got func([]byte)) (send func([]byte))

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	connect := transports[*name]
	if connect == nil {
		log.Fatal("no such transport")
	}
	wire := emulate()
	gap := time.Second / time.Duration(*rate)
	skipped, total := int(warmUp/gap), int((warmUp+*measure)/gap)
	var mu sync.Mutex
	var start time.Time
	var waits []time.Duration
	send := connect(func(msg []byte) {
		mu.Lock()
		defer mu.Unlock()
		if n := int(binary.LittleEndian.Uint64(msg)); n >= skipped {
			waits = append(waits, time.Since(start)-time.Duration(n)*gap)
		}
	})
	mu.Lock()
	start = time.Now()
	mu.Unlock()
	go func() {
		for n := range total {
			time.Sleep(time.Until(start.Add(time.Duration(n) * gap)))
			msg := make([]byte, *size)
			binary.LittleEndian.PutUint64(msg, uint64(n))
			send(msg)
		}
	}()
	time.Sleep(warmUp)
	wire.reset()
	time.Sleep(*measure)
	usage := wire.usage()
	time.Sleep(drain)
	mu.Lock()
	slices.Sort(waits)
	at := func(share float64) string {
		if i := int(share * float64(total-skipped)); i < len(waits) {
			return fmt.Sprintf("%.0f", waits[i].Seconds()*1000)
		}
		return "never"
	}
	fmt.Printf("%s: p50 %s p99 %s p99.9 %s ms; %d%% arrived; both ways %.1f Mbit/s, %.0f packets/s\n", *name, at(0.5), at(0.99), at(0.999),
		100*len(waits)/(total-skipped), float64(usage.Bytes)*8e-6/measure.Seconds(), float64(usage.Packets)/measure.Seconds())
}
