package watch_test

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	redigo "github.com/gomodule/redigo/redis"
	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

// Each site has three keepers and a cache that is neither host nor standby, even in a split.
const twoSitesWithCaches = `
name: caches
duration: 1s
sites:
  - {name: base, nodes: 5, ram_gib: [64, 32, 16, 2], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
  - {name: camp, nodes: 5, ram_gib: [8, 4, 3, 1], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
links:
  - {name: radio, between: [base, camp], kind: radio, rtt: 6ms, loss: 0.02, mbit: 200}
`

// A watch ends once its node has served no read for 2 s, of which a poll may have
// spent 0.2 s before the fault. So it must outlive a shorter stall of other reads.
const safeStall = 1650 * time.Millisecond

func dial(t testing.TB, addr string) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: addr})
	t.Cleanup(func() { c.Close() })
	return c
}

// A view is what an app has from ATOLL.WATCH and from PSUBSCRIBE on one node.
type view struct {
	mu               sync.Mutex
	values, versions map[string]string
	notices          map[string]string // the last payload on each channel
	synced           bool
	ended            error
}

func openView(t *testing.T, addr, prefix string) *view {
	v := &view{values: map[string]string{}, versions: map[string]string{}, notices: map[string]string{}}
	conn, err := redigo.Dial("tcp", addr)
	meshtest.Must(t, err)
	meshtest.Must(t, conn.Send("ATOLL.WATCH", prefix))
	meshtest.Must(t, conn.Flush())
	subscription := dial(t, addr).PSubscribe(t.Context(), "__keyspace@0__:"+prefix+"*")
	_, err = subscription.Receive(t.Context())
	meshtest.Must(t, err)
	var readers sync.WaitGroup
	t.Cleanup(func() { conn.Close(); subscription.Close(); readers.Wait() })
	readers.Go(func() {
		for v.take(redigo.Strings(conn.Receive())) {
		}
	})
	readers.Go(func() {
		for message := range subscription.Channel() {
			v.is(func() bool {
				v.notices[strings.TrimPrefix(message.Channel, "__keyspace@0__:")] = message.Payload
				return true
			})
		}
	})
	return v
}

func (v *view) take(event []string, err error) (more bool) {
	return v.is(func() bool {
		switch {
		case err != nil:
			v.ended = err
		case event[0] == "synced":
			v.synced = true
		case event[3] < v.versions[event[1]]:
			v.ended = fmt.Errorf("%s went back", event[1])
		default:
			v.values[event[1]], v.versions[event[1]] = event[2], event[3]
		}
		return v.ended == nil
	})
}

func (v *view) is(holds func() bool) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return holds()
}

func (v *view) await(t *testing.T, values, notices map[string]string) {
	t.Helper()
	defer v.is(func() bool {
		if t.Failed() {
			t.Log("the view has", v.values, v.notices)
		}
		return true
	})
	meshtest.Await(t, fmt.Sprint(values, notices), func() bool {
		return v.is(func() bool {
			if v.ended != nil {
				t.Fatalf("the watch ended: %v", v.ended)
			}
			return v.synced && maps.Equal(v.values, values) && maps.Equal(v.keyNotices(), notices)
		})
	})
}

func (v *view) keyNotices() map[string]string {
	notices := maps.Clone(v.notices)
	delete(notices, "__atoll__:status")
	return notices
}

func TestScansAndWatchesThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	m, err := meshtest.Launch(twoSitesWithCaches, false)
	meshtest.Must(t, err)
	ctx, base, camp := t.Context(), dial(t, m.Addr("base-2")), dial(t, m.Addr("camp-3"))
	do := func(c *redis.Client, args ...any) {
		t.Helper()
		meshtest.Await(t, fmt.Sprint(args[:2]), func() bool {
			err := c.Do(ctx, args...).Err()
			if err != nil && !redis.HasErrorPrefix(err, "TRYAGAIN") {
				t.Fatal(err)
			}
			return err == nil
		})
	}
	const stock = 500
	load := []any{"MSET", "bed:1", "old", "bed:2", "old"}
	for i := range stock {
		load = append(load, fmt.Sprintf("stock:%03d", i), "1")
	}
	do(camp, load...)
	// A subscriber may hear of a write that is still landing. A node that shows a later one is past that.
	do(camp, "SET", "loaded", 1)
	for _, n := range m.Nodes() {
		c := dial(t, n.RESP)
		meshtest.Await(t, "the keys on "+n.ID, func() bool { return c.DBSize(ctx).Val() == stock+3 })
	}
	views := map[string]*view{}
	for _, id := range []string{"camp-3", "camp-1", "base-4"} {
		views[id] = openView(t, m.Addr(id), "bed:")
		views[id].await(t, map[string]string{"bed:1": "old", "bed:2": "old"}, nil)
	}

	t.Log("a split and a merge")
	m.Split(t)
	do(base, "SET", "bed:1", "base")
	do(base, "DEL", "bed:2")
	time.Sleep(200 * time.Millisecond) // so that camp's is the later write
	do(camp, "SET", "bed:1", "camp")
	do(camp, "INCR", "bed:3")
	views["base-4"].await(t, map[string]string{"bed:1": "base", "bed:2": ""}, map[string]string{"bed:1": "set", "bed:2": "del"})
	views["camp-3"].await(t, map[string]string{"bed:1": "camp", "bed:2": "old", "bed:3": "1"}, map[string]string{"bed:1": "set", "bed:3": "incrby"})
	m.Fault(t, "{do: heal}")
	values, notices := map[string]string{"bed:1": "camp", "bed:2": "", "bed:3": "1"}, map[string]string{"bed:1": "set", "bed:2": "del", "bed:3": "incrby"}
	for id, v := range views {
		v.await(t, values, notices)
		meshtest.Await(t, "the conflict on "+id, func() bool {
			return fmt.Sprint(dial(t, m.Addr(id)).Do(ctx, "ATOLL.CONFLICTED", 0).Val()) == "[0 [bed:1]]"
		})
	}

	t.Log("a cache's keeper dies in the middle of a scan")
	scan := camp.Scan(ctx, 0, "stock:*", 50).Iterator()
	found, killed := 0, time.Time{}
	for key := range scan.Vals(ctx) {
		if key != fmt.Sprintf("stock:%03d", found) {
			t.Fatalf("key %d is %s", found, key)
		}
		if found++; found == 120 {
			killed = time.Now()
			m.Fault(t, "{do: kill, node: camp-0}")
			do(base, "SET", "bed:4", "meanwhile")
		}
	}
	if scan.Err() != nil || found != stock {
		t.Fatalf("the scan gave %d keys and %v", found, scan.Err())
	}
	values["bed:4"], notices["bed:4"] = "meanwhile", "set"
	if v := views["camp-3"]; time.Since(killed) < safeStall {
		v.await(t, values, notices)
	} else {
		meshtest.Await(t, "every notice, and the values or an error", func() bool {
			return v.is(func() bool {
				return maps.Equal(v.keyNotices(), notices) && (maps.Equal(v.values, values) || strings.HasPrefix(fmt.Sprint(v.ended), "STALE "))
			})
		})
	}

	t.Log("a cache and a keeper are cut off")
	cut, lone := time.Now(), []*view{views["base-4"], views["camp-1"]}
	m.Fault(t, "{do: split, sides: [[base-4], [camp-1], [rest]]}")
	for _, v := range lone {
		meshtest.Await(t, "news of the cut", func() bool {
			return v.is(func() bool { return v.ended != nil && v.notices["__atoll__:status"] == "stale" })
		})
		if took := time.Since(cut); !strings.HasPrefix(v.ended.Error(), "STALE ") || took > 3500*time.Millisecond {
			t.Errorf("the watch ended after %v with %v", took, v.ended)
		}
	}
	do(base, "DEL", "bed:4")
	m.Fault(t, "{do: heal}")
	for _, v := range lone {
		meshtest.Await(t, "the missed delete", func() bool {
			return v.is(func() bool { return v.notices["bed:4"] == "del" && v.notices["__atoll__:status"] == "fresh" })
		})
	}
	for _, crash := range m.Crashed() {
		t.Error(crash)
	}
}
