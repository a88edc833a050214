package client_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

func askOnce(addr string, words ...any) (any, error) {
	conn, err := redis.Dial("tcp", addr, redis.DialReadTimeout(3*time.Second))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.Do(words[0].(string), words[1:]...)
}

// Apps keep a stock nearly empty, and send each command to two nodes under one ID.
func TestAStockCountsEachIDOnceThroughSplitsCrashesAndOldDisks(t *testing.T) {
	m := meshtest.Start(t)
	addrs := m.Addrs("base-0", "base-1", "base-2", "base-4", "camp-0", "camp-1")
	_, err := askOnce(addrs[0], "ATOLL.STOCK", "beds", "base", 20, "camp", 20)
	meshtest.Must(t, err)
	for _, addr := range addrs { // a side that has not heard of the stock would refuse puts
		meshtest.Await(t, "the stock", func() bool {
			total, _ := redis.Int64(askOnce(addr, "GET", "beds"))
			return total == 40
		})
	}
	var over atomic.Bool
	var want atomic.Int64
	var unanswered sync.Map // each ID's units
	var apps sync.WaitGroup
	for app := range 6 {
		apps.Go(func() {
			for n := 0; !over.Load(); n++ {
				id, units, ran := fmt.Sprint(app, "-", n), []int64{-1, 3, -2, 2, -3}[n%5], false
				for _, node := range []int{app, n} {
					left, err := move(addrs[node%len(addrs)], id, units)
					if ran = ran || err == nil; left < 0 {
						t.Errorf("%s left %d", id, left)
					}
				}
				if ran {
					want.Add(units)
				} else {
					unanswered.Store(id, units)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	defer apps.Wait()
	defer over.Store(true)
	const split = "split, sides: [[camp], [rest]]"
	for _, fault := range []string{split, "kill, node: base-0", "heal", "start, node: base-0", split, "kill, node: camp-0",
		"start, node: camp-0, disk: old", "heal", "pause, node: host, for: 2s"} {
		m.Fault(t, "{do: "+fault+"}")
		time.Sleep(4 * time.Second)
	}
	over.Store(true)
	apps.Wait()

	const spare = 10_000 // pays for the doubled puts whose units were taken
	_, err = askOnce(addrs[0], "ATOLL.PUT", "beds", spare)
	meshtest.Must(t, err)
	for id, units := range unanswered.Range {
		meshtest.Await(t, "the answer to a retry", func() bool {
			_, err := move(addrs[0], id, units.(int64))
			if err == nil {
				want.Add(units.(int64))
			}
			return err == nil || strings.HasPrefix(err.Error(), "NOS")
		})
	}
	total := want.Add(40 + spare)
	meshtest.Await(t, fmt.Sprint(total, " units, and a take of them all"), func() bool {
		if got, _ := redis.Int64(askOnce(addrs[5], "GET", "beds")); got != total {
			return false
		}
		left, err := redis.Int64(askOnce(addrs[5], "ATOLL.TAKE", "beds", total))
		return err == nil && left == 0
	})
}

// move puts units, or takes them if they are negative.
func move(addr string, id any, units int64) (left int64, err error) {
	command := "ATOLL.PUT"
	if units < 0 {
		command, units = "ATOLL.TAKE", -units
	}
	return redis.Int64(askOnce(addr, "ATOLL.ONCE", id, command, "beds", units))
}
