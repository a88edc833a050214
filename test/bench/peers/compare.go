package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"
)

// A timing is one feature's time at one entrance.
type timing struct {
	rate    float64 // operations a second
	micros  float64 // of processor for each, at the node that orders the writes
	refused int     // rounds
}

type comparison struct {
	name string
	runs []timing // the median at each entrance
}

// worst is the lowest rate, as a share of the first entrance's.
func (c comparison) worst() float64 {
	return slices.MinFunc(c.runs[1:], byRate).rate / c.runs[0].rate
}

func byRate(a, b timing) int { return cmp.Compare(a.rate, b.rate) }

// compareFeatures has all systems up at once, so that their runs can alternate. It lists the worst feature first.
func compareFeatures(ctx context.Context, o *options, dir string, out, progress io.Writer) (err error) {
	var places []*entrance
	for _, name := range strings.Split(o.systems, ",") {
		c := &cluster{ctx: ctx, dir: filepath.Join(dir, name), progress: progress}
		defer func() { err = errors.Join(err, c.stop(err != nil)) }()
		if err := os.Mkdir(c.dir, 0o700); err != nil {
			return err
		}
		if err := systemsOf(o)[name].start(c, o); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		for i := range c.entrances {
			c.entrances[i].leader = &c.entrances[0]
			places = append(places, &c.entrances[i])
		}
	}
	chosen := slices.DeleteFunc(features(o.members), func(f feature) bool { return o.only != nil && !o.only.MatchString(f.name) })
	if err := loadData(ctx, chosen, places); err != nil {
		return err
	}
	var table []comparison
	for _, f := range chosen {
		c, err := f.compare(ctx, o, places)
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		fmt.Fprintf(progress, "%s: %.3f\n", f.name, c.worst())
		table = append(table, c)
	}
	slices.SortStableFunc(table, func(a, b comparison) int { return cmp.Compare(a.worst(), b.worst()) })
	return printComparisons(out, places, table)
}

func loadData(ctx context.Context, chosen []feature, places []*entrance) error {
	loaded := map[*dataset]bool{nil: true}
	for _, f := range chosen {
		for _, e := range places {
			if e.leader != e || loaded[f.data] {
				continue
			}
			if err := f.data.load(e); err != nil {
				return fmt.Errorf("the data for %s: %w", f.name, err)
			}
		}
		loaded[f.data] = true
	}
	return sleep(ctx, staleFor)
}

func (f feature) compare(ctx context.Context, o *options, places []*entrance) (comparison, error) {
	runs := make([][]timing, len(places))
	for range o.repeats {
		for i, e := range places {
			r, err := f.run(ctx, e, o.length)
			if err != nil {
				return comparison{}, fmt.Errorf("%s: %w", e.name, err)
			}
			runs[i] = append(runs[i], r)
		}
	}
	c := comparison{name: f.name}
	for _, all := range runs {
		slices.SortFunc(all, byRate)
		c.runs = append(c.runs, all[(len(all)-1)/2])
	}
	return c, nil
}

// run lets each worker do one round that does not count, and then rounds for about so long.
func (f feature) run(ctx context.Context, e *entrance, length time.Duration) (timing, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if e.valkey && f.writes {
		go askForSyncs(ctx, e)
	}
	open := f.worker
	if open == nil {
		open = func(e *entrance) (worker, error) { return commandWorker(e, f.pace, f.op) }
	}
	var workers []worker
	for range f.clients {
		w, err := open(e)
		if err != nil {
			return timing{}, err
		}
		defer w.close()
		workers = append(workers, w)
	}
	work := func(until time.Time) (done, refused int) {
		var mu sync.Mutex
		var running sync.WaitGroup
		for _, w := range workers {
			running.Go(func() {
				for more := true; more; more = ctx.Err() == nil && time.Now().Before(until) {
					n, err := w.round()
					if err != nil {
						cancel(err)
					}
					mu.Lock()
					done, refused = done+n, refused+1-min(n, 1)
					mu.Unlock()
				}
			})
		}
		running.Wait()
		return done, refused
	}
	work(time.Now())
	start, used := time.Now(), processorTime(e.leader.pid)
	done, refused := work(start.Add(length))
	micros := float64((processorTime(e.leader.pid) - used).Microseconds())
	return timing{float64(done) / time.Since(start).Seconds(), micros / float64(max(done, 1)), refused}, context.Cause(ctx)
}

// askForSyncs keeps asking Valkey's replica what it has synced. Otherwise the last WAITAOF of a run can wait for a second.
func askForSyncs(ctx context.Context, e *entrance) {
	c, err := dialCaller(e)
	if err != nil {
		return // the workers will fail too
	}
	defer c.close()
	for sleep(ctx, 10*time.Millisecond) == nil && c.flush() {
		c.check(anyCount, "WAIT", 2, 1)
	}
}

// processorTime is 0 for a process that has ended.
func processorTime(pid int) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &used) // as clock_getcpuclockid names it
	return time.Duration(used.Nano())
}

func printComparisons(out io.Writer, places []*entrance, table []comparison) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\t%s, per s\tus", places[0].name)
	for _, e := range places[1:] {
		fmt.Fprintf(w, "\t%s", e.name)
		if e.leader == e {
			fmt.Fprint(w, "\tus")
		}
	}
	for _, c := range table {
		fmt.Fprintf(w, "\n%s\t%.0f\t%.1f", c.name, c.runs[0].rate, c.runs[0].micros)
		for i, e := range places[1:] {
			r := c.runs[i+1]
			if fmt.Fprintf(w, "\t%.3f", r.rate/c.runs[0].rate); r.refused > 0 {
				fmt.Fprintf(w, " (%d refused)", r.refused)
			}
			if e.leader == e {
				fmt.Fprintf(w, "\t%.1f", r.micros)
			}
		}
	}
	fmt.Fprintln(w)
	return w.Flush()
}
