package load

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load/loadtest"
	"atoll/test/drill/scenario"
)

func testKeys(t testing.TB, sites int, ops ...scenario.Op) *Keys {
	var classes []scenario.Class
	for _, op := range ops {
		classes = append(classes, scenario.Class{Prefix: string(op), Keys: 1500, Op: op,
			ValueBytes: [2]int{8, 60}, WriteShare: 1, ReadShare: 1, Zipf: 0.8, Local: 0.8})
	}
	keys, err := NewKeys(classes, sites)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

var allOps = []scenario.Op{scenario.OpSet, scenario.OpIncr, scenario.OpCAS, scenario.OpDel}

// preloaded starts fake nodes on two sites, and loads keys of the given classes.
func preloaded(t testing.TB, nodes int, ops ...scenario.Op) (*loadtest.Mesh, Config) {
	var ids []string
	for i := range nodes {
		ids = append(ids, fmt.Sprint("n", i))
	}
	mesh, cfg := loadtest.Start(t, ids...), Config{Keys: testKeys(t, 2, ops...), Seed: 1}
	for i, id := range ids {
		cfg.Nodes = append(cfg.Nodes, Node{ID: id, Addr: mesh.Addrs[i], Site: i % 2})
	}
	var done atomic.Int64
	if _, err := Preload(t.Context(), cfg.Nodes[0], cfg.Keys, 0, cfg.Keys.Len(), &done); err != nil || int(done.Load()) != cfg.Keys.Len() {
		t.Fatalf("preloaded %d keys: %v", done.Load(), err)
	}
	return mesh, cfg
}

func runFor(t testing.TB, cfg Config, d time.Duration) *Log {
	g, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(d)
	log, err := g.Stop()
	if err != nil || log.OddityCount > 0 {
		t.Fatal(err, log.Oddities)
	}
	return log
}

func attempts(log *Log) (n int) {
	for _, s := range log.Sessions {
		n += s.Len()
	}
	return n
}

func isWrite(args []string) bool { return args[0] == "SET" || args[0] == "DEL" || args[0] == "INCRBY" }

func TestOffersTheRateAndRecordsEveryAttempt(t *testing.T) {
	mesh, cfg := preloaded(t, 4, allOps...)
	var commands, receipts atomic.Int64
	mesh.SetHook(func(_ int, args []string, apply func() string) string {
		if isWrite(args) || args[0] == "GET" {
			commands.Add(1)
		} else if args[0] == "ATOLL.RECEIPT" {
			receipts.Add(1)
		}
		return apply()
	})
	cfg.Rate, cfg.Roaming = Rate{Writes: 1000, Reads: 5000}, 0.2
	log := runFor(t, cfg, time.Second)

	ticks := log.Late.Count()
	writes := int64(len(slices.Collect(log.Writes.All())))
	reads := log.PromptReads[0].Count() + log.PromptReads[1].Count() + int64(len(slices.Collect(log.OtherReads.All())))
	if writes < ticks-1 || writes > ticks || reads < 5*ticks-50 || reads > 5*ticks+50 {
		t.Errorf("%d writes and %d reads in %d ms", writes, reads, ticks)
	}
	if attempts(log) != int(commands.Load()) || receipts.Load() < 8 || log.Moves == 0 || len(log.Drops) > 0 {
		t.Errorf("%d attempts of %d commands, %d receipts, %d moves, drops %v", attempts(log), commands.Load(), receipts.Load(), log.Moves, log.Drops)
	}
}

func TestASlowWriteHoldsUpNothingElse(t *testing.T) {
	mesh, cfg := preloaded(t, 2, scenario.OpSet)
	var held atomic.Bool
	mesh.SetHook(func(_ int, args []string, apply func() string) string {
		if isWrite(args) && held.CompareAndSwap(false, true) {
			time.Sleep(1500 * time.Millisecond)
		}
		return apply()
	})
	cfg.Rate = Rate{Writes: 200, Reads: 2000}
	log := runFor(t, cfg, 400*time.Millisecond)
	jobs := slices.AppendSeq(slices.Collect(log.Writes.All()), log.OtherReads.All())
	if slow := slices.DeleteFunc(jobs, func(j Job) bool { return j.End-j.Due < time.Second }); len(slow) != 1 || slow[0].Fate != Done {
		t.Errorf("slow jobs: %+v", slow)
	}
}

func TestAWaitRunsFromWhenTheWriteWasDue(t *testing.T) {
	mesh, cfg := preloaded(t, 2, allOps...)
	var open atomic.Bool
	mesh.SetHook(func(_ int, args []string, apply func() string) string {
		if isWrite(args) && !open.Load() {
			return "-TRYAGAIN no host\r\n"
		}
		return apply()
	})
	cfg.Rate = Rate{Writes: 200}
	g, _ := Start(cfg)
	time.Sleep(400 * time.Millisecond)
	opened := time.Since(g.Zero())
	open.Store(true)
	log, _ := g.Stop()
	for job := range log.Writes.All() {
		if job.Fate != Done || job.End < opened || job.Due < 50*time.Millisecond && job.Refusals == 0 {
			t.Fatalf("opened at %v: %+v", opened, job)
		}
	}
}

func TestOnlyIncrementsAreLeftUncertain(t *testing.T) {
	for op, want := range map[scenario.Op]Fate{scenario.OpSet: Done, scenario.OpDel: Done, scenario.OpCAS: Done, scenario.OpIncr: Uncertain} {
		for _, answer := range []string{"-UNCERTAIN 7\r\n", ""} {
			mesh, cfg := preloaded(t, 2, op)
			var doubted atomic.Bool
			var writes, reads atomic.Int64
			mesh.SetHook(func(_ int, args []string, apply func() string) string {
				reply := apply()
				if args[0] == "GET" {
					reads.Add(1)
				}
				if isWrite(args) && writes.Add(1) > 0 && doubted.CompareAndSwap(false, true) {
					return answer
				}
				return reply
			})
			cfg.Rate = Rate{Writes: 100}
			jobs := slices.Collect(runFor(t, cfg, 100*time.Millisecond).Writes.All())
			i := slices.IndexFunc(jobs, func(j Job) bool { return j.Doubts == 1 })
			resent := int(writes.Load()) - len(jobs)
			if i < 0 || jobs[i].Fate != want || (resent == 1) != (want == Done) || op == scenario.OpCAS && reads.Load() != writes.Load() {
				t.Errorf("%s, %q: %d resent, %d reads, jobs %+v", op, answer, resent, reads.Load(), jobs)
			}
		}
	}
}

func TestARefusedRoamerGoesBack(t *testing.T) {
	mesh, cfg := preloaded(t, 2, scenario.OpSet)
	var refusals atomic.Int64
	var adopted [2]atomic.Bool
	mesh.SetHook(func(node int, args []string, apply func() string) string {
		switch {
		case args[0] == "ATOLL.SESSION" && len(args) == 1:
			return loadtest.Bulk(fmt.Sprint(node))
		case args[0] == "ATOLL.SESSION" && args[1] == fmt.Sprint(node):
			adopted[node].Store(true) // it is back where it took its token
		case isWrite(args) && refusals.Add(1)%2 == 0:
			return "-TRYAGAIN the session has seen more\r\n"
		}
		return apply()
	})
	cfg.Rate, cfg.Roaming = Rate{Writes: 3000}, 1
	log := runFor(t, cfg, time.Second)
	wentBack := 0
	for job := range log.Writes.All() {
		if job.Fate != Done {
			t.Fatalf("%+v", job)
		}
		if job.Node != job.LastNode {
			wentBack++
		}
	}
	if wentBack == 0 || int64(wentBack) != log.RoamingRefusals || !adopted[0].Load() && !adopted[1].Load() {
		t.Errorf("%d writes went back, of %d refusals and %d moves", wentBack, log.RoamingRefusals, log.Moves)
	}
}

func TestASeedOffersTheSameWrites(t *testing.T) {
	offered := func(seed uint64) map[string]bool {
		mesh, cfg := preloaded(t, 2, scenario.OpSet)
		var mu sync.Mutex
		seen := map[string]bool{}
		mesh.SetHook(func(node int, args []string, apply func() string) string {
			if isWrite(args) {
				mu.Lock()
				defer mu.Unlock()
				seen[fmt.Sprint(node, args[1])] = true
			}
			return apply()
		})
		cfg.Seed, cfg.Rate = seed, Rate{Writes: 1000}
		runFor(t, cfg, 200*time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		return seen
	}
	within := func(a, b map[string]bool) bool {
		if len(a) > len(b) {
			a, b = b, a
		}
		for key := range a {
			if !b[key] {
				return false
			}
		}
		return true
	}
	if first := offered(1); !within(first, offered(1)) || within(first, offered(2)) {
		t.Error("the writes do not follow the seed")
	}
}

func TestPreloadRefusesAMeshThatHasTheKeys(t *testing.T) {
	_, cfg := preloaded(t, 2, scenario.OpSet)
	if _, err := Preload(t.Context(), cfg.Nodes[0], cfg.Keys, 0, cfg.Keys.Len(), new(atomic.Int64)); err == nil {
		t.Error("a second preload succeeded")
	}
}

func TestDumpFindsAHistoryThatDiffers(t *testing.T) {
	mesh, cfg := preloaded(t, 3, allOps...)
	loser := loadtest.Bulk(string(check.AppendValue(nil, 1200, 77, 20)))
	mesh.SetHook(func(node int, args []string, apply func() string) string {
		switch {
		case args[0] == "ATOLL.CONFLICTS":
			return "*2\r\n" + loadtest.Map("value", loser, "node", loadtest.Bulk(fmt.Sprint(node/2))) + loadtest.Map("value", "$-1\r\n")
		case args[1] == "set:1200":
			return loadtest.Map("value", "$-1\r\n", "conflicts", ":2\r\n")
		}
		return apply()
	})
	dump := func(node int, reference []check.Entry) (string, []check.Entry) {
		c := NewClient(t.Context(), cfg.Nodes[node])
		defer c.Close()
		hash, entries, err := c.Dump(cfg.Keys, All, reference)
		if err != nil {
			t.Fatal(err)
		}
		return hash, entries
	}
	hash, all := dump(0, nil)
	if len(all) != cfg.Keys.Len() || all[0].Value != check.Preload || all[1500].Value != check.CounterStart(1500) ||
		!slices.Equal(all[1200].History, []check.Value{77, check.Absent}) {
		t.Fatalf("%d entries: %+v %+v %+v", len(all), all[0], all[1500], all[1200])
	}
	if same, differences := dump(1, all); same != hash || len(differences) > 0 {
		t.Errorf("an equal node differs: %+v", differences)
	}
	if other, differences := dump(2, all); other == hash || len(differences) != 1 || differences[0].Key != 1200 {
		t.Errorf("differences: %+v", differences)
	}
}
