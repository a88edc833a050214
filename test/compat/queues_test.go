package compat

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

var queueNodes = []string{meshtest.Cache, farKeeper}

// awaitIsland waits until a node has so many members, and has nothing left to merge.
func awaitIsland(t *testing.T, m *meshtest.Mesh, id string, members int) {
	a := newApp(t, m.Addr(id))
	meshtest.Await(t, fmt.Sprint(id, " to settle among ", members), func() bool {
		info, _ := redis.String(a.conn.Do("INFO", "atoll"))
		for _, line := range []string{fmt.Sprint("members:", members), "merging:0", "fresh:1"} {
			if !strings.Contains(info, "atoll_"+line+"\r") {
				return false
			}
		}
		_, err := a.conn.Do("SET", "settled", id)
		return err == nil
	})
}

// A queueApp is a worker and a producer of one library on one node.
type queueApp struct {
	jobs         io.Writer
	worker, sent meshtest.Transcript
}

// startQueueApp starts the worker again if it ends, as a supervisor would.
func startQueueApp(t *testing.T, library, addr string) *queueApp {
	a, interpreter := new(queueApp), python(t)
	if exec.Command(interpreter, "-c", "import "+library).Run() != nil {
		missing(t, library, "run test/compat/install")
	}
	ctx, stop := context.WithCancel(context.Background())
	program := func(role string, out io.Writer) *exec.Cmd {
		cmd := exec.CommandContext(ctx, interpreter, "-B", "testdata/queue_apps.py", library, role, portOf(addr))
		cmd.Stdout, cmd.Stderr, cmd.WaitDelay = out, out, time.Second
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) } // a worker has children
		return cmd
	}
	producer := program("send", &a.sent)
	jobs, err := producer.StdinPipe()
	must(t, err)
	must(t, producer.Start())
	var running sync.WaitGroup
	running.Go(func() { _ = producer.Wait() }) // it is killed
	running.Go(func() {
		for ctx.Err() == nil {
			_ = program("work", &a.worker).Run() // its output says why
		}
	})
	t.Cleanup(func() {
		stop()
		if running.Wait(); t.Failed() {
			t.Logf("%s at %s:\n%s\n%s", library, addr, &a.sent, &a.worker)
		}
	})
	a.jobs = jobs
	return a
}

func TestCeleryAndRQRunEveryJobThroughASplitAndACrash(t *testing.T) {
	_, err := os.ReadFile("testdata/queue_apps.py") // ties a cached result to the script
	must(t, err)
	m, apps := meshtest.Start(t), map[[2]string]*queueApp{}
	for _, library := range []string{"celery", "rq"} {
		for _, id := range queueNodes {
			apps[[2]string{library, id}] = startQueueApp(t, library, m.Addr(id))
		}
	}
	runJobs := func(phase string, members ...int) {
		for i, id := range queueNodes {
			awaitIsland(t, m, id, members[i])
		}
		for key, a := range apps {
			_, err := fmt.Fprintf(a.jobs, "%s-%s-1\n%[1]s-%[2]s-2\n", phase, key[1])
			must(t, err)
		}
		for key := range apps {
			meshtest.Await(t, fmt.Sprint("the jobs of ", key, " ", phase), func() bool {
				ran := apps[[2]string{key[0], queueNodes[0]}].worker.String() + apps[[2]string{key[0], queueNodes[1]}].worker.String()
				return strings.Contains(ran, fmt.Sprintf("ran %s-%s-1\n", phase, key[1])) && strings.Contains(ran, fmt.Sprintf("ran %s-%s-2\n", phase, key[1]))
			})
		}
	}
	runJobs("calm", 7, 7)
	m.Split(t)
	runJobs("split", 5, 2)
	m.Fault(t, "{do: heal}")
	runJobs("healed", 7, 7)
	m.Fault(t, "{do: kill, node: host}")
	runJobs("crashed", 6, 6)
}

// Each fault takes the answers of some pops that were saved. Only a worker that is cut off from its host is told so.
func TestBusyWorkersLoseNoJobWhenAKeeperDiesOrALinkBreaks(t *testing.T) {
	m := meshtest.Start(t)
	var saved, popped sync.Map
	var pops atomic.Int64
	var hasSplit atomic.Bool
	var producers, workers sync.WaitGroup
	producing, stopProducers := context.WithCancel(t.Context())
	working, stopWorkers := context.WithCancel(t.Context())
	defer workers.Wait()
	defer stopWorkers()
	defer producers.Wait()
	defer stopProducers()
	for i := range 6 {
		producer, worker := newApp(t, m.Addr("base-0")).conn, newApp(t, m.Addr([]string{"base-3", "base-4", farKeeper}[i%3])).conn
		producers.Go(func() {
			for n := 0; producing.Err() == nil; n++ {
				if _, err := producer.Do("LPUSH", "jobs", fmt.Sprint(i, ":", n)); err == nil {
					saved.Store(fmt.Sprint(i, ":", n), true)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
		workers.Go(func() {
			for working.Err() == nil {
				if pair, err := redis.Strings(worker.Do("BRPOP", "jobs", 0.5)); err == nil {
					popped.Store(pair[1], true)
					pops.Add(1)
				} else if i%3 == 2 && hasSplit.Load() && strings.HasPrefix(err.Error(), "UNCERTAIN") {
					continue
				} else if err != redis.ErrNil && !strings.Contains(err.Error(), "alone") {
					t.Errorf("worker %d: %v", i, err)
					return
				}
			}
		})
	}
	goOn := func() {
		enough := pops.Load() + 100
		meshtest.Await(t, "more jobs to be popped", func() bool { return pops.Load() > enough })
	}
	goOn()
	m.Fault(t, "{do: kill, node: "+meshtest.Keeper+"}")
	goOn()
	hasSplit.Store(true)
	m.Split(t)
	m.Fault(t, "{do: heal}")
	awaitIsland(t, m, farKeeper, 6)
	stopProducers()
	producers.Wait()
	saved.Range(func(job, _ any) bool {
		meshtest.Await(t, fmt.Sprint("job ", job), func() bool {
			_, ok := popped.Load(job)
			return ok
		})
		return true
	})
}
