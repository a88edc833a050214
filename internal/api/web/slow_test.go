package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestASlowWatcherSkipsToTheLatestValues(t *testing.T) {
	const rounds, most = 300, 100 // of 10 KB each; the watcher's own socket holds 128 KB
	onEachRole(t, func(t *testing.T, c caller, key string) {
		writer, err := client.New(client.Options{Addrs: []string{calm(t).Addr(meshtest.Keeper)}})
		meshtest.Must(t, err)
		defer writer.Close()
		stream := c.watch(key)
		stream.expect("synced")
		for i := range rounds {
			meshtest.Must(t, writer.Set(t.Context(), key, fmt.Sprint(strings.Repeat("x", 10_000), i+1, "!")))
			time.Sleep(3 * time.Millisecond)
		}
		for old := 0; !strings.Contains(stream.next(), fmt.Sprint("x", rounds, "!")); old++ {
			if old > most {
				t.Fatalf("over %d replaced values came first", most)
			}
		}
	})
}
