package mesh

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// awaitServing waits for a moment at which every node serves reads. It gives
// up only when the number that serve has not grown for a long time.
func (m *Mesh) awaitServing(ctx context.Context) error {
	const reportEvery = 2 * time.Second
	patience := time.Minute + time.Duration(len(m.nodes))*time.Second/4
	client := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	best, grew, reported := 0, time.Now(), time.Now()
	for {
		waiting := m.notServing(client)
		if len(waiting) == 0 {
			return nil
		}
		serving := len(m.nodes) - len(waiting)
		if serving > best {
			best, grew = serving, time.Now()
		}
		if time.Since(grew) > patience {
			return fmt.Errorf("%d of %d nodes do not serve after %s. The log of %s ends:\n%s",
				len(waiting), len(m.nodes), patience.Round(time.Second), m.nodes[waiting[0]].ID, m.logEnd(waiting[0]))
		}
		if time.Since(reported) > reportEvery {
			reported = time.Now()
			fmt.Fprintf(m.opts.Progress, "%d of %d nodes serve\n", serving, len(m.nodes))
		}
		pause, cancel := context.WithTimeout(ctx, 20*time.Millisecond+time.Duration(len(m.nodes))*time.Millisecond)
		crash, crashed := m.AwaitCrash(pause, 0)
		cancel()
		if crashed {
			return crash
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

func (m *Mesh) notServing(client *http.Client) []int {
	serves := make([]bool, len(m.nodes))
	var asking sync.WaitGroup
	for node, n := range m.nodes {
		asking.Go(func() {
			if reply, err := client.Get("http://" + n.HTTP + "/readyz"); err == nil {
				reply.Body.Close()
				serves[node] = reply.StatusCode == http.StatusOK
			}
		})
	}
	asking.Wait()
	return m.ranked(func(node int) bool { return !serves[node] })
}
