package faults

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

func TestTheHostReturnsWithAnOldDiskAndADeletedKey(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"island of two": 2, "island of three": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startKeepers(t, size)
			tr, host, ctx, backup := m.startTraffic(), m[0], t.Context(), t.TempDir()
			other := m[1].dial()
			defer other.Close()
			must(t, other.Set(ctx, "doomed", 1, 0).Err())
			host.kill()
			must(t, os.CopyFS(backup, os.DirFS(host.dir)))
			host.start()
			tr.awaitWrites(patience, m...)
			await(t, outage, "the delete", func() bool { return other.Del(ctx, "doomed").Err() == nil })
			time.Sleep(staleAfter) // so that serving from the old disk would be caught

			host.kill()
			host.dir = backup
			host.start()
			expectDeleted := func(n *node) {
				await(t, patience, "a read through "+n.id, func() bool {
					conn := n.dial()
					defer conn.Close()
					err := conn.Get(ctx, "doomed").Err()
					if err == nil {
						t.Fatalf("the deleted key is back on %s", n.id)
					}
					return errors.Is(err, redis.Nil)
				})
			}
			expectDeleted(host)
			tr.verify()
			for _, n := range m {
				expectDeleted(n)
			}
		})
	}
}

// A kill keeps what was unsynced. The simulator runs this with a real loss of power.
func TestTheLeadersDieAndThenAllAndTheWeakestReturnFirst(t *testing.T) {
	t.Parallel()
	m := startMesh(t, "keeper", "keeper", "keeper", "keeper")
	tr := m.startTraffic()
	m[0].kill()
	m[1].kill()
	tr.awaitWrites(outage, m[2:]...)
	m[2].kill()
	m[3].kill()
	for _, n := range slices.Backward(m) {
		n.start()
		if n == m[2] {
			tr.awaitWrites(outage, m[2:]...)
		}
	}
	tr.verify()
}
