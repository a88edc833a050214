package sim

import (
	"strings"
	"testing"
	"time"
)

// The link passes for thin, so the host moves to the side with most nodes. Each step of that election waits in the same queue.
func TestOpenOtherTrafficsQueueMovesTheHost(t *testing.T) {
	t.Parallel()
	mesh := strings.NewReplacer("name: radio,", "name: radio, queue: 3s,", "name: wifi,", "name: wifi, up: false,").Replace(triangleOfSites)
	unjudged(t, mesh+strings.TrimPrefix(busyChain(), chainOf(3)), idle(), func(b bench) {
		b.Run(time.Second)
		if _, err := b.StartPeak(); err != nil {
			b.t.Fatal(err)
		}
		b.Run(8 * time.Second)
		b.Do("{do: link, name: radio, crowd: 2s}")
		p := b.probe(b.Machine("hq-2"))
		b.Run(15 * time.Second)
		_, wait := p.stop()
		b.expectFailure(wait > electionLimit, "the host's own site saved no write for %v", wait)
	})
}
