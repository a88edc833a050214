package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// crowdTheRadio has other traffic keep a queue on the host's only link, beyond which most nodes are.
// It gives the longest times with no write at the host's site and beyond.
func (b bench) crowdTheRadio(depth time.Duration) (near, far time.Duration) {
	b.Run(time.Second)
	if _, err := b.StartPeak(); err != nil {
		b.t.Fatal(err)
	}
	b.Run(8 * time.Second)
	b.Do(fmt.Sprintf("{do: link, name: radio, crowd: %v}", depth))
	p, q := b.probe(b.Machine("hq-2")), b.probe(b.Machine("north-2"))
	b.Run(15 * time.Second)
	_, near = p.stop()
	_, far = q.stop()
	return near, far
}

func deepRadio() string {
	mesh := strings.NewReplacer("name: radio,", "name: radio, queue: 3s,", "name: wifi,", "name: wifi, up: false,").Replace(triangleOfSites)
	return mesh + strings.TrimPrefix(busyChain(), chainOf(3))
}

// The link passes for thin, but each step of an election would wait in the same queue.
func TestOtherTrafficsQueueDoesNotStopTheHostsSite(t *testing.T) {
	t.Parallel()
	unjudged(t, deepRadio(), idle(), func(b bench) {
		if near, _ := b.crowdTheRadio(2 * time.Second); near > electionLimit {
			b.t.Errorf("the host's own site saved no write for %v", near)
		}
	})
}

func TestWritesGoOnBehindASecondOfOtherTrafficsQueue(t *testing.T) {
	t.Parallel()
	unjudged(t, deepRadio(), idle(), func(b bench) {
		if near, far := b.crowdTheRadio(1200 * ms); max(near, far) > electionLimit {
			b.t.Errorf("the host's site saved no write for %v, and the next for %v", near, far)
		}
	})
}

// No answer can come back within a write's 2.5 s.
func TestOpenASiteBehindADeepQueueSavesNothing(t *testing.T) {
	t.Parallel()
	unjudged(t, deepRadio(), idle(), func(b bench) {
		near, far := b.crowdTheRadio(2800 * ms)
		if near > electionLimit {
			b.t.Errorf("the host's own site saved no write for %v", near)
		}
		b.expectFailure(far > electionLimit, "the site behind the queue saved no write for %v", far)
	})
}

// Sites a and c are near each other, and b, the larger side, is behind a radio.
func TestBulkWritesFromAThirdSiteMoveNoHost(t *testing.T) {
	const mesh = `
name: three
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 32], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
  - {name: b, nodes: 5, ram_gib: [8, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
  - {name: c, nodes: 2, ram_gib: [2, 1], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 30ms, jitter: 0s, loss: 0, mbit: 3}
  - {name: ac, between: [a, c], kind: radio, rtt: 6ms, jitter: 0s, loss: 0, mbit: 50}
`
	onSeeds(t, mesh, idle(), func(b bench) {
		b.noteBulk()
		near, far, epoch := b.probe(b.Machine("a-0")), b.probe(b.Machine("b-2")), b.Machine("a-0").follows
		b.writeBulk("c-1", 5, 30*time.Second)
		if now := b.Machine("a-0").follows; now != epoch {
			b.t.Errorf("the epoch went from %v to %v", epoch, now)
		}
		b.expectServed(near)
		b.expectServed(far)
		b.Do("{do: link, name: ab, mbit: 50}")
	})
}
